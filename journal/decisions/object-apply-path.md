# Reads in the apply path of object commands

## Problem

Three replicas apply every command, and 95% of the commands are CommitPart. The order of checks asks for five lookups
per part: upload, existing part, fence, token and bucket. A profile of PutObject showed that a Pebble lookup that finds
nothing costs more than a write, about 5 µs, mostly in cache misses of the memtable skiplist. Lookups were 61% of apply
and commit together.

## Choices

| Lookup | How it is avoided | Why that is correct |
|---|---|---|
| CommitPart: upload, part, fence | A cached entry per open upload, with a bit per part number | A write ID belongs to one part number, and an open upload never loses a number. An unused number therefore proves a new write ID. |
| CommitPart: bucket | Not read | A bucket with an open upload cannot be frozen or deleted. |
| PutObject: part, fence | Two generations of recent write IDs, and the newest start time in the range state | A write ID holds its start time, so one that is newer than all forgotten IDs and in neither generation is new. |
| PutObject with a gateway's token | No token record | The part record holds the version's sequence, and a fence holds the outcome. |
| Head of a deleted key | One flag in the range state | No such record has been written in the range. |
| Null version | Its sequence is in the head record | A key with a million versions needs no scan. |

The property test runs every command on a second store whose Machines are recreated before each command, and requires
identical outcomes. A cache is dropped after 30 to 60 idle seconds; an idle Machine takes 208 bytes.

## Numbers

`go test ./internal/objectstate -run '^$' -bench .`, single runs on a shared 32-core machine with a load average near
100, so they are upper bounds. Commands include the Pebble commit, in batches of 64.

| Operation | Time |
|---|---|
| CommitPart (one write, no read) | 4.3 µs |
| PutObject without and with a client token | 26 µs, 36 µs |
| CreateUpload | 17 µs |
| Complete of 1, 50 and 10,000 CRC64NVME parts | 45 µs, 95 µs, 4.4 ms |
| Query for the last bytes of 10,000 parts | 22 µs |
| Page of 1,000 keys, versions, common prefixes | 0.8, 0.7, 2.7 ms |

The recent write IDs and the head flag together took PutObject from 70 to 43 µs, and with a token from 64 to 49 µs
(both builds at once, load average 260). They were not timed separately.

## Rejected without building

- The same set of recent IDs for the gateway's tokens. Their start time is outside the ID, so a sender that restamped a
  token would make the result depend on the cache, and replicas would diverge.
- Fences in the garbage column. A fence lives for 12 hours and pending garbage for 15 minutes, so the reclaimer would
  step over about 50 finished records per pending one. Fences are in the token column and expire with tokens. The parts
  of a closed upload need no fences, because an upload ID is never reused.
- Deleting part records on abort or delete. It makes apply time proportional to the part count, and GETs in progress
  still need them. They go with the garbage record.

## Wrong guess

With Pebble's default table options a version took 216 to 222 bytes, over the budget of 200. The options of a metadata
node (16 KiB blocks and stronger compression in the lowest level) give 192 to 197. If more margin is needed, the part record of a
PutObject repeats the write ID, MD5 and checksum of its version.

Later changes to this path are in [part-log.md](part-log.md).
