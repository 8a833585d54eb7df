# After a step back, changes preceded the resolved time

- **Found by** two independent testers.
- **Symptom.** `clock confirm` corrected clocks that were 10 minutes ahead. For that long, changes arrived with a `time` before the `resolved_time` of an earlier page, without a reset.
- **Cause.** Both are wall times, and nothing compared them across the step.
- **Fix.** A cursor has the highest resolved time that it has reported, and a change at or before it resets the cursor.
- **Rejected.** Raising the change's `time` would report a commit time that is wrong by the size of the step, which can be years. A gap in the feed would also make every secondary and webhook start again.
- **Test.** `TestChangeBeforeAReportedCutResetsTheCursor`.
- **Cost.** A scan for each consumer after a step back, and 10 bytes in a cursor. No stored format changes.
