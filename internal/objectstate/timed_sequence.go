package objectstate

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A primary that is restored from older disks cannot know which sequences it has issued since. Its secondary stores one version
// for each key and sequence, and takes the highest as the current one. So the sequences of a linked bucket follow the wall time.
// If the lost ones were ahead of that, the secondary displaces them; see displacement.go.

const (
	// sequenceOriginUs is the start of the year 2020.
	sequenceOriginUs = 1577836800 * microsecondsPerSecond
	// microsecondsPerSequence allows a range an average of 4,000 such versions per second.
	microsecondsPerSequence = 250
	// maxTimedSequence is reached after 100 years. A wrong time thus leaves a quarter of the sequences of a recovery.
	maxTimedSequence = sequencesPerRecovery / 4 * 3
)

// hasTimedSequences stays true after an unlink. The format version decides, because a gateway can lag behind the finalization.
func (r *reader) hasTimedSequences(link *pb.Link) bool {
	return link.GetPeer() != "" && r.state.FormatVersion >= clusterversion.Version6
}

// allocateVersionSequence returns the sequence of a new version in a bucket with link, which may be nil.
// The time must not raise the range's own sequence: if that command is lost, a resumption would skip too few.
func (t *transaction) allocateVersionSequence(link *pb.Link) uint64 {
	if sequence := t.allocateSequence(); t.hasTimedSequences(link) {
		offset := min(uint64(max(0, t.now.latestWall-sequenceOriginUs))/microsecondsPerSequence, maxTimedSequence)
		t.state.TimedSequence = max(t.state.TimedSequence+1, sequence-sequence%sequencesPerRecovery+offset, sequence)
	}
	return t.getLastVersionSequence(link)
}

// getLastVersionSequence bounds the sequences that the range has given to the versions of a bucket with link, and is below later ones.
func (r *reader) getLastVersionSequence(link *pb.Link) uint64 {
	if r.hasTimedSequences(link) {
		return object.MakeVersionSequence(link, max(r.state.Sequence, r.state.TimedSequence))
	}
	return object.MakeVersionSequence(link, r.state.Sequence)
}
