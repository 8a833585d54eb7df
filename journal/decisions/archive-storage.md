# Storing the metadata archive

## Problem

The archive must be found and read when no metadata exists. Volume records, which say where a chunk is and with which code, are metadata. It must also be written when
clients cannot write, because a deletion frees space only after it is archived. And it is never idle for long, unlike everything else that the storage tier holds.

## Where blobs live

| Option | Verdict |
|---|---|
| Files of their own, with their own placement | Needs a second implementation of coding, repair, scrubbing and evacuation. Not built. |
| Chunks in object volumes | A recovery would read the index of every member on every disk, and a 95% full cluster has no open volume. Not built. |
| Dedicated volumes, with a flag in the record and a descriptor in the file | A new member format, and an ID from the sequence whose counter a recovery has just lost. Not built. |
| Dedicated volumes, described by their ID | Chosen. |

Bit 62 of the ID marks an archive volume, 12 bits give its code, and 50 are random. The file name thus says all that a reader needs, no format changes, and a node lists its
archive members from memory, so a hung disk does not delay discovery. The cost is that the two places that compute the next or highest ID must skip them.

Listing and reading use the disks, also in a healthy cluster. Using the records there would spare one request to each storage node, but would leave the path that
a recovery depends on untested between disasters, and would hide blobs on members that no record names, which then could never be deleted.

## How many volumes

The planner opens them when a writer first asks. Open volumes in its simulator, with one disk per node:

| Storage nodes | 3 | 4 | 8 | 60 | 1,000 |
|---|---|---|---|---|---|
| For objects | 1 | 4 | 16 | 95 | 1,572 |
| For the archive | 1 | 4 | 3 | 3 | 16 |

Only the replicated pool has a volume without each node, so that a failure needs no controller. The same rule for 4+3 on 8 nodes would need 8 coded volumes; a large blob
falls back to copies instead. Those are not re-encoded, since the next base replaces them.

## Bounds over years

- **Volumes.** Every restart of a storage node seals its volumes. A sealed archive volume whose members are all empty becomes a tombstone, and its files are dropped. The
  tombstone, a record of about 20 bytes, stays: it is what makes a late compare-and-set fail.
- **Files.** An open member was rewritten only after 5 s without a write, which never comes. Each write and each deletion appends at least a 4 KiB block, so only
  the seal at 8 GiB bounded it. An open archive member is now rewritten once that shortens it by 1 MiB; after 600 writes and deletions it is under 2 MiB.
- **Listings.** Members with equal digests have equal inventories, so a listing reads one member of each volume that has changed, and asks the others only for their digest.

A tombstone does not authorize dropping a member that has shards. A recovered record can be older than the moves of its members, so "all recorded members are empty" does
not prove that the volume is. Such a member is listed, its blobs are deleted by name like any others, and it is dropped once it is empty.

## Repair without owners

Repair asks a chunk's range whether it is needed. Blobs have none, and asking the archive's collector would make repair depend on a listing of the whole archive.

| Fixed answer | Effect |
|---|---|
| Referenced | Every interrupted write or deletion keeps its volume degraded. |
| Quarantined | With too few members reachable, a slot is swapped for an empty member, and nothing reports it. |
| Undecided | Right, except that a damaged shard of a partial blob keeps the volume degraded, and a stale member's last copy is dropped. |

So a blob is undecided, unless a complete member lacks it, and a stale member restores undecided blobs. A deleted blob can therefore come back, and is deleted again.

## Space and priority

Blobs may fill a disk to 99.9%. The limit of repairs, 98%, would let repairs lock the archive out. A lower limit for large blobs than for small ones would close and reopen
the replicated volumes that both share. If only two nodes have space, blobs get two copies, which objects never do for that reason: otherwise nothing could be deleted.

An archive write is urgent on its disk, and has 64 MiB of queue beyond the clients' limit. It does not count as client activity, or repair would always run at its reduced rate.

One run on a busy shared host, with 3 metadata and 8 storage nodes and 2,000 agents that upload 1 KiB parts. The lag is the highest of the samples of `status`.

| Phase | Idle | Load | The fullest archive holder paused for 25 s | Two more holders killed |
|---|---|---|---|---|
| Lag | 1.2 s | 1.5 s | 1.8 s | 1.7 s |
| Archive volumes | 3 | 3 | 6 | 8 |

## Reads

The gateway's read path takes one member per slot, and trusts a shard whose checksum is right. Without records a slot can have several members, so blobs have their own reader.
If the first shards fail authentication, it fetches more and tries each combination.

A listing is complete if no more nodes are missing than the codes have parity shards. That alone was wrong for small clusters: with 2 of 4 nodes down, new volumes have 2 members,
and the loss of those two would hide them. The unreachable nodes must also be a minority.

## Found on the way

`TestLostChunkDoesNotBlockTheRepairOfTheOthers` failed once, and then in 1 of 40 runs before this change. The planner could record a disk as compared while a repair to that disk had
just withdrawn the record, and the next controller then reported an incomplete member as healthy. It now waits for the disk's repairs.
