# An abandoned witness file hid the loss of both current ones

- **Found by** an independent check of the tier lease. A fenced node lost two of three disks, and then granted a lease to the replaced tier, which acknowledged a write.
- **Cause.** A disk failure had once moved a file to the third disk. Any frame counted as proof that the files were not lost, so the node copied no fences.
- **Fix.** Only a file that the latest placement names counts. A crash can leave that placement on only the disks without a file, so the others count if no disk is missing, or if it is the first.
- **Cost.** Such a node abstains for at least 30 s.
- **Tests.** `TestWitnessWithOnlyAnAbandonedFileAbstains`, `TestWitnessAnswersAfterAPartialWriteOfItsPlacement`.
