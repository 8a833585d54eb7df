# `recover` and disks that failed long ago

**Problem.** A listing of the archive is incomplete once more nodes than the parity count have any failed disk, because one volume could be on just those disks.
A large cluster nearly always has that many: at 1.5% a year and a week until the swap, 36,000 disks have 10. `recover` then demands `--accept-loss`,
and the collector keeps orphans. Only the volume records know that a disk was rebuilt, and a recovery has lost them.

| Option | Why not |
|---|---|
| Read the volume records from the archive | Circular: the hidden volume may hold their newest state |
| A list of rebuilt disks in the contacts | A node with an old list claims a disk that has returned, got members and failed again |
| Each node records the archive members of each disk | Needs a synced write before each member is created, knows nothing of earlier failures, and cannot tell a deleted volume from a hidden one |
| Confine the archive to a recorded set of disks | Gives up its spread, and that set fails too |
| **The disk's node asks the controller, and keeps a marker** | Chosen |

The claim "this disk holds nothing" stops being true when the disk returns, and only its node sees that. So the goroutine that probes the directory also asks, writes the marker,
and removes it before a disk joins. No answer can overtake a return.

The controller uses `volumestate.CheckRelease`, over the archive's volumes only. Waiting for the object volumes would add a reference scan of all parts to every failure.

**A wrong guess:** that "no record names the disk" suffices. An archive volume that has lost all disks is retired, and then no record names them.
Those disks now keep counting for the controller's term. After a failover within the minutes until the audit has replaced the blobs, they would count as rebuilt.
The plan still refuses then, as after a swap of all those disks: a missing base or log is a gap, and the witnesses know the archived progress.

**A first version failed every disk at startup** if the state directory could not be read, since a marker might be there. That traded the node's data for a margin
of one node in a later recovery. Now only a marker that is seen and cannot be removed keeps its one disk out, and a failing disk removes its marker again.
