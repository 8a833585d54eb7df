package marks

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// updateStorageSets adopts the sets of the latest lease request, and reports whether they have changed. It requires the mutex.
func (k *Keeper) updateStorageSets() bool {
	sets := k.grantor.GetStorageSets()
	if slices.EqualFunc(sets, k.storageSets.GetSets(), (*pb.StorageSet).EqualVT) {
		return false
	}
	k.storageSets = &pb.StorageSetRecord{Number: k.storageSets.GetNumber() + 1, Sets: sets}
	k.unwrittenSets = k.storageSets
	return true
}

// mergeStorageSets takes pb.WitnessFrame.StorageSets, which may be empty. It requires the mutex.
func (k *Keeper) mergeStorageSets(encoded []byte) {
	if record := (&pb.StorageSetRecord{}); record.UnmarshalVT(encoded) == nil && record.Number > k.storageSets.GetNumber() {
		k.storageSets = record
	}
}
