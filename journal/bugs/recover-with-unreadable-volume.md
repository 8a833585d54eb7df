# `recover` failed while any volume was unreadable

**Found by** an earlier check of the archive, which left it open.

**Symptom.** The ranges were rebuilt and served, but every run waited for 90 s and exited with 1, without its next steps.

**Cause.** It took every read failure in `status` for a range that does not serve yet.

**Fix.** Once nothing else fails and the number of unreadable volumes has not changed for 15 s, it prints that number and continues.

**Test.** `TestUnreadableVolumesAreCountedApartFromOtherFailures`.
