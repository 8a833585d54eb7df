# Unmounted, slow and drained disks

## A node without any of its disks

Four storage nodes started before their disks were mounted. They formatted the mount points and acknowledged writes, which the
disks then hid. Only a node's other disks remembered its mount points, metadata nodes had no check, and comparing device numbers missed a
bind mount within one file system. A node must still start on a directory that was emptied on purpose, so emptiness proves nothing.

| Where to remember the mount | Verdict |
|---|---|
| A marker under the mount point | It cannot be written while the disk is mounted, without privileges. |
| The node's registration at the controller | A metadata node must format before any controller exists. A new host with another layout would be refused. |
| `/etc/fstab` | It misses mount units, containers and manual mounts. |
| A state directory on the host | Chosen. It needs no cluster and no cluster version, and a new host starts without records. |

The record has two numbers from the mount table: the levels below the mount point, and below the root of the file system. The second
catches a container whose bind mount exists, but whose source is not mounted on the host. Device numbers and UUIDs were rejected, because a
replacement disk must be accepted. Formatted directories are checked too: an earlier release may have formatted the mount point.

`dev` passes no `--state-dir`, because its nodes' arguments must also start the previous release. The per-disk `mounts` file stays, for
containers that lose their state directory. A host has no record until this release has once started on it with the disks mounted.

## One slow disk among three nodes

A gateway reported every stalled node alike, and the controller answered with a volume of 2 copies.

- Trusting only the controller's view of liveness would stop a gateway that is cut off from one node.
- Waiting for any node that answers probes would fail all writes for the 2 minutes until a hung disk is failed.
- Chosen: the gateway says which stalled nodes answer. A node is unreachable after a failed probe, 2 s without an answer, or a batch of 10 s.

With syncs of up to 0.7 s, 35 of 35 writes then had 3 copies. The cost: where no full volume avoids a paused node, writes wait up to 2 s
instead of 0.5 s. Volumes on the other disks of a stalled node became the last choice, so that a node with many disks keeps taking its copy.
Only 2 attempts of a write may use them: on a paused node they would otherwise occupy all 6.

## A drained disk and a dead node

On 4 nodes every write failed with `InsufficientStorage`, because the drained node counted as reachable and full. It now counts as
absent. Using it as a last resort was rejected again: an operator pulls a disk that is reported as drained.
