# Bucket changes and links filled the metadata disks

**Found by** an independent tester.

**Symptom.** Bucket changes and links can fill nearly full metadata disks. Object writes already get `507`, but bucket changes and a link's replication keep writing until the metadata nodes exit. All requests then get `503`.

**Cause.** The space check refuses only a list of object commands. It admits bucket configurations, the system range and the pages of a link.

**Fix.** Both checks list the commands that pass, so a new command is refused until someone decides otherwise.

- The leader of a range refuses the pages of a link or an import from the critical level. The link reports the refusal as its reason, and resumes by itself.
  Pages that are already released are applied down to 32 MiB, because reads of the secondary wait for them.
- The controller checks each command of the system range against the fullest disk in its heartbeats that the ranges cannot spare.
  The operator's commands, revocations and fences always pass. A retry with a pending change or an outcome passes too.

**Rejected.** Refusing `ConfigureBucket` in the ranges: the change would stay pending, and block every later change of its bucket, including a revocation.
Checking only the disks of the system range: a bucket's ranges can be on others.

**Cost.** One critical disk that cannot be spared stops the creation of buckets in the whole cluster. No format changes. A tester found [gaps in both lists](space-checks-admit-repeats-and-refuse-internal-commands.md).

**Tests.** `TestCriticalMetadataDiskRefusesBucketChangesThatAddRecords`, `TestExhaustedMetadataDiskAdmitsRevocationsAndNewNodes`, `TestCriticalDiskStopsALinkButNotItsPromotion`.
`TestFullMetadataDiskRefusesWritesThenStopsAndRecovers` used bucket tags to make the node exit, and now uses the operator's keys, with the same size.
