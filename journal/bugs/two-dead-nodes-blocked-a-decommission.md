# The decommission of a dead node waited for the repair delay of another

Two of a volume's three nodes lost power, and the operator decommissioned one after the other. In 4 of 8 runs the first command did not return.

A volume without a spare member is repaired at once, but only until it has one again. If that repair replaced the first node's member, the second stayed in the record for the 30 minutes of
`repair-delay`. The first node is released only once a scan has verified all current members, and an offline one cannot be.

| Option | Verdict |
|---|---|
| Tell the operator to decommission both with `--no-wait` | The obvious commands would still hang for half an hour. |
| Release a disk when the online members are complete | Weakens the rule that protects last copies. |
| Any waiting drain or decommission ends the repair delay | A rolling restart during the days of a live node's decommission would start rebuilds at every step. |
| **Only a former member on a dead node that is leaving does** | Chosen. It affects the volumes that the two nodes share. |

`TestDecommissionOfADeadNodeAwaitsNoRepairDelayOfAnother` fails without the rule.

With the rule, 2 of 35 runs still waited. The one whose logs were kept had another cause: the two nodes failed within a second of the arrival of three new ones, when the witness set had grown only to four.
Half of it was then absent, which is the documented limit for a change of the set.
