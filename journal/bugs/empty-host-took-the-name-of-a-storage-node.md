# An empty host took the name of a storage node at another address

**Found by** an independent check of drains and decommissions, on real processes.

**Symptoms.** After an empty host had taken the name of a stopped storage node at another address:

- The waiting decommission of that node exited with 0, although its disk had the last copy of an object.
- A returning former member with the last copy stayed unused, and `status` reported all disks as lost. It did so for an intact disk of the displaced node too.
- An unchecked member kept its volume degraded, and `status` advised the decommission of an address that no node had.

**Cause.** Node states belong to names, and disks to addresses. The takeover unregistered the former address without a removal check, and no command could name it afterward.

**Fix.** `checkNameTakeover` refuses a process without data under the name of a storage node at another address, unless that node is decommissioned. The old node stays registered.
A refused process stays refused while the same controller lists that node, so that it cannot unregister the address before the volume planner has seen the decommission. No logged command changes.

**Cost.** Such a host needs a new name, as the replacement procedure says already. It used to join after a minute.

**Open.** A node with data can still take a name, because a recovery may have lost its registration. That, or a takeover under an earlier release, leaves the state above.
Starting a node at the former address under a new name ends it. There was no time to try a fix, which would keep the displaced address registered under a generated name.

With a new name, the former member still stays unused while the dead node may return, and its node passes `safe-to-stop`. `status` now names the dead node; an empty node at its address restores reads.

**Tests.** `TestEmptyHostCannotTakeTheNameOfAStorageNodeAtAnotherAddress`, `TestNameOfADecommissionedStorageNodeIsFreeForANewProcess`, `TestKnownIssueDisksOfADisplacedNodeCountAsLost`.

**Closed later** by the rule in [permanent-node-ids.md](../decisions/permanent-node-ids.md), whose tests replace those named here.
