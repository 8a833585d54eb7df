# A failed disk that returned with the last copy was never read

- **Found by** an independent check of the storage tier: two disks failed for a minute, the third copy had a flipped bit, and the object stayed unreadable after they returned.
- **Cause.** Stale members of a degraded volume were postponed unless they were unchecked, and a member on a failed disk never became unchecked.
- **Fix.** Every stale member of a volume with skipped chunks is searched, also while a recorded member is offline. A replaced member of any condition is unchecked if chunks were skipped.
- **Cost.** Such a member is listed every 10 s while it is kept.
- **Test.** `TestDiskThatReturnsAfterItsReplacementSuppliesTheLastCopy`.
