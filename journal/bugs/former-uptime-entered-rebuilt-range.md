# The uptime of a replaced tier entered the rebuilt ranges

**Found by** an independent check of the operator's tools.

**Symptom.** `recover --skip-absent-nodes` ran while the skipped nodes served behind a partition. After it had ended, ranges dated new writes in the past, or refused
all of them with a short `commit-floor`, while `status` was healthy.

**Cause.** The recovered uptime continues from the archive, and the former controller's had run on. A reconnected gateway sent a command with that controller's sample,
and a range adopts any higher uptime.

**Fix.** After a recovery, a leader refuses with `503` a command whose sample is more than a second above its own upper bound of the uptime.
Raising the cluster's uptime to the range's was rejected, because the jump would shorten the locks and tokens that began in between.

**Test.** `TestSampleOfAReplacedTierStaysOutOfTheLog`.

**Cost.** The leaders of a recovered cluster decode the time of each command. The replaced tier itself kept serving behind its partition, which was
[a separate bug](replaced-tier-kept-serving.md), since fixed.
