# Each change of controller restarted the repair delay

- **Found by** an independent check of the storage tier: with a controller that moved more often than `repair-delay`, a dead node's data was never rebuilt.
- **Cause.** Silence was counted from the start of the term.
- **Fix.** From cluster version 4 the controller stores, in a dead storage node's registration, the uptime of its last heartbeat. The next heartbeat differs from that registration, and so
  replaces it. A new controller adds the recorded silence only after its own liveness timeout, so a stale record cannot make a live node dead.
- **Cost.** Two commands in the system range for each outage of a storage node.
- **Test.** `TestSilenceOfAStorageNodeOutlastsTheTerm`.
