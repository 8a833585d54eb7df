# Uploads to an unavailable range blocked other uploads

**Found.** Independent checks of overload and of request histories. While 10 parts of 8 MiB waited for a range without a quorum, half of another customer's parts got `SlowDown`. With 20 parts of 9 MiB, the same tenant's other uploads found no memory.

**Cause.** A body of one chunk kept its buffer and the admission permit of its chunk until the range answered, for up to 30 s. A longer body confirmed its bucket with the first chunk in memory.

**Fix.** A body above 1 MiB confirms its bucket at its range before it is read. It then takes the path of long bodies, which releases each chunk and its permit once it is stored.

**Test.** `TestLargeWriteHoldsNoMemoryWhileItWaitsForItsRange` in `internal/gateway`.

**Cost.** One more query for a body of 1 to 8 MiB. A smaller body still keeps its buffer while it waits, within its tenant's share.
