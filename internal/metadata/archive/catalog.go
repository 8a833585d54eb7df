package archive

import (
	"github.com/rangestore/rangestore/internal/archivestore"
)

// chainID identifies the blobs of one range in one epoch.
type chainID struct{ rangeID, epoch uint64 }

func (p Position) getChainID() chainID { return chainID{p.RangeID, p.Epoch} }

// catalog has the stored instances of each name.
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
