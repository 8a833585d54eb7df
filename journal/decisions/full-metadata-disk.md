# A full metadata disk

## Problem

At `ENOSPC` a metadata node ended in a Go panic: Pebble calls `Fatalf` after a failed WAL write, and panics by itself when it cannot
rotate the WAL. Restarted on the full disk, it hung in `pebble.Open`, which retries a failed flush without a delay, and logged about
150 KB/s. Replicas fill at the same rate, so all nodes would have reached that state together, with no way left to delete anything.

## Options

| Option | Verdict |
|---|---|
| Return the error to Pebble, and recover from the panic | Some panics are in Pebble's own goroutines. |
| Block writes until there is space | A failed `fdatasync` cannot be repeated safely, and a blocked compaction keeps its partial output. |
| A reserve file that is deleted at `ENOSPC` | Costs its size on every node, and another process can take the space. |
| **Refuse growth early; at `ENOSPC`, block Pebble and exit** | Chosen. |

- **Near full**, a leader refuses `PutObject`, `CreateUpload` and `CommitPart`. The check is one atomic load per command, of the measurement
  that the heartbeat takes anyway. It runs before the proposal, so its answer is a 5xx: an earlier attempt may have committed.
  The planner moves leadership away, or one full disk would refuse writes for a third of the keys.
- **At `ENOSPC`**, Pebble never sees the error. The writing goroutine reports it and blocks, so the files are as after a crash, and
  the usual recovery applies. `vfs.OnDiskFull` does not cover `SyncData`, so `Fatalf` and `BackgroundError` halt too. Other fatal
  errors of Pebble now also end in a message instead of a panic.
- **At startup**, a node with under 128 MiB free exits before it opens Pebble, with one line.

`TestFullMetadataDiskRefusesWritesThenStopsAndRecovers` runs all three on a tmpfs, and needs the right to mount one.
`TestFullDiskHaltsTheEngineAndLosesNoSyncedWrite` injects the error into five kinds of write.

## Limits

- A halted store cannot be closed; the process exits without that.
- A full follower keeps applying the writes of a leader with space, so it can still reach `ENOSPC`, [unless a quorum needs it](../bugs/full-followers-ran-out-of-space.md). Replicas are balanced by count, not by free space.
- A compaction whose output exceeds the free space stops the node again after each start, until the disk is enlarged.
- An exceeded quota (`EDQUOT`) is not treated as a full disk.
