# A lost version of a restored primary stayed current at its secondary

- **Found by** the developer of [timed sequences](restored-primary-blocks-its-link.md). An independent tester reproduced it on the state machines.
- **Symptom.** A key was written in a lost history whose sequences were ahead of the time, after wrong clocks, a `recover` or over 4,000 versions per second. The restored primary wrote it again.
  The secondary kept the lost version as the current one, or the link blocked because both had one sequence.
- **Cause.** A sequence is both a version's position and a part of its ID. A restore of all disks looks like a restart, so the primary cannot know which sequences it has issued.
- **Fix.** The secondary *displaces* such a version: it moves the record to a sequence below all timed ones, and keeps the text of the ID as an alias, as for an imported version. It does so in three cases:
  another version arrives with that sequence; a version arrives below a current one that the source lacks; a scan finds a version absent, and the one below it has arrived later.
  A change that names a displaced version finds it by its ID, and moves it back unless it is a removal. So a needless displacement heals. All of it needs cluster version 6.
- **Rejected.**
  - A new epoch at the primary, once it meets a position of another history, misses the writes before that contact.
  - Pointing only the head at the later write does not survive a promotion: the other site orders the adopted version by its sequence again.
  - Moving the version to just below the later one finds no free sequence if both histories count from the same one.
  - Displacing every absent version would hide the last write of a key that is not written again.
- **Wrong guess.** An alias seemed enough to keep a locked version readable. But the local form of an ID is tried first, so a compromised primary could have hidden it behind a version with a foreign ID, or renamed it. Both are refused.
- **Cost.** A displaced version is listed after the other versions of its key. The apply of a new version reads two more records, and a miss of a version ID in a linked bucket reads one more.
  One command displaces all newest lost versions of a key. If a promotion keeps a displaced version, the other site needs cluster version 6 to copy it.
- **Changed tests.** Two tests required that another tag with the same sequence blocks the link. `TestCompromisedSourceCannotHideADisplacedVersion` now requires that the locked version stays readable by its ID.
- **Tests.** `TestLaterWriteOfARestoredPrimaryIsCurrentBesideLostVersionsFromAheadOfTheTime`, `TestSecondaryFollowsARestoredPrimaryThatRepeatsSequences` and `TestWriteIsCurrentAtTheSecondaryAfterTheLossOfARecovery`.
