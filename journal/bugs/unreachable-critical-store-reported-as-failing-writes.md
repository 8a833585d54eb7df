# An unreachable critical store was reported as failing writes

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** While a node with a critical disk accepted no connections, `status` showed `writes_failing`, although every PUT succeeded.
- **Cause.** That store heard no peer, and refused new data. Leaders ignored its refusal, but the health check trusted its heartbeat.
- **Fix.** The check ignores the refusal of a store that the range's leader reports as failed.
- **Test.** `TestRefusalOfAnUnreachableFollowerIsNotReported`.
- **Cost.** Leaders also report a stalled disk as failed, so such a store's refusal raises no `writes_failing`.
