# An import reverted an acknowledged default retention

**Found by** an independent tester. PutObjectLockConfiguration and PutBucketVersioning got 200 during an import, and the final pass undid both. A new image then had no lock, and an overwrite destroyed an imported version.

**Cause.** Every pass copied the source's configuration over the bucket's.

**Fix.** The import stores the configuration that it last saw at the source. It acts only when that changes, and then only on a setting that still has the stored value here. Object lock at the source still enables
versioning and object lock, because the locks of its versions need both.

Each such change names the settings that it expects, and fails if a client's change came first. Without that, a client that sets its retention right after `import start` would race with the first pass, which copies the source's.

That comparison [forgot some changes](import-forgot-a-clients-setting.md), and two flags have replaced it.

**Cost.** One more bucket change for each change at the source.

**Rejected.** Refusing these requests until the cutover would leave a moment in which the bucket accepts writes without the intended retention. Only ever strengthening would undo a removed default.

**Tests.** `TestImportKeepsTheConfigurationThatAClientHasSet`, `TestBucketChangeNeedsItsExpectedSettings`.
