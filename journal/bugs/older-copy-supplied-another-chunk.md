# A member that was overwritten by its older copy returned another chunk

- **Found by** an independent check of disk faults: after a rewrite, `cp` of the longer, older file made reads fail authentication beside two intact copies.
- **Cause.** A read compared the record's write ID, but not its chunk index. Scrubbing and rewriting compared neither.
- **Fix.** All three compare the whole chunk ID. The mismatch is damage, so the gateway reads another member, and recording it reloads the file.
- **Cost.** Each read decodes the shard header.
- **Test.** `TestOlderCopyWrittenInPlaceNeverSuppliesAnotherChunk`.
