package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

// A fenced replica that its recovery has not surveyed may have the last copy of acknowledged writes. Before it is deleted or
// overwritten, its pb.FencedReplicaRecord, its log and its records are exported as one Pebble table. The store never reads or deletes that.
// Of a surveyed replica, the rebuild omits only entries that are not proven committed, so its export has no records.
const (
	exportDirectory = "fenced"
	// systemExportPrefix begins the name of an export of the system range that may have a wrapped cluster key.
	systemExportPrefix = "system-"
	// maxExportFillPercent is the usage of the file system that an export may reach. The replica is deleted right afterwards.
	maxExportFillPercent = 99
)

// MarkReplicasSurveyed records that the recovery with epoch has the replicas that it has fenced among its possible sources.
// The log of such a replica is exported only if needsExport accepts one of its unapplied commands. An export of the system range
// omits the applied entries unless hasWrappedKey accepts an unapplied one, so that it delays no rotation of the secret.
func (s *Store) MarkReplicasSurveyed(epoch uint64, needsExport, hasWrappedKey func(key keys.RangeKey, command []byte) bool) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, fenced := range s.fenced.listReplicas() {
		if fenced.FenceEpoch == epoch {
			fenced = fenced.CloneVT()
			fenced.IsSurveyed, fenced.HasKeylessExport = true, isSystemReplica(fenced)
			err := visitUnappliedSegments(s.db, fenced, func(segment *pb.ArchiveSegment) error {
				fenced.HasUnappliedCommands = fenced.HasUnappliedCommands || containsCommand(segment.Steps, needsExport)
				fenced.HasKeylessExport = fenced.HasKeylessExport && !containsCommand(segment.Steps, hasWrappedKey)
				return nil
			})
			if err != nil && !engine.IsCorruption(err) {
				return err
			}
			fenced.HasKeylessExport = fenced.HasKeylessExport && err == nil
			s.fenced.putReplica(fenced)
			if err := engine.PutRecord(batch, makeLocalKey(prefixFenced, fenced.Range.RangeId), fenced); err != nil {
				return err
			}
		}
	}
	return s.syncs.commitSynced(batch)
}

func containsCommand(steps []byte, isSelected func(key keys.RangeKey, command []byte) bool) bool {
	for remaining := (packed.Decoder{Data: steps}); len(remaining.Data) > 0 && !remaining.IsMalformed; {
		for step := (packed.Decoder{Data: remaining.ReadField()}); len(step.Data) > 0 && !step.IsMalformed; {
			if key, command := step.ReadField(), step.ReadField(); isSelected(key, command) {
				return true
			}
		}
	}
	return false
}

func isSystemReplica(fenced *pb.FencedReplicaRecord) bool {
	return getSpan(fenced.Range).Start.GetSpace() == keys.SpaceSystem
}

// exportFencedReplica returns once the export is durable, unless none is needed. After an error the replica must be kept.
func (s *Store) exportFencedReplica(fenced *pb.FencedReplicaRecord, view pebble.Reader) error {
	e, name := s.engine, fmt.Sprintf("%016x.sst", fenced.Range.RangeId)
	if isSystemReplica(fenced) && !fenced.HasKeylessExport {
		name = systemExportPrefix + name
	}
	path := e.GetPath(exportDirectory, name)
	if _, err := e.FS.Stat(path); err == nil || fenced.IsSurveyed && !fenced.HasUnappliedCommands || fenced.Applied.IsDamaged {
		return nil
	}
	bounds := listFencedReplicaBounds(fenced)
	if fenced.IsSurveyed {
		recordBounds, _ := getFencedBounds(fenced)
		bounds = slices.DeleteFunc(bounds, func(bound pebble.KeyRange) bool {
			return slices.ContainsFunc(recordBounds, func(other pebble.KeyRange) bool { return bytes.Equal(bound.Start, other.Start) })
		})
		for index, bound := range bounds {
			if rangeID := fenced.Range.RangeId; fenced.HasKeylessExport && bytes.Equal(bound.Start, makeEntryKey(rangeID, 0)) {
				bounds[index].Start = makeEntryKey(rangeID, fenced.Applied.Index+1)
			}
		}
	} else if disk := s.DescribeDisk(); disk.CapacityBytes > 0 &&
		100*(disk.CapacityBytes-disk.AvailableBytes+fenced.Applied.Size) > maxExportFillPercent*disk.CapacityBytes {
		return object.NewError(object.StorageFull, "the disk lacks space to export %d bytes to %q", fenced.Applied.Size, path)
	}
	err := e.ExportTable(fmt.Sprintf("%016x", s.newID()), path, func(addRecord func(key, value []byte) error) error {
		for _, bound := range bounds {
			if err := engine.ScanRecords(view, bound.Start, bound.End, addRecord); engine.IsCorruption(err) {
				s.logger.Error("the export of a fenced replica is incomplete", "path", path, "error", err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.logger.Warn("exported a fenced replica; it may hold writes that the cluster has lost", "path", path, "has_records", !fenced.IsSurveyed,
		"start_key", getSpan(fenced.Range).Start, "progress", fenced.Applied.Progress)
	return nil
}

// ListKeptFiles describes the exports and the quarantined stores, which only an operator deletes. DescribeIntegrity repeats its last result.
func (s *Store) ListKeptFiles() (kept *pb.IntegrityStatus, err error) {
	names, err := s.engine.FS.List(s.engine.GetPath(exportDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	kept = &pb.IntegrityStatus{ExportedReplicaCount: uint32(len(names))}
	for _, name := range names {
		if strings.HasPrefix(name, systemExportPrefix) {
			kept.SystemExportPaths = append(kept.SystemExportPaths, s.engine.GetPath(exportDirectory, name))
		}
	}
	if kept.QuarantinePaths, err = s.ListQuarantines(); err != nil {
		return nil, err
	}
	s.fenced.keptFiles.Store(kept)
	return kept, nil
}

// checkFencedSystemReplicas fails while the store has a fenced replica of the system range, whose values cannot be overwritten.
func (s *Store) checkFencedSystemReplicas() error {
	if slices.ContainsFunc(s.fenced.listReplicas(), isSystemReplica) {
		return errors.New("a fenced replica of the system range is kept until its replacement has a leader")
	}
	return nil
}
