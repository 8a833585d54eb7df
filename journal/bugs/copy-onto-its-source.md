# A copy of a key onto itself reverted concurrent writes

**Found.** Two independent checks, of S3 clients and of the object state machine. `rclone touch` during an acknowledged PUT or DELETE brought the old content back, even with `x-amz-copy-source-if-match`.

**Cause.** The gateway read the source, and later committed an unconditional PutObject. A source with `versionId=null`, and the copied tags, had the same race.

**Fix.** The command names the version, the ETag and the tags that were read. If one has changed, apply fences the write and records nothing under the token, and the gateway starts again from the read, which evaluates the source conditions again. An `If-Match` on the source's ETag would have needed no new field, but it consumes the ETag and misses a rewrite of equal content.

**Test.** The `TestSelfCopy` tests in `internal/gateway`.

**Cost.** A copy that loses the race 4 times gets `503 SlowDown`. Before `upgrade finalize` the gateway uses that `If-Match` instead: the copy gets a unique ETag, and can still undo a concurrent change of tags or metadata.

At first such a copy got 501 until then. An independent check showed that this failed every `rclone sync` of a file with a new modification time, for as long as an operator kept the way back open.

Then it got a false 412 when it lost the race, because a range of version 3 records the failed `If-Match` as the token's outcome. The gateway now recognizes that outcome and repeats the copy under a token derived from the first; a retry follows the same chain. `TestSelfCopyBeforeVersion4IsRepeatedAfterALostRace` shows it. A gateway of the third release does not follow the chain, so it answers such a retry with the 412.

That stays open while such gateways run: `TestKnownIssueFormerGatewayAnswersARepeatedSelfCopyWith412`. An independent check of the rolling upgrade got the 412 for a third of such retries beside a busy writer, and also saw a delayed attempt commit after that 412. The former gateway reads only the client's token, and apply at version 3, which former replicas share, records every failed condition under the command's token and never replaces an unexpired outcome. The alternatives are worse:

| Alternative | Effect |
|---|---|
| No `If-Match` | The copy reverts an acknowledged write |
| The first 412 is final | Every copy that loses a race fails, through any gateway, until `upgrade finalize` |
| Copy under another token, then store the outcome with `inherit_tokens` | Between the two commands, or after a crash there, a former gateway copies again without a guard |
| Refuse such copies | `rclone sync` fails, as above |

A later check showed that `aws s3 cp` onto the same key still replaces a concurrent write from 8 MiB, where it uses UploadPartCopy. Each of those requests is linearizable, and the completion is an unconditional write. Guarding it would answer 412 to a request without a condition, so only the manual changed, which had not named CopyObject. That was [fixed later](multipart-self-copy-reverts-a-write.md).

**Closed.** That release no longer runs beside this one, and the test went with it: see [one predecessor](../decisions/one-predecessor.md).
