# A second process opened a disk with a pending write

**Found by** an independent tester, from a lead in this journal.

**Symptom.** A write hung until its disk had failed. A second process with the same directory and advertised address then opened the members, although the first one's writes could still arrive.
No loss was shown: a late write damages one member, which checksums detect.

**Cause.** A failed disk unlocks its data directory at once, so that a replacement can be opened there. Only a table in the process kept the same disk from being opened again.

**Fix.** A disk also locks its member directory, whose name has the disk's ID, until its store has closed.

**Cost.** One descriptor per disk.

**Test.** `TestSecondProcessCannotOpenAFailedDiskDuringAPendingWrite`.
