package referencescan

import (
	"slices"

	"github.com/rangestore/rangestore/internal/object"
)

// Loss identifies the set of lost chunks of one volume.
type Loss struct {
	// Count and Digest are Result.LostCount and Result.LostDigest.
	Count, Digest uint64
	// NamedChunks has those of the chunks that are in Report.LostChunks.
	NamedChunks []LostChunk
}

// IsSubsetOf reports whether superset is known to have every chunk of l: the sets are equal, or both name each chunk of l.
func (l Loss) IsSubsetOf(superset Loss) bool {
	if l.Count == superset.Count {
		return l.Digest == superset.Digest
	}
	isNamed := make(map[uint64]bool, len(superset.NamedChunks))
	for _, chunk := range superset.NamedChunks {
		isNamed[object.HashChunk(chunk.WriteID, chunk.Index)] = true
	}
	isOther := func(chunk LostChunk) bool { return !isNamed[object.HashChunk(chunk.WriteID, chunk.Index)] }
	return uint64(len(l.NamedChunks)) == l.Count && !slices.ContainsFunc(l.NamedChunks, isOther)
}
