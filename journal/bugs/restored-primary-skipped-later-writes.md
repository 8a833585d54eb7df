# A secondary skipped the writes that followed a restore of its primary

- **Found by** an independent tester.
- **Symptom.** All disks of a primary were restored from images of a clean stop, and it took 120 writes while the link was down. The secondary never got 64 of them, and `site wait` succeeded. A feed consumer missed them without a reset.
  With a paused link, `site wait` and a planned promotion succeeded without any write since the restore.
- **Cause.** The restored site issued its segment numbers and rounds again. So a position of the lost history was valid in the new one, and a lost cut had a higher round than a new one.
- **Fix.** A position names the last segment with changes before it, by number and digest. A read refuses it if that segment differs, or if another one with changes lies between them.
  `site wait` and a promotion also require the cut's resolved time. Neither needs a stored format, so both work before `upgrade finalize`.
- **Wrong guess.** The first fix gave the feed a random ID at each resumption of its range. It changed nothing: after a clean stop the restored disks and witnesses agree, so the range resumes without a command.
- **Test.** `TestSecondaryOfARestoredPrimaryGetsEveryLaterWrite`, `TestCutOfALostHistoryCoversNoLaterWrite`, `TestPositionOfALostHistoryIsInvalid`.
- **Cost.** One more record lookup for each read of a feed, and about 15 bytes in a cursor.
