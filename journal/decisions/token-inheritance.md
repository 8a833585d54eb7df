# Request tokens of a recreated bucket

## Problem

Outcomes are stored under the bucket's ID, but a client names a bucket by its name. After DeleteBucket and CreateBucket, a retry found no
outcome and executed again: a retried PUT overwrote, and a retried DELETE removed, an object of the new bucket.
`TestTokenKeepsItsOutcomeWhenItsBucketIsRecreated` reproduced it.

## Options

| Option | Verdict |
|---|---|
| Scope tokens to one incarnation of the bucket | A client cannot name the incarnation, so it could not tell when a retry is safe. |
| Reuse the ID for the same name | A delayed duplicate of a write that got `NoSuchBucket` would commit in the new bucket. Cached IDs also rely on a deleted ID staying deleted. |
| Refuse the name until the tokens have expired | 24 hours without the name. |
| The gateway asks the predecessor's range first | One more round trip on every write for a day after the recreation, and one for each further predecessor. |
| **CreateBucket copies the outcomes** | Chosen. No object request changes. From cluster version 5 the copy runs after the creation; see the last section. |

A deleted bucket refuses every command that has no outcome yet, so its set of outcomes is final, and nobody can address the new bucket
before it is published. The copy therefore races with nothing. It is part of the pending change, so a new controller repeats it, and it
never replaces an outcome, so a deposed controller's delayed command is harmless. Inherited outcomes keep their expiry and are inherited again.

## Costs and limits

- The system range keeps the ID of the last deleted bucket of each name, beside the record of used IDs that it had already.
- The copy takes one read and one command per 2,048 unexpired outcomes. A development cluster on 4 shared cores and tmpfs, filled by DeleteObjects with 1,000 keys each, took 3.3, 4.7 and 3.8 s
  for 500,000 outcomes, and 20.3 s for 2 million (one run). The copy is sequential, and a new controller starts it from the first page.
- While no bucket has the name, a gateway that has not cached the old ID answers a retry with `NoSuchBucket`. Nothing executes twice.
  Returning the outcome there would need a lookup of deleted names on every write to a missing bucket.

## Faults that a review found

- A page was bounded only by its count. The rejection of a copy quotes its source key, so 2,048 outcomes reached 10.7 MB, above the 8 MiB of a
  command. The controller would have repeated that command until the outcomes expired. A page now also ends at 1 MiB.
- A version ID is a sequence number of its range, and the new bucket is usually in another range. A retry could return an ID that the new
  bucket had given to another version of the key. The range's sequence now starts above each inherited ID.

## The copy outlasted a request

Parts from SDKs leave tokens too, so a busy bucket has millions, and CreateBucket got `503` until they were copied. Copying in parallel only moves that limit by a constant factor.

| Option | Verdict |
|---|---|
| Copy for 5 s, then publish and continue | Two paths, of which the second runs only in the rare case. |
| The gateway copies all outcomes of a key before its first command | A manifest's key can have a million by itself. |
| DeleteBucket finishes the copy | Moves the `503` to a bucket that is deleted soon after its creation. |
| The range refuses a command that has not asked the predecessor | An omission would fail safely. But it needs two more configuration changes per creation, and a check in the apply path of every part. |
| **Always publish first, with the list of uncopied predecessors. The gateway copies the records of one token** | Chosen. Every recreation takes this path, so all tests of tokens exercise it. |

A token can read four record IDs and a pack, so the predecessor's range returns exactly those records, and the gateway stores them with the controller's own command. Only a retry has any.
A new write therefore pays one query per predecessor, until 1 s after the copy. The earlier design counted eight places that resolve a bucket's ID. The check is instead in a wrapper of the
metadata client, which has the ID in the range key. Only the batches of small bodies call it themselves, because they cannot wait.

- The wrapper has its own table. The bucket cache evicts, and a request can hold an ID longer than the cache does.
- A deleted bucket passes its list to its successor. DeleteBucket waits only at 4 predecessors, which takes 4 recreations during one copy.
- A failed lookup is always `503`. A `507` from the copy would have said that the earlier attempt had no effect.
- Until the copy ends, a write with a token also needs the predecessor's range. Before, the creation needed all of them.
