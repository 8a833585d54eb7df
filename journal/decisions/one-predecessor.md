# A release rolls only from its predecessor

## Problem

The release of cluster version 4 could serve at versions 2, 3 and 4, beside two older binaries. It compared the cluster version 102 times in 69 files, 91 of them outside the
state machines. Its changelog listed 14 faults "until `upgrade finalize`", and three known issues existed only there. Version 5 would have added a fourth configuration to every feature.

No test ran an older binary. The upgrade test built today's source with `Latest + 1`, so both sides always had the same messages.

## Rule

This release serves from version 4. Older data opens after a full stop, and is served after `upgrade finalize`. Logs and archives keep their old apply rules.

## Where the gate is

| Option | Result |
|---|---|
| Each gateway answers 503 below version 4 | Rejected. Repair, the archive, lifecycle rules and the time sampler would still run at versions 2 and 3, and keep their branches. Older gateways would still serve |
| A new TLS protocol name, with the old one offered only at version 4 | Rejected. An empty node does not know the cluster version before its first connection, and one that was down has a stale version |
| Migrate by itself at the first start | Rejected. It ends the way back without a command, and cannot tell a forgotten host from a dead one |
| The controller runs a separate `Migration`, and gives no node a configuration | Chosen |

The last option needed no new state on the nodes. Every component already had to work "before the first heartbeat", and could write nothing version-specific then. Below version 4 that
period simply lasts until the migration. The version that a node knows is therefore 0 or at least 4, and the deletions were mechanical. Older gateways stop too, because their lease expires.

The migration ends at version 4, not 5, and ends its term. The step to version 5 then always starts from an ordinary term, with that step's own conditions.
It also lets `recover` migrate an archive without finalizing version 5.

**Wrong guess:** that the migration needs only heartbeats, the status and the finalization. `recover` of a version 3 archive then waited 90 s and failed. Only the system range
remembers its witnesses; the other restarted ranges ask the controller for them, and `recover` migrated only when every range served. The migration now lists the registered witnesses.
A range that resumes after a crash can also need the cluster time, so `recover` migrates as soon as no range is lost.

## Detecting an older release

A node whose disk identity or contacts file predates version 4 asks for the status before it opens its data. It exits if an older controller serves below version 4.

- Waiting for an answer would deadlock a full stop, where no controller exists until the nodes have started. The probe gives up after 3 s.
- **That alone failed** with real binaries: after a full stop every node spent those 3 s, and an `upgrade finalize` right after the start gave up first with "does not serve method 3".
  The node now asks for the status only if a join node refuses a method that this release serves from its first moment.
- Without an answer, two later checks remain. An older controller's first configuration ends the node. A migration refuses while an older node sends heartbeats, and waits one
  liveness timeout first, because such a gateway may be unregistered.

## Ambiguous grants

The previous release refused to finalize until the operator had revoked them. That would now prolong an outage, and `recover` has nobody to ask.

Marking them inactive would keep them visible in `key list`. It needs a new command, which needs version 5, and the cluster serves at version 4 in between. The migration therefore uses
the existing revocation. `status` lists the grants before, and the audit record precedes each revocation, since the command's output can be lost.

## Dead nodes

The previous release let a stopped node count with the build that it ran last, and had no override: a dead node of the older release had to be decommissioned first.
Its last build proves little, since the binary can be replaced while it is down. One rule now serves both steps: every node runs, or the operator says otherwise.
A skipped storage node has no raised disk identity, so an older binary starts on it and runs until its first heartbeat.

## The default version of a command

`EncodeCommand` logged a command without an explicit version at version 2, also at version 4. Each new rule of apply thus needed every proposer to opt in. It now takes the proposer's cluster version.
Two proposers stay at version 2: the first commands of a controller term, and those with which a restarted range resumes. Both precede the migration, and must leave the way back open.

Changing the maintenance fixture from version 2 to 4 showed that its idle-range tests had never seen the usage backfill, which every supported cluster runs.

## Tests

`scripts/build-commit` builds a release from the history in 38 s on a cold cache, without the profile. Three scenarios of the fault suite roll from it under five checked workloads.
An operator test rolls without any retry, and another takes a real version 3 cluster through the refusals and a full stop.

The rollback scenario first had 3 storage nodes, and took 209 s: with exactly 3, a restart left volumes degraded for 5 to over 15 s. It has 4 now.

## Lines

The four commits deleted 802 lines of product code and added 711. About 560 of those are the gate, the overrides and the probe, in files of their own.
The planner, repair, the witnesses and the time code deleted their branches in their own rewrites.

Kept: `rangestore/2` connections without frame flags, through which the probe reaches the release of version 2, and everything that reads stored bytes or finds an older token.
