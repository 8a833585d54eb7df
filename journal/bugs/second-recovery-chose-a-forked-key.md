# A second `recover` lost archived versions

**Found by** an independent tester, from a limit in [the design of data keys](../decisions/data-keys.md).

**Symptom.** Two of 4 storage nodes missed a rotation, and were the only survivors. After `recover`, the rotation was repeated. When the metadata was lost again and the other disks returned,
`recover` called the newer blobs unreadable in about half of the runs, and `--accept-loss` restored the older state.

**Cause.** Each rotation had added a random data key at the same index. `recover` opened the archive with one wrapped key, and the two were equal in every property by which it chose.

**Fix.** It also tries the keys of every wrap that is no predecessor of the chosen one. The existing rules then choose the history, and the rebuilt system range has that history's key.

**Rejected.** A refusal that names the nodes of each fork. It is safe, but the operator would have to make a choice that the epochs already make.

**Cost.** One more unwrapping for each fork.

**Test.** `TestArchiveIsReadWithEveryForkOfTheDataKeys`.
