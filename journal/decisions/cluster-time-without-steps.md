# Cluster time that does not step

## Problem

The cluster time was the median of the voters' clocks, and a lock's duration counted from the lesser of that time and the request's signed date.
The signed date was meant as a second source, but SDKs sign again with the server's `Date`. With 3 of 7 metadata clocks ahead, a new 7-year lock
ended after 12 s. The same step made locked uploads fail with `400`, and froze `LastModified`.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Time without a controller | Counting it as uptime: every deadline would depend on the clock of any one node | Nodes report the time that they carried. It advances only the wall time. |
| Which carried time | The highest: one fast clock moves the time | The lower median. A later, higher one counts only as far as the voters' wall clocks agree. |
| Sign of the offset | Forward moves only: a clock that wanders or is corrected would accumulate | Signed, so that the verified time is untouched by any wall clock |
| Slewing toward a large step | 43 s a day lengthens locks after three weeks, and never arrives | None beyond 15 minutes |
| Clocks corrected after a wrong restart | Stepping back by itself: the same rule follows a wrong step after a real outage | `clock confirm`, or the next stop |
| System suspend | Ignoring it: a laptop's cluster would refuse signatures after each night | `CLOCK_BOOTTIME` only detects it, because its value comes from the RTC. It counts as a stop. |
| `LastModified` in the future | Resetting it: tools that order versions by time would restore an older one | It advances by one second per write, and at most once per second |
| A future date in `If-Modified-Since` | Ignoring all such dates: it changes the answers of healthy clusters | Only dates that the cluster has retracted count as modified |

Expiry also subtracts the offset from the wall time. That protects the locks of format 1 whose uptime end is too early, which nothing can identify.

## What went wrong

- A heartbeat is retried with identical bytes during an election, so its clock readings can be 2 s old. That was harmless while every sample was a
  new median, but slewing needs an hour for 2 s. A new controller now asks each node for a second heartbeat before its first sample.
- At first, a heartbeat that did not name the current controller was ignored after that sample too. Its response then overwrote the only correct
  time, that of a gateway which had been cut off while the metadata nodes were frozen. `TestTimeCatchesUpAfterAFrozenNodeHasCarriedIt` found it.

## Cost

An offset under 15 minutes adds no byte to a command. A 5-second lock in `TestLocks`, whose date is rounded up by up to 1 s, expires after 7.0 to 7.9 s.
A restart of all nodes with one missing waits 2 s for it, or 6 s after a gap of over a minute.

## Cluster version 3: no tolerance, and dates that were issued twice

Three of the decisions above gave wrong answers.

| Fault | Rejected | Chosen |
|---|---|---|
| After a restart with clocks 14 minutes ahead, a lock signed with Signature Version 2 was 834 s short | A fixed margin: it lengthens every lock of a healthy cluster | Every positive offset lengthens new locks. The field existed, so this needs no new cluster version. It costs a few bytes per command. |
| After an upgrade from format 1 with clocks ahead, a 7-year lock ended in 63 s | Trusting the stored sample, which followed the clocks | Verified time starts at the earliest creation date of a key or bucket |
| The second release had already taken over such a time, and left no trace of a migration or a confirmation | A new sample field as the mark of the check: it could not be written before `upgrade finalize` | Once, verified time is limited to that date plus the uptime. The mark is a jump of the epoch by 2^32, which the second release preserves. The bound is too high by at most the uptime before that creation. |
| 304 for a key that was deleted and written again after a step back of 600 s | Counting every date up to the retracted one as modified: after a step of 10 years, `If-Unmodified-Since` would fail for 10 years | The sample lists the periods of issued dates. A date counts as modified if its period ended before the version's commit. |

Wrong guess: that a retracted date matters only while it is in the future. A client keeps it, and the key keeps its earlier `LastModified`.

The periods alone were not enough. Writes push a future `LastModified` beyond the last period, and a deletion then forgot it. The head now keeps
that date until the next write. A write in the very second of such a date also had the same HTTP date; it now adds a second.
Stamping all versions beyond the issued dates was rejected, because a deletion between two such writes repeats the date.

A date inside a period that the cluster passes twice is ambiguous, so versions committed in the second pass get 200 and 412 for it.
A step back below cluster version 3 has no period. There, `If-Modified-Since` gives 304 only for the version's own date or one beyond the retracted
one, and `If-Unmodified-Since` fails for a retracted date while it is in the future.
