package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const maxCachedStatusCount = 1 << 14

// encryptionCache holds, by content ID, whether all parts of a completed upload are encrypted. That never changes.
type encryptionCache struct {
	mutex    sync.Mutex
	statuses map[uploadID]bool
}

func (c *encryptionCache) getStatus(id uploadID) (isEncrypted, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isEncrypted, found = c.statuses[id]
	return isEncrypted, found
}

func (c *encryptionCache) setStatus(id uploadID, isEncrypted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.statuses == nil || len(c.statuses) == maxCachedStatusCount {
		c.statuses = map[uploadID]bool{}
	}
	c.statuses[id] = isEncrypted
}

// HasPlainBytes reports whether the disks hold bytes of part in plain text, because it was written in format 1.
func HasPlainBytes(part *pb.Part) bool {
	return part.Encryption == pb.PartEncryption_PART_ENCRYPTION_NONE && part.Size > 0
}

// isContentEncrypted reports whether no part of a version has plain bytes. knownParts are some of them; for a PutObject,
// whose partCount is 0, they must have its part unless that is empty.
func (g *Gateway) isContentEncrypted(ctx context.Context, key keys.RangeKey, id uploadID, partCount uint32, knownParts []*pb.Part) (bool, error) {
	if slices.ContainsFunc(knownParts, HasPlainBytes) {
		return false, nil
	} else if len(knownParts) >= int(partCount) || id.hasFlag(uploadIsEncrypted) {
		return true, nil
	} else if isEncrypted, found := g.encryptionCache.getStatus(id); found {
		return isEncrypted, nil
	}
	isEncrypted, visitedCount := true, uint32(0)
	err := g.visitParts(ctx, key, slices.Clone(id[:]), func(part *pb.Part) {
		isEncrypted, visitedCount = isEncrypted && !HasPlainBytes(part), visitedCount+1
	})
	if err != nil || visitedCount != partCount {
		return false, err
	}
	g.encryptionCache.setStatus(id, isEncrypted)
	return isEncrypted, nil
}
