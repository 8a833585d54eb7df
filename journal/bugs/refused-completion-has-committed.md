# A completion got 400, but had committed

**Found.** An independent tester. The upload named no algorithm, and its completion declared a correct composite SHA256 as `FULL_OBJECT`. It got `400 BadDigest`, yet the object was current and locked.

**Cause.** The declared type was compared only with the upload's, which was absent. The range chose the only type that the algorithm has. The gateway then compared the result with the request, in a check that was meant for repeated requests. CRC64NVME with `COMPOSITE` or a part count did the same.

**Fix.** Before the command, the gateway asks the range's own combiner which type the result will have. Every other field of the later comparison is checked in apply, so that can again fail only for a repeated request. It costs nothing.

**Rejected.** A table of valid types in the parser would have been a second copy of the combiner's rule.

**Test.** `TestCompletionWithTheWrongChecksumTypeCommitsNothing`.
