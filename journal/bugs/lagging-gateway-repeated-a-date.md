# A gateway that lagged behind the finalization caused a false 304

- **Found by** a review of the date rules, and reproduced on processes by pausing gateways during `upgrade finalize`.
- **Symptom.** A resumed gateway deleted or overwrote a key within the second of its date. `If-Modified-Since` then got 304 for the new content: 16 of 16 keys in both runs, and none if the gateways resumed 3 s earlier.
- **Cause.** The sender's `required_version` selected the date rules, and those of version 3 record neither a deleted nor a shared date.
- **Fix.** A leader that knows of cluster version 4 also appends `commit_time` to commands of version 3, and that field selects the new date rules. No earlier logged command of version 3 has it. The case now gives 200 for all keys.
- **Rejected.** A refusal before the log would give 503 during each finalization. If the gateway retried it under a new generated token, a deletion could apply twice.
- **Cost.** None beyond that of any stamped command.
- **Test.** `TestCommandOfVersion3RepeatsNoUniqueDateAfterFinalization`.
