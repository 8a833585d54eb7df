# A new storage node with a failed disk never joined

- **Found by** an independent check of the tier lease. An added node with one directory that it could not open was not ready after 90 s. With 2 of 3 such nodes, `init` failed.
- **Cause.** A deadlock, introduced by 41b8317. The node abstained as a witness until 30 s after it had joined, and the controller admits a new address only after its witness has answered.
- **Fix.** The controller sets `is_admission` in that request, which is no logged command. It ends the abstention of a node whose readable disks have no witness file, placement or volume. A registered node gets no such request, and abstains as before.
  A disk that opens later gets no file, and its ID is in no grant, until the node has merged its marks and fences.
- **Cost.** Such a node joins about a second later. A controller of an earlier release does not set the field, so the node joins after the upgrade of the metadata nodes, or without the failed `--data-dir`.
  If a restored system range predates the node, and none of the node's former disks opens, the admission compares no marks, as for an erased node.
- **Failed attempt.** Requiring cluster ID 0 for that: a node stores the ID before its admission.
- **Rejected.** Answering every read-only claim without a cluster ID would let restored metadata images resume while the witness files are on late disks.
- **Tests.** `TestAdmissionEndsOnlyTheAbstentionOfANodeWithEmptyDisks`, `TestAdmittedNodeReadsALateDiskBeforeItGrantsWithItsID`.
