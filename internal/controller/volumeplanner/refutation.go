package volumeplanner

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// maxRefutationWriteCount bounds the concurrent record writes at the end of a scan.
const maxRefutationWriteCount = 64

// getUnstoredRefutations returns the slots that result refutes and that pb.Volume.RefutedSlots can name but does not.
func (s *scheduler) getUnstoredRefutations(v scannedVolume, result *referencescan.Result) slotset.Set {
	if s.version < clusterversion.Version5 {
		return 0
	}
	return result.IncompleteSlots & v.online & v.getEvidence().GetScanningSlots() &^ v.storedRefutedSlots
}

// storeRefutations writes the refutations of results to the records before any part of those results takes effect, so
// a failover equals a scan that never ended. It does not wait for a running task of a volume, whose own write then fails.
// It returns each record that it has written, by the index of its volume in scanned.
func (s *scheduler) storeRefutations(ctx context.Context, scanned []scannedVolume, results []referencescan.Result) []*pb.Volume {
	records := make([]*pb.Volume, len(scanned))
	var writes errgroup.Group
	writes.SetLimit(maxRefutationWriteCount)
	for index, v := range scanned {
		if results[index].IncompleteSlots == 0 {
			continue
		}
		var slots slotset.Set
		var generation uint64
		s.runLocked(func() { slots, generation = s.getUnstoredRefutations(v, &results[index]), v.generation })
		if slots == 0 {
			continue
		}
		writes.Go(func() error {
			record, err := s.records.GetVolume(ctx, v.id)
			if err != nil || record.Generation != generation {
				return err
			}
			record = record.CloneVT()
			record.Generation, record.RefutedSlots = generation+1, record.RefutedSlots|uint64(slots)
			if err = s.records.PutVolume(ctx, record); err == nil {
				records[index] = record
			}
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		s.logger.Debug("the refutations of a scan were not all stored", "error", err)
	}
	return records
}
