package witnessstore

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	marksSuffix = ".marks"
	// A mark is written at once, or after writeInterval under load, and synced within syncInterval.
	writeInterval = 250 * time.Millisecond
	syncInterval  = time.Second
)

// stateFiles are the two files of a witness. The state file has one frame with the ID, the set, the boots, the exemptions and the
// fences, and is replaced atomically, so that no crash looks like damage. Marks are appended to the other, which is created first.
type stateFiles struct {
	id uint64
	// isIntact is set if id was read from the state file.
	isIntact bool
	// paths are the candidates for the state file. One remains after the first write.
	paths []string
	// marks is nil before the first write, and after an error.
	marks *markFile
	// stateFrame is the last one that was written.
	stateFrame *pb.WitnessFrame
	// hasKey is false if the files omit the marks that name objects.
	hasKey, hasUnsyncedMarks bool
	hasPlannedMove           bool
}

// runWrites returns after a last sync once ctx has ended. writeContext ends when Run abandons it.
func (s *Store) runWrites(ctx, writeContext context.Context, files *stateFiles) {
	defer files.closeMarks()
	syncTicks := time.NewTicker(syncInterval)
	defer syncTicks.Stop()
	// Exactly one of these is not nil.
	marksChanged, pauseEnded := s.marksChanged, (<-chan time.Time)(nil)
	for s.writeFiles(writeContext, files, true); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-s.stateChanged:
			s.writeFiles(writeContext, files, false)
		case <-syncTicks.C:
			if files.marks != nil && !files.isInPlace(s.options.FS) {
				s.options.Logger.Warn("the witness state was removed or damaged, and is written again", "path", files.paths[0])
				files.closeMarks()
			}
			s.planMove(files)
			s.writeFiles(writeContext, files, true)
		case <-marksChanged:
			marksChanged, pauseEnded = nil, time.After(writeInterval)
			s.writeFiles(writeContext, files, false)
		case <-pauseEnded:
			marksChanged, pauseEnded = s.marksChanged, nil
		}
	}
	s.writeFiles(writeContext, files, true)
}

// pendingWrite is what one write adds to the files.
type pendingWrite struct {
	changeCount uint64
	// stateFrame is nil if that file is current.
	stateFrame *pb.WitnessFrame
	marks      []*pb.Mark
	// replacesMarks is set if marks are all marks.
	replacesMarks bool
}

func (s *Store) writeFiles(ctx context.Context, files *stateFiles, syncsMarks bool) {
	write := s.takePendingWrite(files)
	var err error
	for _, path := range files.paths {
		// A state file may exist after an error too, and would hide a later candidate from the next start.
		if err = s.writeToPath(ctx, files, path, write, syncsMarks); files.marks != nil {
			files.paths = []string{path}
			break
		}
	}
	if err != nil {
		files.closeMarks()
	} else if write.stateFrame != nil && s.isPreferredPath(files.paths[0]) {
		s.isInPreferredDirectory.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.table.ID, s.syncedCount = files.id, write.changeCount
	} else if !s.hasWriteFailed {
		s.options.Logger.Error("writing the witness state failed, and will be retried; state-dir must be writable", "error", err)
	}
	s.hasWriteFailed, s.writeStart = err != nil, time.Time{}
	close(s.writeEnded)
	s.writeEnded = make(chan struct{})
	if write.stateFrame != nil {
		s.copies.updateDue.NotifyWaiter()
	}
}

func (s *Store) takePendingWrite(files *stateFiles) pendingWrite {
	key, clusterID := s.options.GetKey(), s.getClusterID()
	isOutdated := files.marks == nil || key != nil && !files.hasKey
	files.hasKey = key != nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeStart = time.Now()
	write := pendingWrite{changeCount: s.changeCount, replacesMarks: isOutdated || s.needsMarksRewrite || files.marks.needsRewrite()}
	if write.replacesMarks {
		write.marks = s.table.ListProgressMarks()
	} else {
		write.marks = slices.Collect(maps.Values(s.unwrittenMarks))
	}
	clear(s.unwrittenMarks)
	s.needsMarksRewrite = false
	if isOutdated || s.syncedCount < s.changeCount {
		state := s.table.GetStateWithoutMarks()
		write.stateFrame = sealMarks(clusterID, state.Marks, key)
		state.Stamp.WitnessId, state.Marks = files.id, nil
		write.stateFrame.State, write.stateFrame.StorageSets = state, s.encodeStorageSets()
	}
	return write
}

func (s *Store) writeToPath(ctx context.Context, files *stateFiles, path string, write pendingWrite, syncsMarks bool) (err error) {
	frames := s.encodeMarks(write.marks)
	if write.replacesMarks {
		files.closeMarks()
		if err = s.options.FS.MakeDirectory(filepath.Dir(path)); err == nil {
			files.marks, err = createFile(ctx, s.options.FS, path+marksSuffix, frames)
		}
	} else {
		files.hasUnsyncedMarks = files.hasUnsyncedMarks || len(frames) > 0
		if err = files.marks.appendFrames(frames); err == nil && syncsMarks && files.hasUnsyncedMarks {
			files.hasUnsyncedMarks, err = false, files.marks.Sync()
		}
	}
	if err != nil || write.stateFrame == nil {
		return err
	}
	files.stateFrame = write.stateFrame
	return replaceFile(ctx, s.options.FS, path, []*pb.WitnessFrame{write.stateFrame})
}

func (s *Store) encodeMarks(marks []*pb.Mark) (frames []*pb.WitnessFrame) {
	for batch := range slices.Chunk(marks, maxFrameMarkCount) {
		frames = append(frames, sealMarks(s.getClusterID(), batch, s.options.GetKey()))
	}
	return frames
}

// isInPlace reports whether the next start would find the last write. A loss would otherwise show only when the state is needed.
func (f *stateFiles) isInPlace(fileSystem volumefile.FS) bool {
	frames, stateErr := readFrames(fileSystem, f.paths[0])
	size, marksErr := f.marks.GetSizeAt(f.paths[0] + marksSuffix)
	if err := errors.Join(stateErr, marksErr); err != nil {
		return !diskerror.IsDamage(err)
	}
	return len(frames) > 0 && frames[0].EqualVT(f.stateFrame) && size == f.marks.size
}

func (f *stateFiles) closeMarks() {
	if f.marks != nil {
		_ = f.marks.Close() // The file is synced, or is about to be replaced.
		f.marks = nil
	}
}
