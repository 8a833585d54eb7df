# An aborted copy looked complete behind a TCP load balancer

**Found by** an independent check with real clients.

**Symptom.** A gateway was restarted during a long copy. The AWS SDK for C++ saw a complete `200`, and pyarrow's `move` deleted the source of a copy that never happened.

**Cause.** A response with `Connection: close` had no chunked framing, so only a reset showed its failure. HAProxy passes a reset on as an ordinary close, and the SDK accepts a body with only an XML declaration.

**Fix.** Every HTTP/1.1 response of unknown length is chunked. For HTTP/1.0, the start tag of the result precedes the white space, so an unfinished body is malformed. An XML comment came first; an independent check found that s3cmd then misreads the result. Sending no early header to HTTP/1.0 would have failed long copies behind nginx.

**Tests.** `TestAbortedResponseFailsInEveryFraming`, `TestUnfinishedCopyResponseWithoutFramingIsMalformed`.
