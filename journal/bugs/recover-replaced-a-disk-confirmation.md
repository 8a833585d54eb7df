# `recover` replaced a pending disk confirmation

- **Found by** a review of `recover --destroyed-storage-nodes`. Reproduced in the replica simulation only.
- **Symptom.** Suspended ranges ignored a `confirm-disk` of the last 60 s once `recover` had named destroyed nodes.
- **Cause.** `Boot.ApplyRequest` kept only the last request, and that of `recover` confirms nothing.
- **Fix.** A request that only names destroyed nodes neither replaces nor prolongs the pending one. It has no cost.
- **Test.** `TestDestroyedWitnessesOfARecoveryKeepAPendingConfirmation`.
