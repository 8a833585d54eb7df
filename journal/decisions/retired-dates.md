# One ledger of retired dates

## Problem

Seven known issues gave 304 for changed content, or 412 for a day, after a `recover`, a step back or an upgrade. Each earlier fix had estimated the dates that were issued:
from the end of a recorded period, from the time of the reconciliation, from a key's lead, or from a range's highest deleted date. The entries
[recovery-forgets-a-future-date](../bugs/recovery-forgets-a-future-date.md), [recovery-forgets-dates-after-a-stalled-archive](../bugs/recovery-forgets-dates-after-a-stalled-archive.md) and
[second-recovery-forgets-lost-dates](../bugs/second-recovery-forgets-lost-dates.md) show why no estimate works: the lost history can contain a `clock confirm`, and so any date.

## Rule

A date that may have been issued twice counts as modified.

- The storage nodes sync the issued dates before they grant the tier lease. A recovery takes them from there.
- A list of retired intervals says which dates are in doubt. Each has one uptime: versions from then on also lose their *own* date if it is in the interval.
  The time sample has one list, for stops and steps. A rebuilt range has another, of the same type.
- `clustertime.MayHaveIssued` reads a list, and `evaluateDateCondition` is its only caller in the product.
- A rewrite keeps a future date, so every date comes from a clock, and is in the ledger.
- A version from below cluster version 4 is shared, whatever its record says.

## Options

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Avoid the reservation | Never answer 304, or distrust all dates of a rebuilt range | `If-Unmodified-Since` has the same doubt, and downloads resume with an object's own date, most of all after a disaster | Reserve |
| Where a recovery retires | In the sample, for the whole cluster | The last moment of an idle range can be months old, which would share every own date since, in all ranges | In the rebuilt range |
| Which dates it retires | Those after the archived time | A lost completion is dated at its upload's creation, at any earlier time | All issued dates |
| Which survivors are shared | Those after the printed time | It is early by the unverified offset, and not in the range state | Those of the last 2 s of the range's own uptime |
| Where "shared" is decided | In apply, as a flag | It would need the ledger in every command, and would miss stored versions | In the query, by uptime |
| A step back and older versions | Share every own date in the interval | A cluster that ran a week with a wrong year would lose the own dates of that whole week | Only later versions |
| The margin after an immediate restart | Share own dates, or delay the first sample | A restart of all processes took 2 s. New objects would get 412 for good, or every restart would wait 5 s | Retire only other dates. Ranges keep recent dates exactly |
| A slow PUT among over 16 deletions | Keep its date, as shared | See below | A trace of 13 hours for each deleted date of the last 12 |

**The slow PUT.** The plan was to keep the date of its start and mark it as shared. On paper that breaks the recovery rule: the PUT can then repeat the date of a deleted
version, and if the recovery loses both the deletion and the PUT, the survivor's date has named two contents. Sharing all survivors of the last commit floor would cover that, at
the price of a night's objects. An exact trace needs no shared date, and keeps `LastModified` from decreasing. An earlier entry rejected traces for their space. But such a deletion
already writes a fence and a garbage record, and the trace lives about as long as the fence. Its cost in throughput was not measured.

**The reservation** rides on the tier lease, because a recovery already fences a member of every serving quorum. The last old quorum and the first new one can meet those
members in different nodes, so `recover` copies the union to all that it has fenced. The new controller then needs only an ordinary quorum. A reservation reaches 30 to 45 s ahead, and
changes every 15 s. A longer step would sync less often, but objects that are written within it after a recovery lose their own date. The price: a grant used to touch no disk, and now
a witness that cannot write stops counting. A slow sync has the 22 s that remain of a lease.

A confirmation reserves before it commits, since older leases stay valid. At first that made every later recovery take the reserved step for a lost one, as its uptime is a little lower
than the committed one. This was found by reading; the model reserves and commits in one event.

## The model

`TestChangedContentPassesNoDateCondition` drives the real time rules, state machine and gateway function. A history has 100 events on one key: PUTs, slow PUTs, uploads,
deletions with and without versioning, other keys, trace expiry, replaced buckets, stops, confirmations, stale leaders, commit bounds of up to 1 s, both kinds of recovery,
and upgrades from cluster versions 3 and 4. CI runs 1,000 histories, and `-date-histories` more; one takes about 5 ms. It detects each of 11 seeded omissions.

The first 1,500 histories passed at once, which proved little. Longer runs and new events found these:

| Found at | Fault | Fix |
|---|---|---|
| Writing the model | A promotion below cluster version 4 left no time, so the deleted version's date passed | Such a version has changed until the ledger began |
| Seed 4303 | A step back of under a second shared no own date, and a new bucket has no traces of the former | Every step back shares |
| Seed 3488 | A bucket was replaced within the margin after a restart | DeleteBucket waits for the end of that margin |
| Seed 10041 | The margin of 5 s omitted the age of the stored sample | 2 s more |
| Seed 23351 | Below cluster version 5, a range has no trace of a date within that margin | There the margin shares own dates |

Wrong guess: that `PeriodMargin` bounded the dates of a period. A leader that was cut from the controller kept its old time without a limit. See [measured-times](measured-times.md).
One omission was undetected in 5,000 histories, because nearly all of them finalized within their first events. They now stay at the old version for 40.

An independent check on processes found what the model could not: if a gateway carried the time through a recovery, no period ended, and retiring from the start of the period shared
every own date. The model had always stopped all nodes, and it checks only that no answer is wrong. It now has both kinds of recovery, and `TestObjectKeepsItsOwnDate` checks the cost.

## What remains

- Dates that an earlier release issued are known only from its periods. It advanced future dates beyond them, and reserved nothing. No migration can restore that.
- Queries still use `ReconciledWallUs` for a range that was recovered at cluster version 4, and still fill two fields for gateways of that release. Dropping either would give a wrong 304.
- A stop retires only 7 s beyond the stored sample, or 37 s with clocks behind. The `Date` header of a success therefore stops there; see [independent-check-of-dates-and-keys](independent-check-of-dates-and-keys.md).

## Lines

Deleted: `FindRetraction`, `WasIssuedBefore`, `mayRepeatForgottenDate` and `mayBeModifiedSince` (88 lines). `shareLegacyDate` and the added second remain only for logged commands, in `legacy_date.go`.
Added: 267 lines of intervals and ledger, 54 of the condition, and about 100 in `objectstate`, of which 35 refuse the marker of a moved null version. So the code grew. It gained one type and one decision in place of five.
