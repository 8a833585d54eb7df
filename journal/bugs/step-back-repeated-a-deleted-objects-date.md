# After a step back, a key repeated the date of its deleted object

- **Found by** an independent check of dates. After `clock confirm` had stepped back, a deleted key was written in the second of its former date. Changed content got 304, and 206 with `If-Range`. So did a recreated bucket.
- **Cause.** A range keeps no trace of a deleted date that is in the past, and called the repeated date unique.
- **Fix.** A gateway treats a date as shared if it was issued before a step back that preceded the version, unless the range proves it new. That needs a date above the key's bound of forgotten dates, a step of cluster version 4, and a bucket that is older than the repeated time. Only queries change.
- **Incomplete at first.** An independent check of recovery found three gaps: a step back at a restart, a bucket that was recreated after the step, and a step before `upgrade finalize`.
- **Cost.** The bound covers other keys of the range too, and a bucket that was created during the repeated time has none. Some objects that were written then thus count as modified since their own date.
- **Rejected.** Distrusting every repeated date fails conditions on keys that never had other content.
- **Open.** A deletion below cluster version 4 raises no bound, and its logged command must keep that effect. Nothing records when the upgrade was finalized. So a step after finalizing cannot tell such a key from a new one, except by the rejected rule. A `clock confirm` before finalizing looks the same once a later period has ended, which converts its marker.
- **Tests.** `TestDeletedObjectsDateIsNotUniqueAfterAStepBack`, `TestKnownIssueStepBackRepeatsADateDeletedAtVersion3`.
