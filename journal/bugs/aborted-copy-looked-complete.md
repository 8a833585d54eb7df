# An aborted copy looked complete behind a TCP load balancer

**Found by** an independent check with real clients.

**Symptom.** A gateway was restarted during a long copy. The AWS SDK for C++ saw a complete `200`, and pyarrow's `move` deleted the source of a copy that never happened.

**Cause.** A response with `Connection: close` had no chunked framing, so only a reset showed its failure. HAProxy passes a reset on as an ordinary close, and the SDK accepts a body with only an XML declaration.

**Fix.** Every HTTP/1.1 response of unknown length is chunked. For HTTP/1.0, the white space is in a comment after the start tag of the result, so an unfinished body is malformed.
Independent checks broke each half alone: s3cmd misreads a comment before the root, and the JavaScript SDK 3.509 accepts an open root. Sending no early header to HTTP/1.0 would have failed long copies behind nginx.

**Tests.** `TestAbortedResponseFailsInEveryFraming`, `TestUnfinishedCopyResponseWithoutFramingIsMalformed`.
