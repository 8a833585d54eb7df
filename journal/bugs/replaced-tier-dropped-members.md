# A replaced tier could drop volume members

**Found by** an independent review of the code, and reproduced with storage services in one process.

**Symptom.** Behind a partition, a replaced tier moves a member and drops the original, which the current tier's record still names. The remaining copy is on a node that the current tier may decommission as empty.

**Cause.** Answers about volumes need no tier lease, so that repair continues without one. A drop asks no object range if the recorded members have all chunks.

**Fix.** A storage node needs its lease before and after the change of the record that precedes a drop. Rebuilds only add copies, and continue.

**Test.** `TestMemberIsNotDroppedWithoutATierLease`.

**Cost.** Stale members keep their space while no S3 request is served either.

**Related leads that are no bugs.**

- Lifecycle rules of a replaced tier change only its own ranges. By reading, reclaiming and sweeping [need a lease](replaced-tier-reclaimed-bytes.md) already.
- A gateway does not stay with a replaced tier. On processes, a new gateway registered with the former tier while the current one was down. It answered correctly within about 1 s of that one's return:
  it exchanges contacts with its join nodes, and the higher generation wins. Until then it has no lease.
