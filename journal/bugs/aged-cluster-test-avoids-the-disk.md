# Open: the restart of 100,000 members is not tested on a disk

**Found by** a review of changed tests. `TestStorageNodesWithManyMembersRejoin` moved to tmpfs after about 5,000 threads had synced at once, and stalled the disk for minutes.

**Since then** a node loads at most 8 members per disk at once, and a load syncs a file whose tail may not be durable. The test puts 144 data directories on one device, so that bound still allows 1,152 syncs there.

**Tried.** One run on a disk was stopped before it had created its members, because a CI run needed that disk. So nothing is measured, and the test stays on tmpfs.

**To do.** Have `startLargeNodes` use `tb.TempDir()` for the test, and keep tmpfs for the benchmarks. On an idle disk, record the blocked threads and the latency of a separate sync during the restarts.
If they stall the device, bound the loads per device instead of per directory.
