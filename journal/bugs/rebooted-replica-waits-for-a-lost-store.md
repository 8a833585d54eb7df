# A damaged metadata store beside a rebooted one stopped the cluster

- **Found by** a code review, and reproduced by an independent tester.
- **Symptom.** One metadata node lost power, and a second one started with a damaged store before the first had recovered. Nothing was served until `confirm-disk`, although the third had never stopped.
- **Cause.** The rebooted replica was exempt from the last writes. A resumption refused every exemption of another voter than the absent one, because the others could be old images.
  It ignored that the third had reported as recovered.
- **Fix.** Such an exemption is accepted if recovered voters that it does not name meet every wide quorum: 1 of 3, or 2 of 5, in each half. One of them has synced every commit.
- **Rejected.** Requiring only that all voters besides the exempt and the absent ones have recovered. A joint configuration can exempt two, and then that holds of nobody.
- **Cost.** None.
- **Still waits, by design.** If the replica that has kept running was itself exempt, the rebooted disk may be an image, and the lost store had the only other copy. So does a disk that is known to be stale.
- **Test.** `TestExemptReplicaRecoversBesideALostStore`, `TestRecoveredReplicaThatIsExemptAllowsNoResumption`, the exhaustive `TestRecoveredCopyMeetsEveryCommitOfTheGate`, and a new step of `TestModelCheck`.
