# Confirming a time that was ahead made later locks end early

**Found by** a comparison of the manual with the promise that no admin tool and no clock shortens a lock. The manual admitted it.

**Symptom.** With the clocks of most metadata nodes and of the operator's host ahead, `status` advises `clock confirm`. SDKs then sign with the cluster's date, and a lock until a date from the
client's own clock ends early by the error.

**Cause.** A confirmation set the verified time, from which the duration of a new lock is measured, to the clocks.

**Fix.** A confirmation sets the cluster time and ends the warning, but never raises the verified time. A step forward joins the unverified offset.

**What cannot be fixed.** A stop of a year with a true confirmation, and a stop of a second with clocks a year ahead, give every node the same inputs. Whatever keeps the lock in the second history
lengthens it by a year in the first. Never clearing the offset was the first attempt: a cluster whose clocks were decades behind at `init` would then lock every later version for decades, with no
remedy, and the fault suite's check that a short lock expires after a confirmation could not hold. So `--clear-unverified-offset` remains, as the operator's statement of a fact that the cluster
cannot know. No check of `status` asks for it. Signed dates are no evidence, because SDKs correct them.

**Cost.** The downtime of the whole cluster lengthens all later locks, until an operator clears it.

**Tests.** `TestConfirmedTimeThatIsAheadShortensNoLaterLock`. The tests that expect a cleared offset pass the new flag.
