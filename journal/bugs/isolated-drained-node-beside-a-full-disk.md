# A partially isolated, drained node kept its leaderships beside a full disk

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** With one full, one drained and one dead metadata node, a gateway without a link to the drained node answered every GET with 503.
- **Cause.** [An earlier fix](drained-node-beside-a-full-disk.md) preferred a draining store to a full one regardless of its partial isolation.
- **Fix.** A partially isolated draining store is preferred only if the full one is partially isolated too.
- **Test.** `TestFullStoreLeadsInsteadOfAPartiallyIsolatedDrainingOne`.
- **Cost.** In that state every gateway serves reads, but all PUTs get `InsufficientStorage`.
