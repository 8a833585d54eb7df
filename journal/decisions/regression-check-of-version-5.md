# Regression check of cluster version 5

The release of disks, the witnesses, the dates and the upgrade were rebuilt at once. This check, by a model that wrote none of them, reran the black-box reproductions of
earlier bugs, checked request histories under faults, and interrupted the migration. It changed no product code.

The clusters kept their data on tmpfs, because the disk was saturated. So nothing here tests a sync.

## Histories

A linearizability search checked the record of mixed requests under kills, pauses, partitions and restored disks, on d2061fed and on affdf0c8.

| Replicas | Operations | Faults and heals | Violations | Undecided keys |
|---|---|---|---|---|
| 3 | 92,305 and 90,557 | 45 and 53 | 0 | 0 |
| 5, with erasure coding | 54,982 and 61,796 | 40 and 44 | 0 | 0 |

## Reproductions of earlier bugs

Three kinds did not pass unchanged.

| Kind | Cause | How its promise was checked |
|---|---|---|
| Ten upgrades from cluster version 1 or 2 | They expect a rolling upgrade, or a healthy cluster before the migration. See [one-predecessor](one-predecessor.md) | Seven hold when they start from version 4. Three hold when they run `upgrade finalize` first |
| An object that is written in a repeated period expects 304 for its own date | A `Date` header of the first period can name that second, so the date is [shared](../../docs/internals/dates.md#date-conditions) | `TestRepeatedPeriodFailsDateConditions` requires 200 and 412 |
| A damaged deletion record | The case assumes that a moved member's file is gone 10 s after a rolling restart. The file now stays until a reference scan, at least 5 s after the move, and the case can pick it | With a wait for exactly three member files, it holds 3 of 3 times |

Without that wait, the last case held twice and lost its file twice. A fifth run was stopped after 280 s, without its output and so without a diagnosis.

One more upgrade case, of a replica with a gap from version 1, passed without meaning: it looks for 404, and got 503 throughout. It also holds with `upgrade finalize`.

Four others failed in `init` while another test stalled the machine's disk, and held in a second run.

## Migration

Released binaries of versions 1 to 4 wrote 100 locked versions of up to 1.5 MB, a legal hold, a delete marker, an open upload and a grant. All nodes were then killed
three times within 1.5 s of their start on the new release, again within 0.3 s of the migration's commit, and within 0.3 s of the finalization's. Each version ran once.
The listing, every byte, the locks, the request tokens, the grant and the upload survived, also with a storage node stopped afterwards.

`upgrade finalize` named a failed disk and refused. With `--skip-failed-disks` it succeeded, repair restored the redundancy, and the disk could return. The disk had failed
during the full stop of version 3, or before that of version 4.

**Wrong guess:** that an empty or a missing directory is a failed disk. The node takes either for a replacement if it is on the same file system, so the finalization does not wait.
A regular file at the directory's path gave a failed disk.

## Tests that the version gate removed

Each either needed a node that serves below version 4, or has a successor. The resend of only the refused chunks went with the unbatched writes;
`TestFullQueueCausesAResendOfOnlyTheRefusedShard` covers the remaining path. `TestOldDataIsServedOnlyAfterItsMigration` replaces the tests of grants before the finalization,
because no bucket can be created then. The retries of tokens from version 3 keep their tests.

## A relative state directory

A case that injects `EMFILE` at startup left a directory named `~` in the working directory, with a mount record. `kong.ExpandPath` returns its argument if the lookup of the
user fails, so the default `state-dir` is then relative. The previous release has the same line, but a storage node now keeps its witness state there too.
It is not fixed: dropping that candidate would hide the records that such nodes already have. An explicit `state-dir` avoids it.

## Not tried

A power loss that drops unsynced writes during the migration, a kill between two revocations of ambiguous grants, and a history check across the rolling upgrade.
