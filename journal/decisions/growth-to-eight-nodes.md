# Growing to eight nodes, and retiring empty volumes

## Problem

At 8 storage nodes a cluster changes from 3 copies to 4+3 and 4 copies. The change was immediate, and three histories showed what that costs:

1. Seven nodes at 95% got an empty eighth. Fourth copies filled it to 85% while the rebalancer waited for them, as for any repair. The old disks stayed full, and writes kept failing.
2. Two of six nodes were replaced together, so 8 were live for 2 s. Coded volumes opened. They were empty, but nothing could remove or narrow them, and the second decommission was refused for ever.
3. The successor of a dead seventh node counted as the eighth, and the fourth copies took the space that the dead node's members needed.

## Options

| Option | Verdict |
|---|---|
| Delay the whole change by `repair-delay` | For 30 minutes an 8-node cluster would be healthy and survive only 2 disk losses. That is the fault of [growth-kept-three-copies.md](../bugs/growth-kept-three-copies.md) again. |
| Delay only the code by `repair-delay` | Volumes with large copies wait for re-encoding, so every ordinary growth would be degraded for 30 minutes more. |
| Do not count a missing fourth copy as degraded while space is short | It hides the state from the operator of a cluster that will never have the space. |
| Store the decision in the settings | A new command and format for a fact that the records hold already: a cluster has changed once it has a coded volume. |
| Convert coded volumes back to copies | The only complete answer to history 2 with large chunks and a slow operator. Not built; the manual says to replace one at a time. |
| **Three small rules** | Chosen. |

- **A cluster with object bytes and no coded volume** counts only live nodes. It codes 30 s after the eighth is live. If fewer than 8 have a disk under 90%, it also stays at 3 copies, until 30 s after they do.
  With space, fourth copies start at once: they commit the cluster to nothing.
- **Extra copies stop at a mean fill of 85%**, not only at 85% of their target, and no longer keep the rebalancer waiting. This covers clusters that are coded already and get more parity. Re-encoding stops at 90%.
- **Empty volumes are retired.**

On real processes with disks of 128 MiB, seven full nodes took a PUT 10 to 20 s after the eighth joined (two runs). In the longer run they were at 77 to 88% after 20 s, changed to the code after 50 s,
and re-encoding took them to 85 to 92%. There it waited for the copies to be reclaimed, degraded and writable. Clients that wrote another 40 MiB meanwhile filled half of the nodes. On real disks the
last 5% outlast a reclaim delay by weeks.

## Retirement

A sealed volume that measures empty is only a candidate: its members may all be old images. It becomes a tombstone once a reference scan that may release disks has found no reference, and no shard on
any member that is online. Such a scan has waited for the archive of every deletion and move, so no recovery brings a reference back. The tombstone itself need not be archived: a recovery that loses it
finds an unreferenced volume with missing members, rebuilds it empty, and retires it again.

Retirement deletes no shard. The members become stale, and a stale member of a tombstone is dropped only if it is empty. One with shards used to be kept for ever, which would have leaked every old disk
that returns. It is now offered for adoption, as after a recovery, so the record comes back, a sweep asks the owners, and the volume is retired again. A flag in the tombstone that allows the drop would
be shorter, and would trust one record with a possibly quarantined chunk.

Every restart of a node seals about 100 volumes, many of them empty, and a scan takes an hour in year seven. So a volume waits for an hour, and joins a scan that runs anyway, or one that takes at most a 24th
of the time. Only a volume that is blocked because it is wider than the cluster gets its scan at once. Tombstones stay in the controller's memory.

## What the random histories found

`TestRandomGrowthEndsHealthyWritableAndWithoutLeaks` adds, fills, replaces and removes nodes in the simulator, and keeps its own account of the chunks. 10 of the first 300 histories hung in a decommission
with "1 volume members remain" and no cause. The other nodes were full, so the leaving node was the last resort for the third copy of new writes, and kept an open volume. Refusing those writes would end
the decommission at the price of the night's backups, so it still waits, and now says why. One more history passed the check of a decommission by bytes, and then had no node for two whole members at 94%; that cause was
named already. With an operator who adds a node when told to, 1,000 histories pass.
