# A hung file system stalled writes while its disk passed as busy

- **Found by** an independent check of the storage tier. While `stat` hung on one disk, PUTs took up to 50 s or got 503, and `status` was healthy.
- **Cause.** A batch checks its file's path before it acquires a commit slot. `ProbeDisk` reported only the time in a slot, so each probe reset the gateway's delay.
- **Fix.** The path check counts toward the commit age.
- **Not counted.** Footer writes, recoveries and the wait for `commitMutex`, which can be long on a healthy disk. A hang that begins there may go unnoticed until another member's batch or the watchdog; that was not reproduced.
- **Cost.** Two short locks per batch; not measured.
- **Test.** `TestHungPathCheckCountsTowardTheCommitAge`.
