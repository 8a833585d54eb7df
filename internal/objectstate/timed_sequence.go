package objectstate

// A primary that is restored from older disks cannot know which sequences it has issued since. Its secondary stores one version
// for each key and sequence, and takes the highest as the current one. So the sequences of a linked bucket follow the wall time.

const (
	// sequenceOriginUs is the start of the year 2020.
	sequenceOriginUs = 1577836800 * microsecondsPerSecond
	// microsecondsPerSequence allows a range an average of 4,000 sequences per second.
	microsecondsPerSequence = 250
	// maxTimedSequence is reached after 100 years. A wrong time thus leaves a quarter of the sequences of a recovery.
	maxTimedSequence = sequencesPerRecovery / 4 * 3
)

// raiseSequenceToTime adds what resumptions have skipped, because the sequence would otherwise be ahead of the time after each.
func (t *transaction) raiseSequenceToTime() {
	offset := uint64(max(0, t.now.latestWall-sequenceOriginUs))/microsecondsPerSequence + t.state.ResumptionCount*skippedSequenceCount
	first := t.state.Sequence - t.state.Sequence%sequencesPerRecovery
	t.state.Sequence = max(t.state.Sequence, first+min(offset, maxTimedSequence))
}
