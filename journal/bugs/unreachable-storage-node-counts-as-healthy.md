# A storage node that accepts no connections counts as healthy

**Found by** an independent check of the operator's tools. With two members of a volume behind a firewall, `status` showed no check and `safe-to-stop` passed for the third. After its stop, 10 of 60 GETs got 503.

**Cause.** `observeNode` uses only heartbeats, and `findAbstainingPeers` discards failed calls once half of the storage nodes grant.

**Open.** No fix was attempted. Refusing on any failed call would flap under CPU starvation, because its timeout is 2 s, and would not correct `status`.
`TestKnownIssueStorageNodeThatAnswersNoCallCountsAsHealthy` shows the wrong status; its cluster has no volumes.

**Closed later** by the rule in [storage-nodes-must-answer-calls.md](storage-nodes-must-answer-calls.md), whose tests replace those named here.
