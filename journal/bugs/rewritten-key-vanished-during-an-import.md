# A key that the source rewrote vanished during an import

**Found by** an independent tester. An unversioned source rewrote a manifest between a pass's listing and its GET. The imported key then got 404, and after `import cancel` no generation was left.

**Cause.** A replaced null version is a removal and an addition in one page. The range skipped the addition, which had no copy, and applied the removal.

**Fix.** The range applies the removal only if the addition with the same ID has a sealed copy. The plan likewise omits the removal if it cannot make the addition.

**Cost.** One lookup for each replacement. If the newer generation stays skipped, the older one stays readable, as it does with versioning.

**Rejected.** Dropping the removal in the controller, because another controller applies a released page from the inbox.

**Not covered.** With versioning, a pass still follows the source's deletion of a version whose successor, with another ID, it has not been able to copy.

**Test.** `TestImportKeepsAVersionUntilItsReplacementHasArrived`.
