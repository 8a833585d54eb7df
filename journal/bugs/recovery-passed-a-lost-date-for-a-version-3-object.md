# An object of cluster version 3 got 304 for the date of a lost version

- **Found by** an independent check of date conditions. After `upgrade finalize`, with clocks 300 s ahead, a key of the previous release was overwritten and read. The nodes lost their metadata and started with correct clocks, and `recover` lost the overwrite. With its date, the older content got 304 and passed `If-Unmodified-Since`.
- **Cause.** For a version of unknown date uniqueness, `describeChange` did not report the uptime of the recovery, in order to keep the version's own date valid. The step back thus seemed to follow the last change.
- **Fix.** Queries always report that uptime. For the version's own date, the gateway uses the uptime at which the version got it, unless the version was promoted. No command or format changes.
- **Cost.** In a rebuilt range, the other dates from before a step that preceded the recovery count as modified for such versions too.
- **Tests.** `TestRecoveryAfterAStepBackChangesAVersion3Object`, `TestOwnDateOfUnknownUniquenessIsModifiedAfterAStepBack`.
