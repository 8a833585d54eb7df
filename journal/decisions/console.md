# A console for failures

## Problem

A trial of the console found that it was right only while the cluster was healthy. It had no diagnosis without a controller, showed a dead
node as a leader, called a cluster that denied every request "Healthy" and nothing more, and drew a full green bar while every range lacked a replica.
With 8 MiB parts on slow links, throughput was a row of spikes and "latency" was the client's upload time.

## Throughput and latency

Bytes were counted when a request ended, and its duration included its body. Options:

| Option | Cost | Result |
|---|---|---|
| Smooth the plot in the browser | None | Still wrong for a transfer that outlasts the window, and latency stays wrong |
| Read `TCP_INFO` of every connection for each heartbeat | One system call per connection, twice a second | Rejected: grows with idle connections, and gives no latency |
| A second histogram for every request | One more observation per request | Rejected: small requests would pay for the console |
| Meter only bodies from 256 KiB | Two clock reads and one observation per such body, and one atomic addition per 128 KiB | Chosen |

A smaller request takes a few more comparisons and nothing else. These costs were counted from the code, not measured. The duration
histogram now excludes the metered transfer. A wait for memory in the middle of a body therefore counts as transfer time, which is why
that has its own plot.

Rates divide by the interval between a gateway's own reports. The interval between polls differs from it by up to a heartbeat, which is
25% at 2 s. Counters are keyed by boot, so a restart cannot produce a negative difference.

## History

A history on the nodes would show what happened before the page was opened. On every node it makes each one poll the controller for all
nodes' counters; on the controller alone it is lost in the failover that an operator wants to look at. Prometheus already does this job,
so the browser keeps 30 minutes in `localStorage`, and an interval without counters is a gap.

## Bytes at risk

Visiting every volume for each status would hold the planner's lock for millions of volumes every 2 s. The planner instead keeps a count
of volumes by spare members, and a sum of bytes, and updates both when it evaluates a volume. The size of an open volume is measured
rarely, so the mean member size of its disk stands in, and the page says "about".

A wrong guess: the first test stopped two of four nodes and expected a tolerance of 0. It got 1, because a volume that is one failure
from loss is rebuilt at once. The test now has no spare node.

## Rendering

Replacing the tables every 2 s lost the selection and the focus. A framework would be a dependency; a 20-line function that changes only
the nodes that differ is enough. Search fields are static markup, outside of what is updated.

The first screenshots of a lost quorum grayed out the last figures. "Survives 2 storage node failures" and a dead leader then stood
directly below a diagnosis that said otherwise, so those parts are now hidden until a controller answers.

## The size of a metadata node

It stayed at 3 KiB under load, because Pebble's `DiskSpaceUsage` counts the current WAL with its size at opening. The logical size of the WAL
now counts where it is larger.
