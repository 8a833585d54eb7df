# Two leader crashes marked an intact metadata disk as diverged

- **Found by** an independent tester.
- **Symptom.** `status` reported `disks_diverged`, and advised to erase the disk. The node voted in no range, so one more failure stopped the cluster.
- **Cause.** This is figure 8 of the Raft paper. The witnessed floor is the last write, and a later term can have committed that. A log with an uncommitted entry of a term in between
  is ahead of the floor and lacks it, which was taken for another history.
- **Fix.** Such a log has diverged only if its committed part contradicts the floor, or if it is not behind the mark's last applied entry, which was committed in its own term.
  Otherwise it counts as empty, in its own campaigns and its reports, until a leader has replaced the tail.
- **Rejected.** Only dropping the verdict. Beside two restored disks that log would win an election, and so outdate the newest disks.
- **Cost.** None.
- **Test.** `TestDiskWithASupersededTailVotes` and `TestSupersededTailWinsNoElectionAmongRestoredDisks`. Each schedule of `TestModelCheck` tries the history,
  and every simulation fails if a replica counts as diverged without a rollback.
