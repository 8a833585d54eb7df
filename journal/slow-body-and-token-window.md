# An SDK's PutObject of over an hour always failed

**Found.** An independent check of the core, with clocks that it advanced during the body. After the whole body, the request got 503 because it was older than the window of its invocation ID.

**Cause.** One duration bounded both when a retry may start and how long an attempt may take.

**Fix.** From cluster version 4, the window of a body above 1 MiB, or of unknown size, is longer by the commit floor. Its record lives longer to match, so a slow retry still finds it.

**Test.** `TestLargeBodyMayTakeLongerThanTheRetryWindow` in `internal/gateway`.

**Cost.** The token of such a write stays for 26 hours instead of 2. Doing that for all writes would have multiplied the tokens of small objects, so a body of up to 1 MiB must still arrive within the window.
