package upload

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// recordSize fits the usual result of delegation.AppendRecord.
const recordSize = 96

// heldDelegation is the holder's state of one delegation. The mutex of its upload guards it.
type heldDelegation struct {
	// request names id and the volumes. Both are read-only.
	request pb.Delegation
	id      delegation.ID
	// sampleUptime is a lower bound of its start, which many delegations share.
	sampleUptime int64
	// requestedAt precedes the grant, which is nil until the range has answered.
	requestedAt time.Time
	grant       *pb.DelegationGrant
	// These count the write IDs in use, and their bytes.
	writeCount, size int
	// parts lists the acknowledged ones.
	parts []byte
	// end is read-only. It is nil while the holder may acknowledge parts.
	end *pb.DelegationChange
	// next is the delegation that end asks for, or nil.
	next *heldDelegation
}

func (d *heldDelegation) isUsable(now time.Time) bool {
	return d.end == nil && now.Sub(d.requestedAt) < delegation.Lifetime
}

// heldUpload is an upload that has had a delegation at every instant since its creation; see package delegation.
type heldUpload struct {
	id     [object.IDSize]byte
	bucket string
	key    []byte

	mutex   sync.Mutex
	current *heldDelegation
	// isReleased means that current is the last one.
	isReleased bool
	// numbers has one bit for each part number that a write has used.
	numbers []uint64

	// These hold key and numbers unless those are larger, which spares a part two cache misses.
	numberStorage [2]uint64
	keyStorage    [96]byte
}

// delegatedWrite is the first write of a part number. Its zero value is any other write.
type delegatedWrite struct {
	delegation *heldDelegation
	// writeID is set if the write has one of the delegation. Then so is record, once the write has its header.
	writeID *object.WriteID
	record  []byte

	writeIDStorage object.WriteID
	recordStorage  [recordSize]byte
}

// getCountedUptime returns a lower bound of the write IDs that u gives from now on.
func (u *heldUpload) getCountedUptime() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.current.sampleUptime
}

// prefetchDelegation does nothing if u is nil.
func (u *heldUpload) prefetchDelegation() {
	if u != nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		prefetch.LoadValue(u.current)
	}
}

// prefetchMessages is prefetchDelegation for the next level of pointers.
func (u *heldUpload) prefetchMessages() {
	if u != nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		d := u.current
		prefetch.LoadValue(d.grant)
		prefetch.LoadSlice(d.parts[len(d.parts):min(cap(d.parts), len(d.parts)+recordSize)])
	}
}

// startWrite fills write, unless the part needs an ordinary command, which must then carry the result.
func (u *heldUpload) startWrite(write *delegatedWrite, bucketID uint64, part *pb.Part, now time.Time) *pb.DelegationChange {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	index, mask := int(part.Number/64), uint64(1)<<(part.Number%64)
	for len(u.numbers) <= index {
		u.numbers = append(u.numbers, 0)
	}
	d := u.current
	if u.isReleased || u.numbers[index]&mask != 0 || d.grant.BucketId != bucketID {
		return u.releaseLocked()
	}
	u.numbers[index] |= mask
	if write.delegation = d; d.isUsable(now) && d.writeCount < delegation.MaxPartCount && d.size+int(part.Size) <= delegation.MaxSize {
		write.writeIDStorage, write.writeID = d.id.MakeWriteID(d.writeCount), &write.writeIDStorage
		d.writeCount, d.size = d.writeCount+1, d.size+int(part.Size)
	}
	return nil
}

// finishWrite takes a part that every member of volumeID has synced. It returns nil if that has committed the part, and otherwise
// what the part's command must carry. mayAcknowledge is false after a fence or a recovery.
func (u *heldUpload) finishWrite(
	write *delegatedWrite, volumeID uint64, mayAcknowledge bool, now time.Time, makeNext func() *heldDelegation,
) *pb.DelegationChange {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	d := write.delegation
	if mayAcknowledge && write.writeID != nil && d.isUsable(now) && slices.Contains(d.request.VolumeIds, volumeID) {
		if d.parts == nil {
			d.parts = make([]byte, 0, 16*len(write.recordStorage))
		}
		d.parts = delegation.AppendListedPart(d.parts, *write.writeID, volumeID, write.record)
		return nil
	}
	if d.end == nil {
		d.next = makeNext()
		d.end = &pb.DelegationChange{EndedId: d.request.Id, Parts: d.parts, Next: &d.next.request}
	}
	return d.end
}

// releaseUpload ends the acknowledgments for good, and returns what a command of the upload must carry.
func (u *heldUpload) releaseUpload() *pb.DelegationChange {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.releaseLocked()
}

func (u *heldUpload) releaseLocked() *pb.DelegationChange {
	d := u.current
	if u.isReleased = true; d.end == nil {
		d.end = &pb.DelegationChange{EndedId: d.request.Id, Parts: d.parts}
	}
	// The command is not that of a new number, so it must not pass the next delegation.
	return &pb.DelegationChange{EndedId: d.end.EndedId, Parts: d.end.Parts}
}

// observeOutcome takes the outcome of a command that has carried change. It reports whether the holder has no further use for u.
func (u *heldUpload) observeOutcome(change *pb.DelegationChange, outcome *pb.Outcome) (isEnded bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	d := u.current
	switch {
	case !bytes.Equal(change.EndedId, d.request.Id):
		return false
	case u.isReleased || outcome.Grant == nil:
		u.isReleased = true
		return true
	default:
		d.next.grant, u.current = outcome.Grant, d.next
		// The writes of d that are still running need only pass its successor.
		d.end, d.parts, d.next = &pb.DelegationChange{Next: d.end.Next}, nil, nil
		return false
	}
}
