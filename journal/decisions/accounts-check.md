# An independent check of accounts, policies and sessions

A reader who had not written the code looked for ways to cross accounts, gain rights, weaken a lock and outlast a revocation.
Every find came from reading the source, and was then reproduced by a test that fails without its fix. The broad sweeps found nothing.

## Finds

| Find | Cause | Fix |
|---|---|---|
| A deleted key, or an expired session, created a permanent key | A request was authorized when its header arrived, and a body has no minimum rate. Legal holds and DeleteObjects had the same gap | A request with a document is authorized again after its body |
| `?x-changes&wait=20` returned a key that was written after the revocation | The same, with a wait | The same, after the wait |
| A session of the role `self`, or from GetSessionToken, created a permanent key | IAM admitted every session | Only a provider's session may call IAM |
| A user who could only write locked objects under a prefix read them by copying | The source was judged with the lock conditions of the copy. In a part copy they hold in every `Allow` | The source is judged as a read |
| A copy inherited tags that a `Deny` hid | A grant's `read` includes tags, but a policy's `s3:GetObject` does not | Inherited tags need `s3:GetObjectTagging` |
| `key import` after a promotion gave grants without the bucket's `Deny`, and reported nothing | Only a secondary got the settings | A primary without an account gets those that it lacks |
| An adopted `recovered-ID` bucket was missing from its account's index, and so from its listing, quota and bounds | It had the account's limits from its ranges, so the adoption took the shortcut for an unchanged configuration | A new owner never takes the shortcut |

For the first find I considered a minimum rate for bodies, and a second check only after a slow one. A rate cannot give 5 s without refusing slow links.
A threshold would add a path that only slow clients take. The second check reads two caches, and parts never reach it.

## What held

| Check | Count | Result |
|---|---|---|
| 77 forms of request, signed and presigned, by 7 principals without the right: another account's root, user and provider session, a provider key, a user without a policy, one with a `Deny`, and a narrow session | 1,078 | All 403 |
| Upload IDs, version IDs, continuation tokens, markers and cursors of another key or bucket | 16 | Nothing reached |
| boto3 1.43, the AWS CLI and curl: copies across accounts, IAM on another account's names, locks and holds against 4 kinds of principal, the retention bounds on every path, altered URLs of both signature versions, forged proxy headers | 175 | Every forbidden one was refused |
| A webhook of another account's bucket, and of an earlier bucket of the same name | 2 | Refused |
| Five kinds of revocation, seen by a session on another gateway: that gateway isolated with the controller, or alone, and the controller killed, or paused | 20 | Last authorized 2.0 s, 2.8 s, and never after the answer |
| Texts in the packages that apply uses, against those of the previous release | 162 | One literal changed, for the account's quota. It formats the same for a bucket's |

The revocation test probes with a request that the gateway refuses after authorizing it, without a call to another node. An ordinary read would fail on an isolated
gateway anyway, and prove nothing. The test fails for a build that ignores the age of its configuration.

On 4 busy cores, `test/access` passed 50 runs, the revocation test 24, and the import after a promotion 8. An earlier series failed 7 times in one test,
which had read only the first 1,000 accounts.

## Left as it is

- An upload of an object that began before a revocation runs to its end, however slowly, as the manual says. In a bucket without versioning it can still overwrite its key.
- A default retention from before a higher minimum stays in force. Writes without any lock are allowed too.
- `key import` stores keys before bucket policies, so a new key lacks a new `Deny` until the import ends. The other order would let one failing bucket hold up the revocations in the file.
- A bucket's history counts every refused request, also an unsigned one, because an agent with a revoked key must show there. So anyone can raise that count.

## Not reached

Only read, and not run: usage under failover, `recover` with accounts on a real cluster, and virtual-hosted addressing.
Neither read nor run: TLS with trusted proxies, the console, and the audit records. The comparison of texts was static. The three upgrade scenarios pass, but were not extended to provoke stored errors.
