package volumeplanner

import "github.com/rangestore/rangestore/internal/object"

const volumePageSize, slabSize = 256, 1024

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
	// Volumes are never freed, so they and their first slots are allocated in slabs. That shortens each garbage collection.
	freeVolumes []volume
	freeSlots   []*disk
}

// getVolume returns nil for an unknown ID.
func (t *volumeTable) getVolume(id uint64) *volume {
	if page := t.pagesByNumber[id/volumePageSize]; page != nil {
		return page[id%volumePageSize]
	}
	return nil
}

// addVolume requires an unknown ID. The volume has no slots yet, and capacity for slotCount.
func (t *volumeTable) addVolume(id uint64, slotCount int) *volume {
	if len(t.freeVolumes) == 0 {
		t.freeVolumes = make([]volume, slabSize)
	}
	if len(t.freeSlots) < slotCount {
		t.freeSlots = make([]*disk, slabSize*slotCount)
	}
	v := &t.freeVolumes[0]
	v.id, v.disks = id, t.freeSlots[:0:slotCount]
	t.freeVolumes, t.freeSlots = t.freeVolumes[1:], t.freeSlots[slotCount:]
	page := t.pagesByNumber[v.id/volumePageSize]
	if page == nil {
		page = &volumePage{}
		t.pagesByNumber[v.id/volumePageSize], t.pages = page, append(t.pages, page)
	}
	page[v.id%volumePageSize] = v
	if t.volumeCount++; object.IsArchiveVolume(v.id) {
		t.archiveVolumes = append(t.archiveVolumes, v)
	}
	return v
}
