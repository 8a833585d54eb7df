# A replaced tier served again after a plain `recover`

**Found by** an independent tester, from a limit that the manual stated.

**Symptom.** The metadata nodes and 1 of 3 storage nodes ran behind a partition. Empty hosts took the metadata addresses, and `recover` fenced the other two witnesses.
One of those was then restored from an image. The former tier acknowledged a PUT, which was lost.

**Cause.** `recover` fenced a spare witness only with `--skip-absent-nodes`. It took an answer from every metadata address as evidence that no former node runs.

**Fix.** The spare witness is now the rule. The exception needs evidence: every numbered boot leaves a mark in its host's tmpfs under the cluster ID and its address, and locks it.
A node that finds this mark unlocked has replaced its predecessor on the same host. Only if all nodes do, a bare majority suffices.

**Rejected.**

- A stricter lease. The former tier cannot tell this history from a dead witness beside a rebooted one; see [the earlier argument](lost-fence-holder.md).
- Fences on the data disks too. That covers a restored `state-dir`, but no restored node.
- The mark in `state-dir`, or a machine ID. Both would outlast a reboot, but a replacement that is started from an image has them too.
- No exception. It would refuse every recovery beside one stopped storage node of 3 or 4.

**Cost.** After metadata hosts were replaced or rebooted, `recover` needs all of 3 or 4 witnesses, 4 of 5, or 17 of 31, unless the others are named as destroyed.

**Tests.** `TestRoundOnNewHostsFencesOneWitnessBeyondAMajority`. The seeded bug "no margin" of `TestModelCheckRevivesNoReplacedTierAcrossChanges` is this history.
