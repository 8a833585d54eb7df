# The first dating of slow PUTs had four faults

**Found by** independent checks of [that fix](sync-skipped-a-file-after-a-slow-put.md), f11acbf.

| Symptom | Cause | Fix |
|---|---|---|
| Before `upgrade finalize`, one slow PUT made metadata nodes of the previous release exit | The gateway set the new field at every cluster version, on the wrong guess that old nodes ignore it | It is set only if the body began at version 4 |
| A slow PUT got a deleted object's date, and so a false 304, if versioning began or the bucket was recreated meanwhile | Such a deletion leaves no trace that the commit can find | The start is raised above the untraced dates, and dropped if the bucket's ID has changed |
| A delayed commit moved the date past a change of the file | A duration was subtracted from the commit time | The command has the start itself |
| So did a wait for the range before the body was read | The start was taken after that wait | It is taken at the request's arrival, if the bucket is older |

A PUT whose body is read within a second keeps the date of its commit, however late that is.

**Tests.** `TestPutThatWaitsForItsRangeIsDatedAtItsArrival`, `TestSlowPutIsDatedAtItsStart`, `TestDateNamesOneContentOrIsMarkedShared`.
