# Open: what a filling metadata disk does

A review of this journal listed these limits. None loses a write. They were read again, and no fix was tried.

| Limit | What a fix needs | Expected-failure test |
|---|---|---|
| A compaction whose output does not fit stops the node after each start | Postponing compactions that exceed the free space, without stalling writes for good | `TestKnownIssueCompactionThatDoesNotFitStopsEveryStart` |
| While the storage tier is down, logs are bounded per range only | A bound per store, which makes some ranges give up their archive's continuity | `TestKnownIssueLogsThatAwaitTheArchiveHaveNoBoundPerStore` |
