# The status stayed healthy after a read found a chunk on no member

- **Found by** a review of this journal, which listed it as undecidable: if every member is an old image, none can contradict the others.
- **Cause.** A member that lacks a shard answers `NoSuchShard`, which is also the normal answer after a deletion. Only the gateway knew that the chunk was needed.
- **Fix.** From cluster version 4 the gateway sends the chunk's header to the members. Each asks the owner range, and stores a referenced chunk that it lacks as a damaged shard.
  Repair treats that like any damage: it names the version, searches former members, and ends when the version is deleted. The record is valid in the existing format.
- **Rejected.** A list in the controller, which a failover would lose, and which would need its own rule for ending.
- **Remains.** Until a client or `verify` reads the chunk, nothing knows of the loss.
- **Tests.** `TestVolumeIsDegradedAfterAReadFindsAChunkOnNoMember` and `TestUnreadableChunkIsReportedWithItsOwner`.
- **A mistake in the first version.** An independent check found that a read during temporary errors put the damaged shard behind the real, unread record, which the next load then
  replaced and deallocated. A member with unread records now gets none; `TestBlocksThatALoadCouldNotReadAreReadAgain` shows it.
