# The controller of cluster version 4 released the last copies during an upgrade

**Found by** an independent tester, from a lead in this journal.

**Symptom.** The storage nodes were upgraded first. A dead node had the last copies of 10 versions, and the other members were old images. Its decommission exited with 0.

**Cause.** That controller has no reference scan, and the new command reported its verdict as success.

**Fix.** Under such a controller, the command refuses to decommission a dead storage node or one with a failed disk, and to drain a failed disk. A decommission that is being watched fails if its node dies.

**Cost.** Those operations wait for the upgrade of the metadata nodes, which does not wait for them. The old release's own command cannot be changed.

**Test.** `TestControllerOfVersion4ReleasesNoUnreadableDisk`.
