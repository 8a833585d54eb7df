package witness

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// maxObservedBootCount bounds pb.BootResponse.ObservedBootIds.
const maxObservedBootCount = 4

// RegisterBoot returns the latest boot of a metadata store that a storage node knows, after syncing a later one.
var RegisterBoot = rpc.NewMethod[pb.BootRequest, pb.BootResponse](183, rpc.LaneCommand)

// RegisterBoot answers request from memory, and reports whether that has changed the table.
func (t *Table) RegisterBoot(request *pb.BootRequest) (response *pb.BootResponse, hasChanged bool) {
	stored := t.boots[request.Entry.GetStoreId()]
	if added := request.Entry.CloneVT(); !request.IsReadOnly && added.GetNumber() > stored.GetNumber() {
		if added.ReplacedBootId = stored.GetBootId(); added.ReplacedBootId == added.BootId {
			added.ReplacedBootId = stored.GetReplacedBootId()
		}
		t.MergeBoot(added)
		stored, hasChanged = added, true
	}
	if !request.IsReadOnly {
		t.observeBoot(request.Entry)
	}
	response = &pb.BootResponse{Entry: stored, ObservedBootIds: t.observedBootIDs[request.Entry.GetStoreId()], Stamp: t.MakeStamp()}
	for _, span := range request.Spans {
		for _, mark := range t.listOverlapping(GetSpan(span)) {
			if GetRebuildEpoch(mark.Epoch) > span.History.GetEpoch() {
				response.Fences = append(response.Fences, MakeFence(GetSpan(mark), mark.Epoch))
			}
			if mark.RangeId != 0 {
				response.Marks = append(response.Marks, &pb.Mark{Epoch: mark.Epoch, Progress: mark.Progress,
					RangeId: mark.RangeId, Term: mark.Term, Index: mark.Index, Eras: mark.Eras,
					ProgressTerm: mark.ProgressTerm, ProgressIndex: mark.ProgressIndex})
			}
		}
	}
	return response, hasChanged
}

func (t *Table) observeBoot(entry *pb.BootEntry) {
	if t.observedBootIDs == nil {
		t.observedBootIDs = map[uint64][]uint64{}
	}
	if earlier := t.observedBootIDs[entry.GetStoreId()]; !slices.Contains(earlier, entry.GetBootId()) {
		t.observedBootIDs[entry.GetStoreId()] = append([]uint64{entry.GetBootId()}, earlier[:min(len(earlier), maxObservedBootCount-1)]...)
	}
}

// MergeBoot keeps added unless the table has a later entry of its store.
func (t *Table) MergeBoot(added *pb.BootEntry) {
	if t.boots == nil {
		t.boots = map[uint64]*pb.BootEntry{}
	}
	if added.Number > t.boots[added.StoreId].GetNumber() {
		t.boots[added.StoreId] = added
	}
}

// ListBoots returns the latest entry of every store.
func (t *Table) ListBoots() []*pb.BootEntry { return slices.Collect(maps.Values(t.boots)) }
