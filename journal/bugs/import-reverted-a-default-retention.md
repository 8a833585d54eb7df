# An import reverted an acknowledged default retention

**Found by** an independent tester. PutObjectLockConfiguration and PutBucketVersioning got 200 during an import, and the final pass undid both. A new image then had no lock, and an overwrite destroyed an imported version.

**Cause.** Every pass copied the source's configuration over the bucket's.

**Fix.** The import stores the configuration that it last saw at the source. It acts only when that changes, and then only on a setting that still has the stored value here. Object lock at the source still enables
versioning and object lock, because the locks of its versions need both.

**Cost.** One more bucket change for each change at the source. The comparison and the change are two steps, so a client's change can still be lost if it is concurrent with the copy of a changed setting.
The first such copy is that of the source's default retention, when the first pass begins.

**Rejected.** Refusing these requests until the cutover would leave a moment in which the bucket accepts writes without the intended retention. Only ever strengthening would undo a removed default.

**Test.** `TestImportKeepsTheConfigurationThatAClientHasSet`.
