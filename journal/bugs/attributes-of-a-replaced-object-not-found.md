# GetObjectAttributes got 404 for a key that always existed

**Found.** An independent tester, in 2 to 3% of the reads with a part number marker, while the key of an unversioned bucket was replaced.

**Cause.** After reading the version, the gateway located the marker's position with a second query by version ID. That version was gone by then.

**Fix.** It locates the position by the content ID, like every other second query. One query shows that the upload had no gaps, so that the position is the number.

**Cost.** An object with gaps in its part numbers needs a scan of its parts, at most 10 queries.

**Rejected.** Repeating the whole read can lose against a busy writer every time.

**Test.** `TestPartsOfAReplacedVersionAreListedByPosition`.
