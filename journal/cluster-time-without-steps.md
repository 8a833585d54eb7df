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
