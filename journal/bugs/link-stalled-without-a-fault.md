# A link applied nothing, and reported `following`

**Found by** an independent tester (1 to 3), and by a review of the code (4).

| | Trigger | Cause | Fix |
|---|---|---|---|
| 1 | A client keeps creating and deleting an empty lock file | Its part record went at once, so it counted as reclaimed, and each such version demanded a cut after the present | A cut after the version's removal in the feed suffices. From cluster version 6, a linked bucket also keeps that record until it is reclaimed |
| 2 | A lost primary is rebuilt and promoted | The demanded round was stored, and compared with the lower rounds of the new feed | A complete bucket needs no stored round. An incomplete one takes it only as a sign to ask its source for a new cut |
| 3 | A range of the primary returns, and nothing more is written | The feed ended without a cut, and only a nonempty outbox requested rounds | A reader that waits at such an end requests one |
| 4 | A scan finds 10,000 absent versions with keys of 1 KiB | The difference was bounded by count, and exceeded the size of a command | It is bounded by size too |

The first fix of 1 alone would not help if the lives of the lock files overlap, because every cut then has one. The second alone would not help a link whose lag exceeds `reclaim-delay`.
The limit of the inbox and the state `scanning` compared rounds of two feeds too.

**Rejected.** Making an empty version from its change alone: with SSE-C, its digests depend on a write ID that the change lacks.

**Cost.** One garbage record for each removed empty version of a linked bucket. The puller tracks up to 65,536 omitted versions.

**Tests.** `TestReclaimedVersionDelaysTheReleaseOnlyUntilItsRemoval`, `TestRemovedEmptyVersionKeepsItsPartForTheSecondary`, `TestOmissionInAFormerFeedDoesNotDelayTheNextFeed`,
`TestWaitingReaderRequestsARoundOnlyIfTheFeedEndsWithoutACut` and `TestDifferenceOfLongKeysFitsIntoCommands`. `TestSecondaryIsAlwaysAtACut` checks the new rule for releases on real state machines.
