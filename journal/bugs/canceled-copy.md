# A canceled copy replaced a later write

**Found.** An independent check of S3 clients. It interrupted a copy of 640 MiB, and uploaded other content to the target 0.6 s later. The copy then committed, and replaced that.

**Cause.** A long copy with a token outlives its client by 5 s, so that a retry need not start again. It also committed during that time.

**Fix.** The transfer continues, but its command is proposed only while the request is alive or a retry waits for the claim.

**Test.** `TestCanceledCopyIsNotCommitted` in `internal/gateway`.

**Cost.** A retry that comes more than 5 s after its first attempt was canceled always copies again.
