package gateway

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// HasPlainBytes reports whether the disks hold bytes of part in plain text, because it was written in format 1.
func HasPlainBytes(part *pb.Part) bool {
	return part.Encryption == pb.PartEncryption_PART_ENCRYPTION_NONE && part.Size > 0
}

// isContentEncrypted reports whether no part of a version has plain bytes. knownParts are some of them; for a PutObject,
// whose partCount is 0, they must have its part unless that is empty.
func (g *Gateway) isContentEncrypted(
	ctx context.Context, key keys.RangeKey, id uploadID, partCount uint32, knownParts []*pb.Part,
) (bool, error) {
	if slices.ContainsFunc(knownParts, HasPlainBytes) {
		return false, nil
	} else if len(knownParts) >= int(partCount) || id.hasFlag(uploadIsEncrypted) {
		return true, nil
	} else if isEncrypted, found := g.encryptedContents.getStatus(id); found {
		return isEncrypted, nil
	}
	isEncrypted, visitedCount := true, uint32(0)
	err := g.visitParts(ctx, key, slices.Clone(id[:]), func(part *pb.Part) {
		isEncrypted, visitedCount = isEncrypted && !HasPlainBytes(part), visitedCount+1
	})
	if err != nil || visitedCount != partCount {
		return false, err
	}
	g.encryptedContents.setStatus(id, isEncrypted)
	return isEncrypted, nil
}
