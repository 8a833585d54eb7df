# An SDK's PutObject of over an hour always failed

**Found.** An independent check of the core, with clocks that it advanced during the body. After the whole body, the request got 503 because it was older than the window of its invocation ID.

**Cause.** One duration bounded both when a retry may start and how long an attempt may take.

**Fix.** From cluster version 4, the window of a body above 1 MiB, or of unknown size, is longer by the commit floor. Its record lives longer to match, so a slow retry still finds it.

That left bodies of up to 1 MiB, for which a longer window would have multiplied the tokens of small objects. Now a gateway renews the token after each half of its window while it reads the body. The command extends the token's record, if another attempt has written one, and fails once the window has passed. It is logged because a query would not advance the range's time, so a delayed attempt could still write a record that expires too early.

**Test.** `TestLargeBodyMayTakeLongerThanTheRetryWindow` and the tests in `token_renewal_test.go` of `internal/gateway`.

**Cost.** The token of a large write stays for 26 hours instead of 2. A slow small one takes one command per 30 minutes.
