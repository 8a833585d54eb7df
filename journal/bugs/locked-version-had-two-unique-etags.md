# A locked version had another unique ETag at each site

**Found by** repeating `TestSitesConvergeAfterRandomEvents` on contended cores.

**Symptom.** Both sites had the same versions, and the current one was locked. A GET without a version ID returned another unique ETag at each site, and `site diverged` was empty.
After a promotion, an `If-Match` with the ETag of the former primary would get `412`, although nothing had changed.

**Cause.** A locked version that becomes current with a consumed ETag gets a unique one only in the head, derived from the range's next sequence.
The change that removes the newer version carries that ETag, but the secondary can use it only if the version is current there at that moment.
If it removed the newer version later (a delete delay, a prune) or by a scan, it derived its own ETag from its own sequence.
The logs of the failed run do not show which path it took. The unit test fails on these three, none of which needs a lost write.

**Fix.** From cluster version 6, a unique ETag depends only on the consumed one, the version's sequence and an index: the first whose ETag is not consumed. Both sites have all three.

**Cost.** A replacement reads about 2 log2(n) more records, where n writes have won against unique ETags of that version. Other writes are unchanged.
A locked version that returns twice keeps its unique ETag if no write has won against it, as a version keeps its MD5.

**Rejected.** Naming the current ETag in the absences of a scan covers neither the delay nor the prune. Storing the primary's ETag for a noncurrent version needs a new record.
Hashing until the result is unconsumed takes n reads in apply.

**Wrong guess.** It looked like the open bug in [version-had-another-etag-at-each-site.md](version-had-another-etag-at-each-site.md), and so like too narrow an exemption in the test. There, one site keeps the original ETag.

**Test.** `TestLockedVersionBecomesCurrentWithOneETagAtBothSites`.
