package volumeplanner

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const (
	// maxRefutationWriteCount bounds the concurrent record writes at the end of a scan.
	maxRefutationWriteCount = 64
	withdrawalTimeout       = 5 * time.Second
)

// getUnstoredRefutations returns the slots that result refutes and that pb.Volume.RefutedSlots does not name.
func (v scannedVolume) getUnstoredRefutations(result *referencescan.Result) slotset.Set {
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
		s.runLocked(func() {
			if s.version >= clusterversion.Version5 {
				slots, generation = v.getUnstoredRefutations(&results[index]), v.generation
			}
		})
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

// withdrawRefutedComparisons makes the nodes forget the comparisons of the disks with a refutation that no record has, so that the
// next term compares them again. It returns, for each such disk, whether that has succeeded. It raises their repairCount, so that
// no comparison is recorded until the caller has applied the results and lowers it.
func (s *scheduler) withdrawRefutedComparisons(ctx context.Context, scanned []scannedVolume, results []referencescan.Result,
	records []*pb.Volume,
) map[*disk]bool {
	withdrawals := map[*disk]bool{}
	for index, v := range scanned {
		if results[index].IncompleteSlots == 0 {
			continue
		}
		s.runLocked(func() {
			for slot := range (v.getUnstoredRefutations(&results[index]) &^ slotset.Set(records[index].GetRefutedSlots())).ListSlots() {
				d := v.disks[slot]
				if _, isListed := withdrawals[d]; !isListed {
					withdrawals[d] = !d.isInspecting // A running request could record the comparison again.
					d.repairCount++
					d.withdrawComparison()
				}
			}
		})
	}
	var calls errgroup.Group
	calls.SetLimit(maxRefutationWriteCount)
	for _, d := range slices.Collect(maps.Keys(withdrawals)) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, withdrawalTimeout)
			defer cancel()
			_, err := s.storage.ExchangeComparedBoot(ctx, d.node.address, &pb.ComparedBoot{DiskId: d.id, BootId: repair.WithdrawnBootID})
			s.runLocked(func() { withdrawals[d] = withdrawals[d] && err == nil })
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		s.logger.Debug("the comparisons that a scan has refuted were not all withdrawn", "error", err)
	}
	return withdrawals
}
