# After a step back, a key repeated the date of its deleted object

- **Found by** an independent check of dates. After `clock confirm` had stepped back, a deleted key was written in the second of its former date. Changed content got 304, and 206 with `If-Range`. So did a recreated bucket.
- **Cause.** A range keeps no trace of a deleted date that is in the past, and called the repeated date unique.
- **Fix.** A gateway treats a date as shared if it was issued before a `clock confirm` that preceded the version, and does not exceed the key's bound of forgotten dates or the bucket's creation. Only queries change.
- **Cost.** The bound covers other keys of the range too. Some objects that were written during the repeated time thus count as modified since their own date.
- **Rejected.** Distrusting every repeated date fails conditions on keys that never had other content.
- **Test.** `TestDeletedObjectsDateIsNotUniqueAfterAStepBack`.
