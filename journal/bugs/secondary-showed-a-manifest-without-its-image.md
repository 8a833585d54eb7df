# A complete secondary showed a manifest without its image

**Found by** an independent tester (failback), and by a review of the manual (recovery).

**After a failback.** A promotion adds the diverged versions to the feed in key order, while the collector goes on cutting. If there were any, the follower now releases no cut that was opened before it saw the finished promotion.
It asks for that round itself, so this works with a peer of the previous release. Its first release can be larger.

**After `recover` at the primary.** Each range loses its own last seconds, so a manifest can outlive its image, and the scan for the gap copied that state over the last consistent one.
A scan now fails at a range that still holds its deletions. So the link is `blocked` until the operator has repeated the backups and run `range resume-deletions`, and the secondary can still be promoted in a consistent state.

That is all that a store can do. The image exists nowhere, and any later manifest may name it, so the alternative is never to copy again. A manifest that the operator leaves in place reaches the secondary after the acceptance.

**Rejected.** Marking the secondary incomplete keeps new backups flowing, but destroys the only consistent state at the time when it is most needed.

**Cost.** New writes have no second copy between a recovery and its last step.

**Tests.** `TestFollowerOfAPromotionReleasesNoCutFromDuringTheAdoption` and `TestSecondaryKeepsItsCutUntilTheLossOfARecoveryIsAccepted`.
