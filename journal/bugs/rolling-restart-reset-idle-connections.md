# A rolling restart reset requests on keep-alive connections

- **Found by** an independent check of the operator's procedures, with a TCP load balancer and a round trip of 40 ms: up to 19 of 2,516 PUTs got no response.
- **Cause.** Such a balancer cannot move an established connection, and responses had `Connection: close` only after `stop-delay`. Idle connections were then closed with requests in transit.
- **Fix.** Every response from SIGTERM on closes its connection.
- **Test.** `TestResponsesCloseTheirConnectionsDuringTheStopDelay`.
- **Cost.** Clients that connect directly open a connection for each request during `stop-delay`.
- **Limit.** HTTP/1.1 cannot announce the close of an idle connection. One that is idle for all of `stop-delay` can still be closed just as its client sends a request, as at any idle timeout.
