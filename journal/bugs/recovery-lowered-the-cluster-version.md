# A recovery returned the cluster to version 3

**Found by** an independent review of the code, and reproduced on processes in 1 of 3 runs, with 7 of 8 storage nodes down during `upgrade finalize`.

**Symptom.** After `recover`, the cluster had version 3 again. Gateways then looked for no request tokens of version 4, which surviving ranges keep, and needed no tier lease.

**Cause.** The version is a record of the system range, whose archive lags.

**Fix.** The controller repeats the finalization if an object range has applied a command of a higher version, or if a node has a configuration of one from before the recovery.
It does so before it answers that node, and before it admits any gateway.

**Test.** `TestRecoveryDoesNotLowerTheClusterVersion`.

**Cost.** One optional field each in heartbeats and range inspections. If every node has restarted, and every range of version 4 is down for over 30 s, the version rises only when one returns.

**Rejected.** A wait for the archive in `upgrade finalize` comes too late: nodes use the version as soon as it is committed.
