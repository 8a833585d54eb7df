package volumeplanner

import "github.com/rangestore/rangestore/internal/object"

const volumePageSize = 256

// volumePage has the volumes whose IDs differ only in their remainder by volumePageSize.
type volumePage [volumePageSize]*volume

// volumeTable finds volumes by ID. Unlike a map it lets a pass stop and continue, and consecutive IDs share cache lines.
type volumeTable struct {
	pagesByNumber map[uint64]*volumePage
	// pages only grows.
	pages       []*volumePage
	volumeCount int
	// archiveVolumes includes tombstones.
	archiveVolumes []*volume
}

// getVolume returns nil for an unknown ID.
func (t *volumeTable) getVolume(id uint64) *volume {
	if page := t.pagesByNumber[id/volumePageSize]; page != nil {
		return page[id%volumePageSize]
	}
	return nil
}

// addVolume requires an unknown ID.
func (t *volumeTable) addVolume(v *volume) {
	page := t.pagesByNumber[v.id/volumePageSize]
	if page == nil {
		page = &volumePage{}
		t.pagesByNumber[v.id/volumePageSize], t.pages = page, append(t.pages, page)
	}
	page[v.id%volumePageSize] = v
	if t.volumeCount++; object.IsArchiveVolume(v.id) {
		t.archiveVolumes = append(t.archiveVolumes, v)
	}
}
