# Settings that were misread

## Problem

Four reports had one form: the program accepted a value, and did something else than the operator meant.

| Input | Effect |
|---|---|
| `domain = "*.s3.example.com"` | No host matched, so a virtual-hosted PUT of `hosts/17` went to the bucket `hosts` |
| `key grant --prefix "$UNSET"` | The key could read the whole bucket |
| `scrub-interval = "1M"`; `1 2h` | One minute; twelve hours |
| `data-dir = ["/a", "/b"]` on a metadata node | A store in the new directory `/a,/b` |

Reading every flag with the question "what else could a person mean" found seven more: `key revoke --actions ""` removed the whole grant,
`bucket rollback --prefix ""` rolled back the whole bucket, `--storage-nodes 010` was octal, `--address-map a=b,c=d` became one entry
(the library separates with `;`), `failure-domain = 1.10` became the rack `1.1`, `--region a,b` was stored, and `10Mb/s` meant megabytes.

## Options

| Option | Why not |
|---|---|
| A check in each command | It is how these arose: 90 flags, and each new one starts unchecked |
| Refuse an empty value only for `--prefix` | `--actions`, `--bucket` of `range list` and `--range` have the same fault |
| Treat an empty variable as unset, as many programs do | `RANGESTORE_PREFIX="$UNSET"` would still grant the bucket |
| Expand `{1...4}`, `*` and `$HOME` | A glob that matches three of four mounted disks would start a node without the fourth |
| Refuse those characters in every path | A node that already runs in such a directory would not start, and it holds data |
| Read `M` as 30 days | `1H30M` was accepted as 90 minutes, so either reading is wrong for someone |
| Refuse a wildcard domain | It has only one meaning, so normalizing is safe and kinder |

## Decision

The rules sit in the flag library's mappers, by type, so a new flag has them without asking. `TestEmptyValuesAreRefused` walks the whole
command model, and fails for any flag or argument that takes an empty value. A path with shell syntax is literal only if that part of it exists.
Ordinary paths are still never read while parsing, because one may be on a hung disk.

A wrong guess: that no flag uses the empty value. `--tmpfs-dir=` turns the mark off, and a test depends on it. It has its own mapper.

The cost: a script that passes `--prefix ""` to mean the whole bucket must omit the flag.
