# After a failback, a replaced tier served again

**Found by** an independent tester of [the previous fix](replaced-tier-served-with-a-restored-witness.md).

**Symptom.** The metadata nodes had moved to other hosts, which were then cut off. Their first hosts, not rebooted since, took the addresses again, and `recover` fenced only 2 of 3 witnesses.
One of those was restored. The former tier acknowledged a PUT, which was lost.

**Cause.** The mark under the cluster ID and address showed that a host had once had the address, and not that it was the last to have it.

**Fix.** That mark is deleted. The witnesses already know the latest boot of every store, and every store already leaves its boot ID in its host's tmpfs.
A bare majority suffices only if each of those boots is an answering node, or has left its mark, unlocked, on the host of one.

**Rejected.** A time limit for the mark, which a quick failback would pass. Addresses in the witnesses' boot entries, which would change their format and still not order two stores.

**Cost.** The witnesses never forget a store. So once a metadata disk has been replaced and its host has rebooted or left, every `recover` needs the spare witness, or `--destroyed-storage-nodes`.
So does one whose storage nodes run an earlier release.

**Tests.** `TestRoundAfterAFailbackFencesOneWitnessBeyondAMajority`, `TestBootIsFoundOnlyOnItsHost`.
