# Uploads to an unavailable range blocked other uploads

**Found.** Independent checks of overload and of request histories. While 10 parts of 8 MiB waited for a range without a quorum, half of another customer's parts got `SlowDown`. With 20 parts of 9 MiB, the same tenant's other uploads found no memory.

**Cause.** A body of one chunk kept its buffer and the admission permit of its chunk until the range answered, for up to 30 s. A longer body confirmed its bucket with the first chunk in memory.

**Fix.** A body above 1 MiB confirms its bucket at its range before it is read. It then takes the path of long bodies, which releases each chunk and its permit once it is stored.
That alone left the fault for 200 bodies of 1 MiB, and for 1,000 of 100 kB. A smaller body now returns its permit as soon as its first proposal finds no leader, and its buffer 1 s later.

**Test.** The tests in `internal/gateway/part_writer_test.go`.

**Cost.** One more query for a body of 1 to 8 MiB. A smaller body gets 503 if its gateway has a stale bucket ID and the former range is that slow.
