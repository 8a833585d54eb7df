# Two operations numbered the parts of an object differently

**Found.** Independent checks of S3 clients and of the object state machine. For an upload with the parts 1, 3 and 5, GetObjectAttributes listed those numbers, and `partNumber=3` returned the bytes of part 5.

**Cause.** A read takes the number as a position, and the listing printed the uploaded number.

**Fix.** GetObjectAttributes lists positions, and takes its marker as one. The read stays, because parallel downloads request 1 to `x-amz-mp-parts-count`.

**Test.** `TestListedPartIsTheOneThatItsNumberReads` in `internal/gateway`.

**Cost.** One more query for each page after the first.
