# A hung disk kept a storage node from exiting on SIGTERM

- **Found by** an independent check of the storage tier. The node stopped its heartbeats and kept running, without a message.
- **Cause.** `Node.Close` waits for the workers of every disk, and had no timeout.
- **Fix.** A storage node exits with status 1 and a message if closing takes over 45 s. Metadata nodes keep waiting, because they write a shutdown marker.
- **Rejected.** A `Service.Close` that returns without the hung disk, whose writes could then still land. After an exit, the kernel keeps the locks until the last thread has ended.
- **Cost.** The intact disks are recovered as after a kill. No exit ends a thread in uninterruptible I/O, and the listeners stay bound until it returns.
- **Test.** `TestHungCloseIsAbandonedOnlyAfterItsTimeout`.
