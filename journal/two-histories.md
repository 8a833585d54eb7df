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

**What remains.** If B's disks are lost too, within the seconds before a majority has witnessed its era, a range can return to the image. That is
reported as a defect, and lies inside the promised lag. If the clock is also behind, nothing that exists tells B from A.

**Tests replaced.** Three plan tests had a single witness that held A, and expected B, which that witness would never have let serve. The model covers
them with 3 to 7 witnesses. "A diverged history is newer than the common prefix" now expects the prefix, with the same defect.
