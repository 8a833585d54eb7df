# Three storage nodes are degraded for 15 s after a restart

**Found by** `TestUpgradeInAnotherOrderWithARollback`, which was then given a fourth node. A review of changed tests asked for the cause.

**Symptom.** After each restart of one of 3 storage nodes under load, 2 volumes were degraded for 16 to 18 s.

**Cause.** While the node is away, gateways and the archive each get a volume with 2 copies. It stays open for 12 s (`avoidanceTimeout`) after the last request that avoided a node, because an idle
gateway asks only every 10 s. It is sealed 3 s later (`retirementDelay`), and only then gets its third copy. The logs show those two rebuilds 16 s after the stop. With 4 nodes no such volume is needed.

**No fix.** The status is true: those chunks have 2 copies. Sealing sooner would take the only writable volume from a gateway that still cannot reach the node.

**Test.** The scenario has 3 storage nodes again, with its former limits.
