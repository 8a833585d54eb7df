# A hung or full disk disabled its node as a witness

- **Found by** an independent check of the storage tier. After one disk of a node had hung and been replaced, or with full disks on 2 of 3 nodes, a clean restart left the cluster without a controller.
- **Cause.** The keeper wrote on its only goroutine, so a hung write blocked it for the life of the process. After a restart it must create a new file, for which no space was reserved.
- **Fix.** A write is abandoned after 10 s, and its disk is skipped until it returns. A request for a sync tries every disk. Each rewrite leaves `witness.new` filled with zeros, which the next one truncates.
- **Cost.** Twice the table and 32 KiB on two disks of each node. A disk that was already full when this release first ran has no reserve.
- **Tests.** `TestFileMovesOffADiskThatHangs` and `TestBootsAreRegisteredAfterRestartsOnAFullDisk`.
