# A volume's tombstone could precede the adoption of its members

- **Found by** an independent tester, by reading. The planner's simulator then showed the order. No loss was produced on real processes.
- **Symptom.** `recover` loses the record of a new volume, and one of its disks is an old image with an empty member. A recall can then end without the acknowledged parts on the other disks.
- **Cause.** The planner dropped the empty member at once, which writes a tombstone. A recall takes that as proof that the volume has no parts.
- **Fix.** After a recovery of a volume range, a member without a record is kept until every running node has reported, and its disks are listed and offered for adoption.
- **Cost.** An upload that is delegated to such a volume waits as long, at most until `commit-floor`.
- **Rejected.** Distrusting every tombstone blocks uploads until `commit-floor` whenever the lost volume was really empty.
- **Limit.** Like the recovery itself, this does not wait for nodes that are down. The parts are still lost if every disk with them is absent and only the old image is present.
- **Test.** `TestEmptyMemberOfALostRecordIsKeptUntilAllDisksAreInspected`.
