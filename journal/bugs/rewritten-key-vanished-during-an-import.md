# A key that the source rewrote vanished during an import

**Found by** an independent tester. An unversioned source rewrote a manifest between a pass's listing and its GET. The imported key then got 404, and after `import cancel` no generation was left.

**Cause.** A replaced null version is a removal and an addition in one page. The range skipped the addition, which had no copy, and applied the removal.

**Fix.** The range applies the removal only if the addition with the same ID has a sealed copy. The plan likewise omits the removal if it cannot make the addition.

**Cost.** One lookup for each replacement. If the newer generation stays skipped, the older one stays readable, as it does with versioning.

**Rejected.** Dropping the removal in the controller, because another controller applies a released page from the inbox.

**The same mistake with versioning.** A writer that deletes each former version has the same effect with different IDs, whose changes can be in different pages. So a pass that adds a newer version leaves
the removal of the current one to the next pass. The final pass does not, because it reports what it skips.

**Tests.** `TestImportKeepsAVersionUntilItsReplacementHasArrived`, `TestImportKeepsARemovedVersionUntilItsSuccessorHasArrived`.
