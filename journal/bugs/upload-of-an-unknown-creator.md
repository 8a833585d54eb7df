# An upload of format 1 escaped the retention bounds

**Found.** A review of this journal, confirmed by an independent check. An agent created an upload with a GOVERNANCE lock of an hour on the first release. After the upgrade the root key completed it, under a COMPLIANCE default of 7 years, and the lock stayed.

**Cause.** Format 1 did not record whether the creator was bound, and its records equal those of an exempt creator in format 2.

**Fix.** From cluster version 4, an exempt key cannot complete an upload from before cluster version 3 whose retention is outside the bounds. Raising the lock instead could have turned an exempt creator's short lock into years of COMPLIANCE, which nobody can undo.

**Test.** `TestExemptKeyCannotCompleteAnOldUploadBelowTheDefault` in `internal/gateway`.

**Cost.** Such an upload of an exempt creator gets 403 too, and has to be created again.
