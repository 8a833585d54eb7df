// Package simulation runs whole clusters in one process, on file systems that lose unsynced writes,
// with wrong clocks, and with delayed, dropped and duplicated messages. The workloads and checkers
// of test/fault drive them through S3.
//
// A seed determines the topology, the fault schedule and the workloads' choices. It does not
// determine goroutine scheduling, so a failure may need several runs of its seed to recur.
//
// # Running
//
//   - go test ./test/simulation: Seeds 1 and 2, with each kind of fault once. 30 to 45 s per seed, and one cluster at a time
//     per 4 cores.
//   - go test ./test/simulation -run Starvation: Delays every goroutine by 700 ms for 15 s. No store may be taken for dead, and
//     no member rebuilt.
//   - go test ./test/simulation -race: The same under the race detector, which takes several minutes per seed.
//   - go test ./test/simulation -timeout 0 -seed 100 -seed-count 50 -fault-count 18: More seeds, each with more faults.
//   - go test ./test/simulation -timeout 0 -v -run ResumptionsUnder -resumption-count 6 -seed-count 3 -progress-timeout 90s: Power
//     losses during partitions, decommissions and changes of the witness set, with restored disks and an absent metadata node.
//   - go test ./test/simulation -timeout 0 -v -run ConversionKeeps -conversion-seed-count 6 -wide-codes: Conversions between 4+3,
//     12+4 and 16+4 under each kind of fault. Before and after each fault, the synced member files must have every shard.
//   - go test ./test/simulation -v -run SeededBugs -seeded-bugs: Removes the sync of the volume files, and that of the Raft
//     log, with go build -overlay. Each must cause a report of a lost write, both after a power loss that keeps no
//     unsynced data and under the random faults of the default seeds.
//
// A seed determines the topology, the fault schedule and the workers' choices, but not goroutine scheduling, so a failure may
// need several runs to recur. A failed seed keeps the log of all nodes and the histories in -output-directory. When a seed
// fails, fix the system: do not change the test's limits, or rerun it until it passes.
//
// # Clusters
//
//   - 1. Metadata nodes: 3. Replicas: 3. Storage nodes: 4. Erasure code: 3 copies.
//   - 2. Metadata nodes: 4. Replicas: 3. Storage nodes: 8. Erasure code: 4+2.
//   - 0. Metadata nodes: 6. Replicas: 5. Storage nodes: 8. Erasure code: 4+3.
//
// Ranges split at 128 KiB. The reclaim delay is 0, the commit floor 2 s, the repair delay 1 s and a lifecycle day 1 s. Gateways
// have no chunk cache.
//
// # Faults
//
// Throughout a run, wall clocks are up to 2 s apart, and the test requests random splits, leadership transfers and replica
// moves. Between 0.2% and 3% of internal requests are duplicated, up to 6 s later; as many lose their request or response, and
// twice as many are delayed. These faults follow each other as soon as 20 writes have succeeded, without a wait for recovery:
//
//   - Power loss of one node, a minority or all nodes: None, some or all unsynced data survives. A third of the time, a second
//     power loss interrupts the recovery.
//   - Partition: A minority is cut off in one or both directions.
//   - Stalled disks: No sync of a minority completes.
//   - Clock jump: One, half or all wall clocks move by up to 10 years, and stay there during later faults. With odd seeds, the
//     operator confirms a jump of all clocks.
//   - Empty disks, old disks: On a minority, once the cluster reports full redundancy. After an empty disk, restarted nodes get
//     confirm-disk until a later fault starts in a healthy cluster. If 2 of 4 witnesses have lost their state, it names them.
//   - Decommission: Replicas and members move off two nodes while a third restarts gracefully. The decommission is then
//     canceled.
//
// At the end all nodes lose power. Once the cluster reports full redundancy, a minority of metadata nodes and up to two storage
// nodes stop permanently, and every acknowledged version must be readable from the rest. A seed also fails if a node stops with an
// error or logs damage.
package simulation
