# Read errors that began during a rebuild lost the last copy

**Found by** an independent check with disk faults.

**Symptom.** Two of three disks were replaced, and three blocks of the third failed their reads for 20 s. A locked version was gone for good, while `status` was healthy.

**Cause.** A repair collects the statuses of the members once. Its own listing then met an unreadable index page, and the scan that replaces the index lost a record.
By the stale status the source was whole, so the new members passed for a whole majority, and the source discarded its unread record.

**Fix.** A page of a listing that shows a loss which the status lacks fails the task. The next attempt begins with a status that has it.

**Failed attempt.** That alone made the repair of the source itself fail as long as the errors lasted: its reread loaded the footer record without the index pages, so the member
looked whole before every listing. A reread now reads the pages too.

**Cost.** One repeated task per loss.

**Tests.** `TestRecordThatTheListingOfARebuildLosesIsKept`, `TestRereadReportsRecordsBehindAnUnreadableIndexPage`.
