# A forked client with its own User-Agent lost an acknowledged write

**Found.** A review of the journal; an independent tester reproduced it with the requests of such a program. A repeated invocation ID got 200, and its write was dropped.

**Cause.** [The rule](../decisions/repeatable-invocation-ids-are-no-tokens.md) listed the unsafe SDKs, so an unknown `User-Agent` was trusted. A list of safe ones had been rejected to keep the tokens of custom clients. That was the wrong way round: they have `x-amz-client-token`, and a repeated write is S3's behavior, while a dropped one is a loss.

**Fix.** The ID counts only from known products, named in `User-Agent` or `x-amz-user-agent`. It also counts without any `User-Agent`, which both unsafe SDKs always send.

Another tester showed that this still dropped the write behind a proxy that removes the header, or sends that of Go's HTTP client. The SDK for Rust then has `x-amz-user-agent`, and that for C++ writes its UUID in upper case, so such an ID no longer counts there. Distrusting all those requests would take the token from programs without an SDK.

**Cost.** A safe SDK whose `User-Agent` is replaced loses its automatic token.

**Left.** A program that names a safe SDK, or a Rust program that removes both headers, is still trusted, and so is a JVM that is cloned from a memory snapshot. Their calls have the bytes of a safe client's retry. Distrusting the SDK for Java would take the token from all its users for a case that the manual names.

**Tests.** `TestInvocationIDThatAForkCanRepeatIsIgnored`, `TestInvocationIDOfTheSDKForCPlusPlusIsIgnoredWithoutItsUserAgent` and `TestSDKIsAlsoRecognizedByItsOwnHeader`.
