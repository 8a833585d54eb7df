# Storage nodes that are upgraded first can all abstain

- **Found by** an independent check of the rolling upgrade from c72b3e0. Each of 3 storage nodes had 2 failed disks of 6, and was upgraded before the metadata nodes. All abstained while `healthy` and
  `safe-to-stop` passed. The first upgraded metadata node then did not vote (`replicas_awaiting_witnesses`). Requests were still served.
- **Cause.** c72b3e0 writes no `witness-placement`, so a node with two unread directories abstains until it has copied its peers' marks. That release's controller ignores `is_abstaining`, so the
  restart goes on until no peer answers.
- **Open.** [Upgrading](../../docs/operate/upgrading.md) states the order, but nothing enforces it. With the metadata nodes first, each such storage node takes 31 s.
- **Rejected.** Failing `/health/ready` during an abstention below cluster version 4. Load balancers follow that probe, and such a node still serves S3. If the storage nodes restart together,
  they all abstain without a time limit, and a serving cluster would lose all its endpoints. Answering without a placement could omit marks and fences that are on the failed disks.
- **Tried and withdrawn.** `isLoadComplete` accepted any readable file if no disk has a placement. That ends the symptom in the test below, and the package's other tests pass, but they do not cover the hazard.
  `writeMarks` of c72b3e0 keeps one file, moves it to another disk after a write error, and can leave the former one behind. If the new disk fails, the readable disks look like those of a node
  whose file never moved. The witness would then answer without its later marks, and could admit an outdated metadata replica. Merging the files of abstaining peers proves no more, since each can be outdated in that way.
- **Test.** `TestKnownIssueWitnessesUpgradedFirstAllAbstain`.

**Closed later** by [the explicit witness set](../decisions/witness-set.md).
