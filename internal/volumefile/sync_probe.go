package volumefile

import (
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// GetSyncTotals returns the totals of the batches and probes since Open.
func (s *Store) GetSyncTotals() *pb.SyncTotals { return s.syncs.GetTotals(s.GetWriteAge()) }

// ProbeSync measures a disk that gets no writes: it syncs one block to a temporary file at path, as a batch would.
func (s *Store) ProbeSync(path string) error {
	defer s.releaseCommitSlot(s.acquireCommitSlot(nil))
	file, err := s.options.FS.CreateFile(path)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if err = errors.Join(file.WriteAt([][]byte{AllocateBlocks(BlockSize)}, 0), file.Sync()); err == nil {
		s.syncs.RecordSync(startedAt, BlockSize)
	}
	return errors.Join(err, file.Close(), s.options.FS.RemoveFile(path))
}
