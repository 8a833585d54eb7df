# A reactivated node kept its replaced members

**Symptom.** A storage node was paused, decommissioned, resumed without a restart, and activated. The cluster then stored 70.9 MB in place of 60.1 MB, until the daily inspection.

**Cause.** The planner forgets the stale members of an offline, decommissioned disk, because an inspection finds them again. Only a new boot started that inspection.

**Options.** Keeping those members would leave them in the queue for ever. An inspection at each return from silence would list every member of a flapping node.
So forgetting a member of a disk that is not online makes its inspection pending, as in a new term.

**Test.** `TestDecommissionedNodeThatReturnsWithoutARestartDropsItsReplacedMembers`.
