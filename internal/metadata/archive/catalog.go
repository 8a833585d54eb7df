package archive

import (
	"slices"

	"github.com/rangestore/rangestore/internal/archivestore"
)

// chainID identifies the blobs of one range in one epoch.
type chainID struct{ rangeID, epoch uint64 }

func (p Position) getChainID() chainID { return chainID{p.RangeID, p.Epoch} }

// catalog has the stored instances of each name. It omits the names of later formats, which are therefore never deleted.
type catalog map[Name][]archivestore.ListedBlob

func newCatalog(listing archivestore.Listing) catalog {
	c := catalog{}
	for _, blob := range listing.Blobs {
		if name, err := ParseName(blob.Name); err == nil {
			c[name] = append(c[name], blob)
		}
	}
	return c
}

// blobFilter selects the instances that a decision may rely on.
type blobFilter func(archivestore.ListedBlob) bool

func isReadable(blob archivestore.ListedBlob) bool { return blob.State == archivestore.Readable }

// isDurable excludes the result of a failed write, which may be readable without any redundancy.
func isDurable(blob archivestore.ListedBlob) bool { return isReadable(blob) && blob.IsFullyStored }

func mayBeReadable(blob archivestore.ListedBlob) bool {
	return isReadable(blob) || blob.State == archivestore.Unavailable
}

func (c catalog) findBlob(name Name, filter blobFilter) (archivestore.Blob, bool) {
	for _, blob := range c[name] {
		if filter(blob) {
			return blob.Blob, true
		}
	}
	return archivestore.Blob{}, false
}

// hasBlob reports whether filter accepts an instance of name and, for a base, of each piece.
func (c catalog) hasBlob(name Name, filter blobFilter) bool {
	_, isFound := c.findBlob(name, filter)
	for index := 0; isFound && name.Kind == KindBase && index < int(name.Index); index++ {
		_, isFound = c.findBlob(name.MakePieceName(index), filter)
	}
	return isFound
}

// groupNames returns the names of kind that hasBlob accepts.
func (c catalog) groupNames(kind Kind, filter blobFilter) map[chainID][]Name {
	groups := map[chainID][]Name{}
	for name := range c {
		if name.Kind == kind && c.hasBlob(name, filter) {
			groups[name.getChainID()] = append(groups[name.getChainID()], name)
		}
	}
	return groups
}

// findRestorableProgress returns the highest progress that bases and logs restore, by position without progress. The tailSegments
// of a range count only if they include a split, because the checkpoint of the right side then depends on them.
func (c catalog) findRestorableProgress(filter blobFilter, tailSegments map[chainID][]Name) map[Position]uint64 {
	logs, isVisited, highest := c.groupNames(KindLog, filter), map[Position]bool{}, map[Position]uint64{}
	for id, segments := range tailSegments {
		if slices.ContainsFunc(segments, func(segment Name) bool { return segment.RightRangeID != 0 }) {
			logs[id] = append(logs[id], segments...)
		}
	}
	var visitPosition func(Position)
	visitPosition = func(position Position) {
		if isVisited[position] {
			return
		}
		era := Position{position.RangeID, position.Epoch, position.EraID, 0}
		isVisited[position], highest[era] = true, max(highest[era], position.Progress)
		for _, log := range logs[position.getChainID()] {
			if !log.CanAdvance(position) {
				continue
			}
			if visitPosition(log.Position); log.RightRangeID != 0 {
				visitPosition(Position{log.RightRangeID, log.Epoch, log.EraID, log.Progress})
			}
		}
	}
	for _, bases := range c.groupNames(KindBase, filter) {
		for _, base := range bases {
			visitPosition(base.Position)
		}
	}
	return highest
}
