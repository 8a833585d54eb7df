# A hung file system kept a storage node from starting

- **Found by** an independent check of the storage tier. The node logged nothing, and was not ready after 60 s.
- **Cause.** Flag parsing and the check of the access log's path called `lstat` on every data directory, without a timeout.
- **Fix.** Parsing examines only a path with surrounding white space. The check runs only with an access log, and compares a directory as written if it does not resolve in 20 s.
- **Cost.** With an access log, such a start takes 20 s more, and a link into the hung directory can go unnoticed.
- **Tests.** `TestPathWithoutSurroundingSpaceIsParsedWithoutDiskAccess` and `TestHungDataDirectoryIsComparedUnresolved`.
