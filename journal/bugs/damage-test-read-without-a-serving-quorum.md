# The damage suite read without a serving quorum

- **Found by** a run of CI on an overloaded machine. One scenario got `503` for two minutes.
- **Cause.** The test kills 2 of 3 storage nodes to read the last copy. It passed only because the tier lease had not expired yet. Here the controller changed before the restarted node had received that lease.
- **Fix.** The test follows the documented remedy, `--destroyed-storage-nodes`, before those reads instead of after them. The faults and assertions are unchanged.
- **Test.** `TestDamageIsRepairedOrHarmless`.
