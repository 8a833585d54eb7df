# Rereading locks after the promotion

## Problem

A listing shows neither locks nor tags, so the passes of an [import](import.md) miss a retention that the source extends after the copy. They must be read once more, with 3 requests for each version. For 1.2 billion versions that
takes more than a day, and no cutover can. So the bucket accepts writes first, and the reread races with its clients.

## Options

| Option | Verdict |
|---|---|
| Reread before the promotion | Needs no rule, but the writers wait for it |
| Read a version's lock from the source when a client deletes it | Puts the source into the request path, and does nothing for reads or lifecycle |
| Pages through the inbox, as planned | The inbox orders changes and owns copies. A reread has neither, and `applyPage` on a primary would be a way to add versions to it |
| **A command that can only merge** | `MergeRereads` is idempotent, since the source no longer changes. It needs no page number, and any spans run in parallel |

`objectstate/import_reread.go` has the four rules. A merge that changes something enters the feed, and the reread passes it only once it is archived.

## Model

`site/import_reread_test.go` explores one version under any order of merges, repeated and late ones too, the end of the reread, new tags, a retention, the release of a hold, a deletion and a lifecycle rule. It detects 6 seeded omissions.
Every transition without lifecycle is then replayed on the real state machine, and compared after each step. The rules were written first and the model minutes later, so it confirmed them and found nothing.

One omission records a trap that reading `mergeLock` had shown. It takes the later date and the stricter mode. A COMPLIANCE retention that ended years ago at the source, and a GOVERNANCE one that a client has just set here, would so
become a COMPLIANCE lock that nobody asked for and nobody can lift. The reread therefore ignores a retention that has ended while another is active.

## What clients can notice

- A hold that a client releases here returns if the reread reaches the version later and the source has it. Keeping the release would need a second flag, and would trust a client that may not have seen the source's hold. The lock wins.
- A null version in a bucket without object lock can be replaced and deleted throughout. Otherwise every overwrite in an unversioned bucket would fail for a day, to protect a lock that cannot exist. Delete markers can be deleted for the same reason.
