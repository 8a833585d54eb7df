# Which of two histories a recovery keeps

**Problem.** Most disks of both tiers are restored from images and serve again (history B). Then a storage node returns that has witnessed the
abandoned history A. `recover --accept-loss` merged the marks of all witnesses into the highest one, so each object range kept the history with
more commands. Volume ranges chose by archive time. `TestRemediesForALateWitness` began to fail when reference scans made A longer.

**B is the only consistent choice.** The ranges that A never wrote to are not suspended and keep serving B, and most storage disks have only B's bytes.

| Option | Why not |
|---|---|
| The later archive time | A history that has served for a second has no time yet, and the clocks after a restore are the least reliable ones |
| The volume ranges' rule for all ranges | It prefers one foreign disk to the witnessed log |
| Refuse until the operator names a history | Era IDs are random for each range, so a history of the cluster has no name. The operator already chooses by the disks that run |
| Sync each era at the witnesses before it serves | It would close the last window below, but adds a round trip to every restart and does not help existing clusters |
| **Witness majority, then disks, then the archive** | Chosen. It is `historyRule`, and replaces both former rules |

**A wrong guess: a rule for each range is enough.** A range that was idle in B has no command that contradicts A, so it looks like a prefix of A and
was rolled forward. Its versions then refer to volumes that B has reissued. An era without a command must count as a history. It cannot always
count, because starting old disks for a moment would then cost the newer writes. So the planner plans again in that mode once any range has two
histories, and later rounds learn it from the loss that the rebuilt ranges store.

The same holds for disks: a store with one replica that a majority contradicts is dropped in all its ranges.

**A second wrong guess,** found by `TestAllRangesKeepTheHistoryThatServedLast` at seed 30: ranking an archived state down because the witnesses are in another era.
Witnesses that lag are in the era of the image, which A may have continued. Only a state that equals the mark of a majority is now ranked up.

**What remained.** If B's disks were lost too, within the seconds before a majority had witnessed its era, the archive time decided, and a clock that was behind chose A.
I wrote that nothing tells B from A then. That is true, but the choice is not only between those two; see below.

**Tests replaced.** Three plan tests had a single witness that held A, and expected B, which that witness would never have let serve. The model covers
them with 3 to 7 witnesses. "A diverged history is newer than the common prefix" now expects the prefix, with the same defect.

## The archive counts only as far as it is witnessed

A second reading found that the model had excused three cases. It set the clock right whenever B had left no disk and no marks. It always gave the archive a state of B, although a range
that is idle or has not resumed may have none. And it had no state before the fork, because the cover listed only states that nothing continues. So A could win with a right clock too:
it was the only continuation of the image. Where B had no marks and its clock was behind, the plan did not even have a defect. The extended model fails on the former rule within 10 seeds.

| Option | Verdict |
|---|---|
| Sync each era at a majority before it serves | Does not cover a range that B never resumed. Every restart would also depend on the file of marks, which may be full or hang |
| Derive era IDs from the registered boots | A witness keeps only the last boot, so a restart of B erases the evidence |
| Compare archive times with the reserved dates | B reserves ahead, and so can cover the time of A |
| Keep only what a majority has witnessed | With one witness of B absent and one of A present, that is the image: hours of B would be lost |
| **Keep what a witness of the kept history has seen** | Chosen. A witness that a majority contradicts in one range vouches for none. If a fork exists and no witness is contradicted, a majority must not lack the state, which an absent witness does not |

The cover now lists its earlier states too, and the planner adds the last one that passes for each range. The cost: after two histories, writes of B that are archived but on no witness
are lost and reported. That is a lag of about a second, or up to 12.3 s if a majority is needed. The time still decides if the evidence is on absent or erased witnesses.
`TestRecoverFromTheArchiveKeepsTheLaterHistory` runs the idle range on processes. On the former rule it failed 3 of 3 runs: the object of A was back, twice without its volume.
It passes there too if B first archives its era.
