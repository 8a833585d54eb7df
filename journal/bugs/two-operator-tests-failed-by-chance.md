# Two operator tests failed by chance

**Found by** a run of `.ci/run` on a loaded machine. Both faults were in the tests, whose limits are unchanged.

| Test | Cause | Fix |
|---|---|---|
| `TestCommandsWithoutACluster` | It waited for the node's port, which opens before the store | It waits for the node's answer |
| `TestFillingStorageDisksGetFewVolumesAndNoCopies` | The number of volumes fell by one, and the unsigned difference wrapped | The difference is signed |
