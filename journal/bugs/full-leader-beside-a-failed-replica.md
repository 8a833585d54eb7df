# A full metadata disk kept its leaderships while another replica was down

- **Found by** an independent check of request histories.
- **Symptom.** With one node stopped and one disk full, about half of the PUTs got `InsufficientStorage` for as long as the stop lasted, although a replica with space could lead.
- **Cause.** The planner moved a full leader only if all replicas were current, and a full store campaigned like any other.
- **Fix.** The transfer precedes repairs, needs only a current target with space, and alternates with the repair after a failure. A full store campaigns last, unless its ranges refuse new data under any leader.
- **Tests.** `TestFullStoreGivesUpLeadershipWhileAReplicaIsDown`, `TestFullStoreCampaignsLast`. `TestFullStoresExchangeNoLeadershipWhileTheOtherReplicaLags` excludes a cycle of transfers.
- **Cost.** An election that only a full store can win may take 1 s longer.
