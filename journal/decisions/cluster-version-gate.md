# One gate for commands of a newer cluster version

## The problem

A replica stops at a command that it does not know, which is right, because skipping it would make the replicas differ. So one proposer that forgets to check the cluster version stops
every node of the older release, and [one did](../bugs/change-listing-stopped-the-previous-release.md). Over 50 places compared the version, and none of them was central.

At the same time, delegation, the import and background token inheritance had been written under version 5, which was then released without them.

## Options

None was measured: each runs the same scan of the wire format that the leader already ran.

| Option | Why not, or why |
|---|---|
| A protobuf option, such as `[(since) = 6]`, on each new field | Forgetting the annotation is the same mistake as forgetting the check |
| Check a command against the version that it names | A proposer can name version 5 without knowing that the cluster has it, and several name a constant |
| Embed each release's descriptors | Opaque in a review, and parsed at each start |
| **List the numbers that each release knows** | Chosen. An unlisted field needs the newest version, so doing nothing is safe. The lists have 104 and 171 lines, and builds of those releases wrote them |

The check is in `Store.ProposeWithLabel`, which every command passes. In the RPC service it had missed the maintenance worker, and the controller had a copy of its own.

## Which version does a leader know?

It learns the version from heartbeats. A leader that restarts while the controller is unreachable would know none, and refuse all writes of a finalized cluster, although object ranges
must not depend on the system range. So after a refusal it also asks its range, which records the highest version that an applied command has required. That needs no new state,
and costs nothing once a heartbeat has arrived. The one command that may require more than the cluster has is the one that raises the version.

## What the gate cannot see

Reading the difference to the release found five changes without a new field in a command. Each would have made replicas or sites of the two releases disagree:

- A duplicate or rejected copy of a small version no longer extended the claim on its record.
- A deleted bucket kept its former link, which raised the count of link changes.
- A change of an unlinked bucket's link no longer needed versioning.
- A scan replaced a unique ETag by the source's.
- Every scanned version with a lock had a new field, for the import alone. A secondary of the older release refuses a change with an unknown field, so upgrading a primary would have blocked its links.

The first three have their released effect again, the fourth needs version 6, and the field is sent only to an import.
A tester later found a sixth, inside a `bytes` value: [the further spans of a scan](../bugs/previous-controller-dropped-scan-spans.md).

A first test required each released list to be a subset of today's numbers, and failed: one enum had been renamed since version 4. The list now has the new name, and the test stays, so that a rename cannot turn off a check.
