package upload

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// A gateway asks for delegations only while they save commands. A recall costs several, so behind a load balancer that
// spreads uploads, or with large parts, only one upload in delegationCost is delegated.
const (
	// The unit of credit is what a skipped request earns.
	partCredit     = 32
	delegationCost = 8 * partCredit
	// maxCredit is also the initial credit. It covers the uploads that begin before the first parts arrive, and bounds the
	// burst of recalls if those parts arrive at other gateways.
	maxCredit = 64 * delegationCost
)

// DelegationClients are what a holder needs of the cluster. Without them, a Writer asks for no delegation.
type DelegationClients struct {
	// CheckGrant is metadataclient.Client.CheckGrant.
	CheckGrant func(keys.RangeKey, *pb.DelegationGrant) error
	// PinVolumes is volume.Client.PinVolumes.
	PinVolumes func() (volumeIDs []uint64, memberCounts []byte)
}

// holder is the gateway's side of package delegation.
type holder struct {
	// spentCredit is relative to maxCredit.
	spentCredit atomic.Int64
	// acknowledgedCount counts the parts that have had no command of their own.
	acknowledgedCount atomic.Int64

	mutex   sync.RWMutex
	uploads map[[object.IDSize]byte]*heldUpload
}

func (h *holder) addCredit(credit int64) {
	if h.spentCredit.Load() > 0 {
		h.spentCredit.Add(-credit)
	}
}

func (h *holder) countAcknowledgedParts(partCount int64) {
	h.acknowledgedCount.Add(partCount)
	h.addCredit(partCount * partCredit)
}

func (h *holder) trySpendCredit() bool {
	if h.spentCredit.Load() > maxCredit-delegationCost {
		h.addCredit(1)
		return false
	}
	h.spentCredit.Add(delegationCost)
	return true
}

// makeDelegation requires that now was read after a write was counted in Writer.writes.
func (writer *Writer) makeDelegation(now *pb.CommandTime) *heldDelegation {
	d := &heldDelegation{id: delegation.NewID(getWriteUptime(now)), sampleUptime: now.UptimeUs}
	d.request.VolumeIds, d.request.MemberCounts = writer.Delegations.PinVolumes()
	d.request.Id, d.requestedAt = d.id[:], time.Now()
	return d
}

// findUpload returns nil unless the gateway holds the upload.
func (h *holder) findUpload(bucket, key string, id [object.IDSize]byte) *heldUpload {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	u := h.uploads[id]
	if prefetch.LoadValue(u); u != nil && u.bucket == bucket && string(u.key) == key {
		return u
	}
	return nil
}

// observeOutcome keeps u after an unknown outcome, which is nil, so that a retry carries the same change.
func (h *holder) observeOutcome(u *heldUpload, change *pb.DelegationChange, outcome *pb.Outcome) {
	if change != nil && outcome != nil && u.observeOutcome(change, outcome) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.uploads, u.id)
	}
}

// pruneUploads forgets the delegations that their ranges have recalled by now, and returns the earliest start of those that can
// still give a part its write ID, or oldestUptime if that is earlier.
func (h *holder) pruneUploads(oldestUptime int64) int64 {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.uploads, func(_ [object.IDSize]byte, u *heldUpload) bool {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if u.current.isUsable(now) {
			oldestUptime = min(oldestUptime, u.current.sampleUptime)
		}
		return now.Sub(u.current.requestedAt) > 2*delegation.RecallAge
	})
	return oldestUptime
}

// CreateUpload calls propose, which commits command, after it has added the request for a delegation if that may pay off.
func (writer *Writer) CreateUpload(bucket *pb.Bucket, key string, command *pb.Command, propose func() (*pb.Outcome, error)) (*pb.Outcome, error) {
	h, cluster := &writer.holder, writer.Cluster
	// Otherwise only the last part of an upload can be small.
	hasSmallParts := object.IsSmallChunk(chunkcodec.GetEncryptedSize(int(cluster.GetSettings().GetMinPartSize())))
	if !hasSmallParts || writer.Delegations == nil || cluster.GetClusterVersion() < clusterversion.Version6 || !h.trySpendCredit() {
		return propose()
	}
	uptime := cluster.GetTimeSample().GetUptimeUs()
	writer.writes.addWrites(uptime, 1)
	defer writer.writes.addWrites(uptime, -1)
	now, err := writer.Ranges.GetTime(0)
	if err != nil {
		return nil, err
	}
	d := writer.makeDelegation(now)
	command.Delegation = &pb.DelegationChange{Next: &d.request}
	outcome, err := propose()
	if d.grant = outcome.GetGrant(); err == nil && d.grant.GetBucketId() == bucket.Id {
		u := &heldUpload{id: [object.IDSize]byte(outcome.UploadId), bucket: bucket.Name, current: d}
		u.key, u.numbers = append(u.keyStorage[:0], key...), u.numberStorage[:]
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.uploads[u.id] = u
	} else if err == nil && d.grant == nil {
		h.addCredit(delegationCost) // It needs no recall.
	}
	return outcome, err
}

// CloseUpload calls propose, which commits a completion or an abort, after it has added the acknowledged parts to command.
func (writer *Writer) CloseUpload(
	bucket, key string, uploadID [object.IDSize]byte, command *pb.Command, propose func() (*pb.Outcome, error),
) (*pb.Outcome, error) {
	u := writer.holder.findUpload(bucket, key, uploadID)
	if u == nil {
		return propose()
	}
	command.Delegation = u.releaseUpload()
	outcome, err := propose()
	writer.holder.observeOutcome(u, command.Delegation, outcome)
	return outcome, err
}

// isDelegable reports whether the part of w fits delegation.AppendRecord.
func (w *partWrite) isDelegable() bool {
	request := &w.request
	_, isCopy := request.Body.Reader.(CopySource)
	return request.Body.Size > 0 && request.Body.Size < object.SmallChunkLimit &&
		object.IsSmallChunk(chunkcodec.GetEncryptedSize(int(request.Body.Size))) &&
		!isCopy && request.CustomerKey == nil && (request.Token == nil || object.IsPackableToken(request.Token))
}

// startDelegatedWrite precedes the choice of the write ID.
func (c *chunkCommit) startDelegatedWrite(now time.Time) {
	if c.held == nil || c.command.Delegation != nil {
		return
	}
	c.command.Delegation = c.held.startWrite(&c.delegated, c.bucketID, &c.part, now)
}

// sealPartRecord returns pb.ShardHeader.sealed_part.
func (c *chunkCommit) sealPartRecord() []byte {
	write := &c.delegated
	if write.writeID == nil {
		return nil
	}
	write.record = delegation.AppendRecord(write.recordStorage[:0], &c.part, c.command.Token)
	return clusterkey.SealPartRecord(c.aead, write.record)
}

// tryAcknowledge reports whether the stored part is committed without a command. Otherwise it completes that command.
func (c *chunkCommit) tryAcknowledge(isFenced bool, now time.Time) bool {
	write, writer := &c.delegated, c.writer
	if write.delegation == nil {
		return false
	}
	mayAcknowledge := !isFenced && writer.Delegations.CheckGrant(c.rangeKey, write.delegation.grant) == nil
	c.command.Delegation = c.held.finishWrite(write, c.volumeID[0], mayAcknowledge, now, func() *heldDelegation {
		return writer.makeDelegation(c.command.Time)
	})
	return c.command.Delegation == nil
}
