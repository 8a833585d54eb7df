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
// It is of cluster version 3.
var RegisterBoot = rpc.NewMethod[pb.BootRequest, pb.BootResponse](183, rpc.LaneCommand)

// RegisterBoot answers request from memory, and reports whether that has changed the table.
func (t *Table) RegisterBoot(request *pb.BootRequest) (response *pb.BootResponse, hasChanged bool) {
	stored := t.boots[request.Entry.GetStoreId()]
	if added := request.Entry.CloneVT(); !request.IsReadOnly && isReplacement(added, stored) {
		if stored.GetMayBeOutdated() {
			stored = nil
			delete(t.boots, added.StoreId)
		}
		if added.ReplacedBootId = stored.GetBootId(); added.ReplacedBootId == added.BootId {
			added.ReplacedBootId = stored.GetReplacedBootId()
		}
		t.MergeBoot(added)
		stored, hasChanged = added, true
	}
	if !request.IsReadOnly {
		t.observeBoot(request.Entry)
	}
	response = &pb.BootResponse{Entry: stored, ObservedBootIds: t.observedBootIDs[request.Entry.GetStoreId()]}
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

// ListDepartedAddresses returns the witnesses of entry that are not among storageNodes, or none if those are unknown.
func ListDepartedAddresses(entry *pb.BootEntry, storageNodes []*pb.NamedAddress) []string {
	if len(storageNodes) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(entry.GetWitnessAddresses()), func(address string) bool {
		return slices.ContainsFunc(storageNodes, func(node *pb.NamedAddress) bool { return node.Address == address })
	})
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
	if number := t.boots[added.StoreId].GetNumber(); added.Number > number || added.Number == number && added.MayBeOutdated {
		t.boots[added.StoreId] = added
	}
}

// isReplacement reports whether added is later than stored, or is the same boot, which has registered again and so is still the latest.
func isReplacement(added, stored *pb.BootEntry) bool {
	return added.GetNumber() > stored.GetNumber() ||
		stored.GetMayBeOutdated() && added.GetNumber() == stored.Number && added.GetBootId() == stored.BootId
}

// MarkBootsOutdated sets MayBeOutdated in every entry.
func (t *Table) MarkBootsOutdated() {
	for storeID, entry := range t.boots {
		t.boots[storeID] = entry.CloneVT()
		t.boots[storeID].MayBeOutdated = true
	}
}

// ListBoots returns the latest entry of every store.
func (t *Table) ListBoots() []*pb.BootEntry { return slices.Collect(maps.Values(t.boots)) }
