# A cluster that had grown kept three copies

- **Found by** an independent check of the storage tier: after growth from 4 to 8 nodes the status was healthy, and the loss of 3 disks lost up to 44 of 80 versions.
- **Cause.** Only sealing added slots, and health was measured against a volume's own slot count.
- **Fix.** From cluster version 4, so that a rolling upgrade is not held up: a replicated volume, of objects or of the archive, is degraded while it has fewer slots than a new one. The planner adds a slot and fills it, one volume per disk at a time. `safe-to-stop` uses the same count.
- **A mistake in the first version.** It made the copies as repairs, ahead of re-encoding. An independent check added an eighth node to disks at 85%: all of them filled, and writes stopped for good.
  A copy now waits for its volume's re-encoding, keeps its disk under 85%, and holds up no move or drop. `TestFourthCopiesFillNoDisk` and `TestLargeChunksAreReencodedBeforeTheirVolumeGetsACopy` show it.
- **Cost.** Growth to 8 nodes copies every replicated volume once more. Meanwhile `safe-to-stop` fails.
- **Not changed.** A code that was narrowed during an outage (3+3) has the parity of the full one, and was placed to survive the loss of a domain where the nodes allowed it;
  otherwise it is spread later. It costs space and no redundancy. A changed `erasure-code` applies to new large chunks, as documented.
- **Test.** `TestSealedVolumesGetAFourthCopyWhenTheClusterGrows`.
