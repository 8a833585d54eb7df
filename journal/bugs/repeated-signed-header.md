# A request with a wrong signature allocated 570 MiB

**Found by** an independent check with stress and bad input.

**Symptom.** `SignedHeaders` named one header of 16,000 bytes 8,000 times. That needs only an access key ID.

**Cause.** The canonical request has a copy of the value for each name, and is built before the signature is checked.

**Fix.** A repeated name, or more than 256, is refused, so the canonical request is no larger than a small multiple of the header. Hashing it incrementally would have bounded the memory, but
not the CPU time. `Fields.Join` was quadratic in the repetitions of a field, and is now linear.

**Test.** `TestSignedHeaderListIsBounded`.
