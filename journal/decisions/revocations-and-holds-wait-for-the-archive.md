# Revocations and legal holds are acknowledged only once archived

## Problem

`recover` returns a range to its archive, which lags by about a second, and by any time while it cannot be written. The manual told the operator to repeat
what was lost. For a backup that happens by itself the next night. But nobody repeats a revocation or a legal hold: the leaked key works again, and the
held version can be deleted once deletions resume, with no error anywhere.

## Options

| Option | Judgement |
|---|---|
| Print the lost changes | A recovery does not know them; that is what lost means |
| Disable all keys after a recovery | Stops 3,000 agents for one possible revocation, and does nothing for holds |
| Archive first, and apply afterwards | A leaked key would work for as long as the archive stalls |
| **Apply at once, and answer once archived** | Chosen. The archive barrier existed already |
| The same for lock extensions | They come by the million, and the hold on deletions after a recovery protects them until they are repeated |

Only changes that take a right away wait. A lost grant, a lost new key and a lost release of a hold all fail safe, and `key create` must work before the first storage node.
A PUT with a hold does not wait either: a recovery loses it whole, like any write.

## Three ways to acknowledge too early

- **A retry** gets its recorded outcome, and **a repeat** changes nothing. Both therefore wait for everything that the range has applied, not for their own entry.
- **A repeated `key delete`** is rejected with NotFound, which an operator reads as proof of the deletion. That rejection waits too, and needs the tier lease afterwards like a success.
- **A recovery between the commit and the barrier.** The gateway sends two requests, and the second can reach a rebuilt range that has archived a state without the hold.
  Reading the hold again was the first idea, but it cannot tell a loss from a later release, so a retry would get 503 forever. The client compares the rebuild epochs of the two answers
  instead, and repeats the command under its token if they differ. The controller needs no such check, because it commits and waits within one term.

The leader could have delayed its answer to the command instead, but it would have had to examine every command for that, parts included.

The controller answers an unarchived revocation with InternalError. With ServiceUnavailable its client would retry for 30 s, write an audit record each time, and end with the message of whichever replica it asked last.

## Cost

PutObjectLegalHold on a `dev` cluster, on 4 cores of a busy machine, in two alternating runs each. `OFF` is the unchanged path.

| | One at a time | 64 concurrent |
|---|---|---|
| `ON` | 105 and 106 ms | 608 and 605 a second |
| `OFF` | 1.2 and 1.6 ms | 6,454 and 5,483 a second |

The latency is the archive's pause of 100 ms between rounds, which all waiting requests share. A waiting hold occupies no admission slot.
Nothing here changes a command or a format, so it works at cluster version 4. No line was deleted.

## Test

`TestRecoverKeepsAcknowledgedRevocationsAndLegalHolds` erases the metadata tier right after each acknowledgment. With the wait for holds removed, its first run lost the hold.
