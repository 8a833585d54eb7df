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
| **CreateBucket copies the outcomes** | Chosen. No object request changes. |

A deleted bucket refuses every command that has no outcome yet, so its set of outcomes is final, and nobody can address the new bucket
before it is published. The copy therefore races with nothing. It is part of the pending change, so a new controller repeats it, and it
never replaces an outcome, so a deposed controller's delayed command is harmless. Inherited outcomes keep their expiry and are inherited again.

## Costs and limits

- The system range keeps the ID of the last deleted bucket of each name, beside the record of used IDs that it had already.
- CreateBucket takes one read and one command per 2,048 unexpired outcomes. After the gateway's 30 s the client gets `503`, and the creation
  continues. A development cluster on 4 shared cores and tmpfs, filled by DeleteObjects with 1,000 keys each, took 3.3, 4.7 and 3.8 s
  for 500,000 outcomes, and 20.3 s for 2 million (one run). The copy is sequential, and a new controller starts it from the first page.
- While no bucket has the name, a gateway that has not cached the old ID answers a retry with `NoSuchBucket`. Nothing executes twice.
  Returning the outcome there would need a lookup of deleted names on every write to a missing bucket.

## Faults that a review found

- A page was bounded only by its count. The rejection of a copy quotes its source key, so 2,048 outcomes reached 10.7 MB, above the 8 MiB of a
  command. The controller would have repeated that command until the outcomes expired. A page now also ends at 1 MiB.
- A version ID is a sequence number of its range, and the new bucket is usually in another range. A retry could return an ID that the new
  bucket had given to another version of the key. The range's sequence now starts above each inherited ID.

## Why the copy still outlasts a request

Parts from SDKs now leave tokens too, so the limit is reached sooner. Copying in parallel only moves it by a constant factor. Publishing the bucket before the copy
ends needs every write to ask the predecessor meanwhile, and one that did not could execute twice. The creation completes by itself, so the 503 stays:
`TestKnownIssueInheritingManyTokensOutlastsARequest`.

A design that would end it, not built:

1. The controller copies for at most 5 s. If pages remain, it publishes the bucket with its predecessor's ID, continues in the background, and then clears that ID.
   A new controller resumes from the ID, and DeleteBucket first finishes the copy.
2. While its cached bucket has the ID, a gateway copies the outcomes of one key before that key's first command with a token. A gateway learns the bucket's ID and that field
   in one lookup, so none can miss it. It must copy the whole key, because one token has up to four record IDs, and may be in a pack.

The copy must follow the resolution of the bucket's ID, not the creation of the token: a gateway can be two buckets behind. The gateway resolves that ID in eight places
that propose a token, among them the batches of parts, and one omission would apply a retry twice. Those should become one function first.
