# A canceled copy committed later, and replaced an acknowledged write

**Found.** An independent tester, in two ways. Behind HAProxy in TCP mode, a copy whose CLI had got Ctrl-C ran to its end. With a direct connection, a copy with a token committed when its range returned from an outage, up to 15 s after its client had left.

**Causes.**

- After a FIN the gateway sent one byte, and waited for a reset. A TCP proxy forwards the FIN, but notices the client's reset only at its next write, which never came.
- A copy with a token is detached from its request, so that a retry can wait for it. It checked for a client once, before the proposal, whose own retries then used the detached context. The grace period was tested only after a claim renewal had returned, which waited for the same range.

**Fix.** The probes are the nine bytes of `HTTP/1.1 `. Five follow the FIN within 1.1 s, because a proxy needs three and a distant client needs time. The other four are sent before a copy commits, which also finds a client that half-closed long before it left. Once the early status 200 is out, the white space takes their role.
The proposal is canceled with the request. If it was made for a waiting retry, it gets one second. The grace period has its own timer.

**Cost.** A copy of a client that half-closes takes 0.5 s longer. A socket that is half-closed before its first read is served after 0.375 s instead of 0.125 s. A retry may have to copy again if its predecessor's commit was slow.

**Rejected.**

| Option | Why not |
|---|---|
| A FIN cancels a copy | Clients that half-close are promised an answer |
| Unlimited probes, as `100 Continue` responses | Simple clients take the first status line for the answer |
| White space every 125 ms for every long copy | Some SDKs inspect only the start of a body for an error |

A command that has reached a leader can still commit, as after any 5xx.

**Tests.** `TestCloseBehindATCPProxyCancelsTheRequest`, `TestConfirmClientDetectsACloseAfterAHalfClose`, `TestKeepAliveProbesAClientThatHasSentAFIN`, `TestCopyIsNotProposedAgainAfterItsClientHasGone` and `TestCopyIsNotCommittedIfItsLastCheckFindsNoClient`.
