# The marks of reclaimed writes outlast their quarantine

**Found by** an independent reader of the manual. Open: it leaks one empty record for each such write, and loses no data.

**Cause.** The marks were designed while a quarantine had no end. `EndQuarantine` changes only the range's state.

**Possible fix,** not built: a maintenance pass that deletes the marks outside every quarantine. It needs a new logged command, and must not remove a mark that a later quarantine covers.

**Test.** `TestKnownIssueMarkOfAReclaimedWriteOutlastsItsQuarantine`.
