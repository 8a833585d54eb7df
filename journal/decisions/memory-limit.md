# The memory limit follows the live heap

## Problem

A node set Go's memory limit to its configured caches and buffers plus 768 MiB. The controller's volume records, about 370 bytes each, and the
archive's collector are in neither. Once the live heap exceeds the limit, a collection ends above it and the next begins at once.

`TestControllerWithManyVolumesStaysBelowItsMemoryLimit` writes 2 million records, about 14 months of 160 TB nights, and gives the node a cache
of 1 MiB. With the fixed limit the heap stayed at 931 MB against a limit of 806 MB, and loading took 85 s.

## Options

| Option | Why not |
|---|---|
| No limit | A storage node with 4 GiB of full buffers would grow to twice that. The limit is what keeps it within its sizes plus 1 GiB |
| Derive it from the host's memory | The same on a large host, and wrong when nodes share one |
| A setting for the controller's memory | The operator would learn of it from the outage |
| Add 370 bytes per volume | It repeats the fault for the next structure that grows |
| Raise it to a multiple of the live heap | Buffers would count, although collecting them is nearly free |

## Decision

After each collection the limit is at least the live heap, plus the runtime's overhead, plus space for garbage: 192 MiB, or half of the heap
that has pointers if that is more. The cost of a collection is proportional to that part, so the share of CPU time stays bounded. A node
whose heap is buffers never reaches the rule. The limit moves in steps of 64 MiB, because each change stops the world, and it falls again
when the node stops being the controller.

The half later became [the whole](controller-in-year-seven.md#the-stall-is-a-collection). An independent review found that this changes nothing below 192 MiB of heap with pointers, and adds at most half of that heap above.
The rule was never a cap: the manual's 1 GiB holds while the overhead, the live heap beyond the configured sizes, and the space for garbage fit in it. The fault suite asserts that for small clusters; a gateway or storage node with such a heap was not measured.
The same review read the socket's input buffer of 16 KiB, and found no fault: it grows before it can be full, and keeps its bytes.

In the test the heap was 995 MB against a limit of 1,544 MB, and loading took 34 s. Both are single runs on a busy machine.
This does not make the controller smaller; it only stops its size from costing CPU time.
