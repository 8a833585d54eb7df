# The engine package, assertions, and the libraries that were not adopted

## The engine

**Problem.** Package `replica` had 79 files, and all of them could reach the fields of the Pebble wrappers. A type-checked list of references showed that the wrappers needed only 13 names from the rest: options, constants and two record helpers.

**Change.** `replica/engine` has 21 files and 2,260 lines. Three callers had used its internals, and got a method each instead of exported fields: the scrubber (`ScrubReader`), the range builder (`OpenTemporary`) and the export of a fenced replica (`ExportTable`). The engine's tests moved with it, and no test was dropped.

**Left.** `replica` still has 67 files, and its two main types about 260 and 145 methods. Repair and restart recovery share the replica's mutex and Raft node, so extracting them is a redesign.

## Shared state

A listing of every access to a field of a struct with a mutex, from a method of another type, found no such access between two packages of `controller`, `gateway` or `admin`. Within packages, three were replaced by methods: the witness set's manager in the lease's renewer, a site agent in its manager, and the gateway in its release waiter.

The allocator, the scheduler and the loader of `volumeplanner` still share one `state` under one mutex. They are parts of one service.

## Assertions

| Invariant | Asserted | Reason |
|---|---|---|
| A replica's term and commit index never decrease, and it votes once per term | In the product | Only one function writes them, from the Raft node that was built from them |
| An append leaves no gap, and replaces no applied entry | In the product | The same |
| A truncation removes only applied entries | No | Written, and removed again: its limit comes from a stored archive cursor, and I could not prove that for every history |
| Apply writes only within its span. The sequence, the commit floor and the format never decrease | In `objectstatetest.Store` | Apply is deterministic, so a failed assertion would stop every replica, and again at each replay |
| The slot sets of `volumestate.Evidence` are consistent | In the product, as before | |

An independent review read every assignment to the log's state and the applied index, and found no legal history that fires an assertion. A restart, a restored disk, `recover`, a split, a snapshot and an upgrade all build the Raft node and the log's state together, in `resetRaftNode`.
A damaged replica only lowers its applied index, and `raiseTerm` goes through Raft.

## Duplicates and dead code

A search for repeated runs of five lines, without imports and generated code, found no copied logic: only interface declarations, flags, and two calls with their error checks. `deadcode` found no unreachable function. A search for fields that are never written or read found one option, and one more method was unused. No skip is unconditional.

## Libraries

Three runs each, with 3 goroutines on 3 cores.

| Ours | Library | Result | Decision |
|---|---|---|---|
| `volume.cache` | `otter` 2.4.0 | A hit takes 80 to 89 ns, and 28 to 29 with the library. A miss with its insertion takes 400 to 410 ns and under 1 allocation, against 830 to 850 ns and 2 | Kept. The condition was that allocations do not rise, and a restore reads each chunk once |
| `bench.Histogram` | `hdrhistogram-go` 1.4.0 | 34 to 35 ns per sample, against 131 to 136 with the mutex that the library needs | Kept. All workers of the load driver share one |
| `crc32c` | `hash/crc32` | [1.5% of a storage node's CPU against 3.9%](ciphertext-outside-tls.md), measured earlier | Kept |
| `replica.pacer` | `x/time/rate` | Not measured. `WaitN` fails above the burst size, and charges before a transfer, whereas the pacer charges the next one | Kept, at 12 lines: the swap would change the timing of snapshots and scrubs |
| Field numbers as constants | Descriptors | Not tried | Kept. The numbers of stored formats cannot change |
