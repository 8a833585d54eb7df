# Independent check of the release of disks

The promise: no drain or decommission succeeds, and no status reports health, while an acknowledged version depends on the
released disk or is unreadable. The check took ten minutes, so each history ran once, on real processes with data on tmpfs.

## Method

After each success the released directory was erased, and then 2 more storage nodes (3 copies) or 3 more (4+3). Every
acknowledged version was then read and compared by MD5. Objects had 20 kB or 300 kB. The load was one client with at most 10 PUTs a second.

| History | Storage nodes | Cluster version | Result |
|---|---|---|---|
| Decommission of a live node under load | 8 + 1 | 5 | 108 of 108 versions, no failed PUT |
| Drain during a 40 MiB PUT that takes 24 s | 8 + 1 | 5 | The PUT succeeds; 31 of 31 |
| A dead node has the last copies, and the 2 others are old images | 3 + 1 | 5 | Blocked and unhealthy until it returns; 60 of 60 |
| The same with 3 old images | 8 + 1 | 5 | The same; 110 of 110 |
| The same with 2 old images, after a roll from ce83044 | 3 + 1 | 4 | The same; 110 of 110 |
| The same on ce83044 itself, as a control | 3 + 1 | 4 | Exit status 0 after 1 s; 80 of 110 versions lost |
| The dead node stays away, and `--accept-loss` follows | 3 + 1 | 5 | Succeeds, prints versions, and stays unhealthy |
| Decommission of a dead node under load: new controller, ce83044 storage nodes | 4 + 1 | 4 | 189 of 189, no failed PUT |
| The same, then the rest of the roll and `upgrade finalize` | 8 + 1 | 4, then 5 | 339 of 339, no failed PUT |
| Decommission under load: ce83044 controller, 2 new storage nodes | 4 + 1 | 4 | 53 of 53, no failed PUT |

## What broke

The manual says that an acceptance covers no later loss. The planner stored it as a number of chunks for each volume, until
the end of the term. Two histories in the planner's simulator released a node without the flag:

- The node was activated again and its chunks were restored. Later it died with another last copy.
- One of two accepted chunks was deleted, and another was lost.

Each conclusive scan now lowers the number to what is still lost, and a healthy volume has none. A digest of the lost
chunks would be exact, but each expiration of a lost version would void the acceptance during a long decommission.
The number still misses a deletion and a new loss in one volume between two consecutive scans.

## Wrong guesses

- A first run with 4+3 used 4 old images, and left 12 versions unreadable after a successful decommission. That exceeds the
  parity, and the status stayed unhealthy. The stored bytes suggest that the released node had no member of that volume; its
  record was not read. With 3 old images every version returned.
- `safe-to-stop` once took 15 s during a roll, which looked like a scan for each node. A restart of ce83044 alone waited as long, for an archive volume.

## Not tried

Failed disks and read errors, several disks in a node, multipart uploads, deletions during a scan, a change of controller during a
scan, `recover`, reuse of a node's name, the last copy of an archive blob, and the scan's cost under a heavy load.

## A later review: the accepted number could be outdated

A review of that fix found that the acceptance was compared with the last scan, however old. If the remaining members then failed, the leaving disk
had the last copy of every chunk, and was still removed from the record. `TestAcceptanceEndsWhenAScannedMemberIsLost` showed it. An acceptance now holds only
while each disk that the scan has read is online in the same boot.

The review also read 80 removed or changed tests: 15 had lost their subject, 57 were as strict, and 8 were weaker. These are no longer checked:

- a nonzero `IncompleteSlots` from a repair, which three removed tests of uncommitted chunks asserted;
- that an uncommitted torn shard goes unreported (the two `TestTruncated…` tests of `storage/repair`);
- a falsely complete member in `CompleteBootIds` (`TestMissingDiskThatReturnsKeepsItsUnreadRecord`);
- that the worker refuses the drop (`TestReplacedDiskThatReturnsKeepsItsUnreadRecord`);
- `UnavailableCause` (`TestVolumeWithoutAnyDiskBlocksNoStopAfterADecommissionAndAFailover`).

The helper `dropStaleMember` sends only `COMPARE`, and `startPlannerWithUnreadRecords` stalls all scans.

They were restored later, and found no bug:

| Check | Test |
|---|---|
| `IncompleteSlots` | `TestRepairNamesTheFalselyCompleteMembers`, for referenced and quarantined chunks. A repair no longer disputes an uncommitted chunk, because the scan waits for its commit |
| An uncommitted torn shard | The two tests again, and `TestScanDoesNotReportATruncatedCopyThatIsNeverCommitted` |
| A falsely complete member | `TestFalselyCompleteMemberDoesNotOutvoteAnUnreadRecord` |
| The refused drop | The same test again, with `COMPARE` and `KEEP` |
| `UnavailableCause` | It is empty by design while the disk of a decommissioned node may exist. The tests require that, and a `BlockingCause` that names the volume and the node |
| The stalled scans | They run, with a scanner that agrees with the mocked repairs |

## The number became a set

`TestAcceptanceCoversNoOtherChunksOfTheSameCount` showed the remaining gap: after one deletion and one new loss between two scans, the node was released without the flag.

| Option | Verdict |
|---|---|
| A digest of the lost chunks alone | Exact, but each expiration of a lost version ends the acceptance |
| The hash of every lost chunk | Exact for subsets too, but a lost node can mean billions of chunks in the controller's memory |
| The digest, and the up to 1,000 chunks that a scan names anyway | Chosen. A later loss is covered if it has the same digest, or if all its chunks were named. Any other loss ends the acceptance |

So a small loss stays accepted while its versions expire, and a large one needs the command again. The volumes have left the disk's records by then, so that concerns only a disk that cannot be listed.
