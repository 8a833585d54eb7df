# A few deletions filled a full metadata disk

**Found by** an independent check with disk faults.

**Symptom.** With 250 MiB free after a restart, 5,300 deletions stopped the metadata nodes, which then refused to start. No data was lost.

**Cause.** Pebble preallocates 70 MiB for each WAL. After a start the memtable doubles from 256 KiB, with a new WAL each time, so 17 MiB of records took 320 MiB. The reserve of 256 MiB assumed one WAL.

**Fix.** WALs are not preallocated. Small syncs already overwrite zeros that are written 512 KiB ahead.

**Cost.** Large appends to a new WAL allocate their blocks. The main job's figures are in [cost-of-version-4.md](../decisions/cost-of-version-4.md).

**Test.** `TestWALsAfterAStartAllocateLittleMoreThanTheirRecords`.
