# What a disk error proves

Each tier had its own list of harmless error codes, and they differed: `EACCES` was harmless on a metadata node and damage on a storage
node, and `EINVAL` was damage on both. `internal/diskerror` replaces them with four classes.

| Symptom | Cause | Fix |
|---|---|---|
| `EDQUOT` or `EMFILE` at startup quarantined an intact store. | Pebble panics after some failed operations, and every panic in `Open` counted as damage. | The file system records each failure before Pebble sees it. A failed `Open` after one proves nothing. |
| `EACCES` on one table gave 503s and an endless log. | The error was harmless, so nothing ever acted on it, and Pebble retries without a delay. | A refusal stops the store at once, and any other failure after 5 s. |
| `EMFILE` failed a storage disk. | A directory sync first opens the directory, and both failures were treated alike. | Only a sync that has started fails the disk. After a rewrite, the member commits nothing until its name is durable. |
| `EINVAL` from direct I/O was damage. | It was on neither list. | The metadata scrubber rereads through the page cache. A storage disk counts as absent. |

## Options not taken

- Classifying the panic's value: it need not wrap the failure that caused it.
- Stopping the store at the first `EMFILE`: a burst of connections reaches all metadata nodes together.
- Keeping the member directory open: the descriptor would sync the wrong directory after an operator has replaced it.

The first wrapper of the file system was a struct with a function field. Pebble compares file systems in `Ingest`, and panicked.

## Tests in simulated time

Two tests had timed out under the race detector on a loaded machine, on the 5 s silence limit of `rpc` and the 40 ms hedge delay, and
27 packages had left the race detector for that. Their names were not recorded. Every cluster test of `internal/volume`, which depends on
both limits, now runs in `testing/synctest` over `rpctest.MemoryNetwork`. `net.Pipe` does not suit: a writer blocks while it holds the
socket's mutex, and simulated time does not advance while another goroutine waits for a mutex.
