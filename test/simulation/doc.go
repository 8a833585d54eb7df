// Package simulation runs whole clusters in one process, on file systems that lose unsynced writes,
// with wrong clocks, and with delayed, dropped and duplicated messages. The workloads and checkers
// of test/fault drive them through S3.
//
// A seed determines the topology, the fault schedule and the workloads' choices. It does not
// determine goroutine scheduling, so a failure may need several runs of its seed to recur.
package simulation
