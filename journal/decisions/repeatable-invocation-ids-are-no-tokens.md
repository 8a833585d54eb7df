# An invocation ID that a fork can repeat is no token

## Problem

Forked processes of the SDK for C++ send equal `amz-sdk-invocation-id` values. Three successive fixes (repeated-invocation-ids.md,
retry-taken-for-another-call.md) told calls apart by attempt number, signed date and clock offset. Each closed one history and opened another, and two
known issues remained in which a write was acknowledged and dropped.

The rule also covered too few clients. On real processes, a PUT with a repeated ID and the `User-Agent` of the CRT client or of the SDK for Rust got 200 and was lost,
and a repeated CreateMultipartUpload gave two processes one upload ID.

The wrong guess behind all three fixes was that some header tells a resent request from an equal forked call. None does: libcurl resends `attempt=1` with its
signed date, and a forked call in the same second has the same bytes. A server either drops a write or repeats one.

## Options

None of the rejected ones was built; each has a counterexample on paper.

| Option | What it loses |
|---|---|
| Keep the comparison of dates and attempts | Equal calls within a second, and the retry of a lost first attempt |
| Replay only if `attempt` is above 1 | Still drops the retry of a lost first attempt, and a resent `attempt=1` applies twice |
| Replay only while the recorded version is current | Two equal `If-Match` writers both win |
| Accept the header only from a list of safe SDKs | The tokens of custom clients |
| **Ignore the header of the SDKs whose generator a fork copies** | Chosen. Their retries are new requests, as in S3 and as with restic |

Repeating a write is S3's behavior, which those programs already have to tolerate. Dropping one is not.

## Which SDKs

| SDK | Source of the ID, from its source code | Decision |
|---|---|---|
| C++, with the CRT client | A generator in process memory | Ignored |
| Rust | `fastrand`, in process memory | Ignored |
| Java v2 | `java.util.Random`, in process memory | Kept: a JVM does not fork without `exec`. The manual names memory snapshots |
| Ruby | `SecureRandom` | Kept |
| Swift | Foundation's `UUID` | Kept |
| Python | The kernel | Kept, also with the CRT client, which sends the header that botocore has set |
| Go v2, JavaScript v3, .NET, Kotlin | Not traced | Kept: these runtimes do not fork without `exec` |

A program that replaces the whole `User-Agent` of an affected SDK is not recognized, and is treated like a custom client.

## Result

The rule is one function in `s3api`. The gateway lost attempt parsing, clock offsets, `renameRepeatedToken` and the dated token IDs of bucket changes: about 130 lines, and up to
three queries for each bucket change of that SDK. Apply keeps 37 lines in `objectstate/sdk_attempt.go`, because logs and archives hold such commands and a gateway of the
previous release still sends them. Only gateway tests had covered that branch, so it now has its own.

A delayed first attempt of these SDKs can undo a later write. That is no longer a known issue but a limit of every request without a token, and docs/use/clients.md gives the argument.
