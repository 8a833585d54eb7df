package witnessstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	joinPollInterval  = 20 * time.Millisecond
	loadRetryInterval = time.Second
)

// loadState returns once the node belongs to a cluster and has read or replaced its state, or nil once ctx has ended.
func (s *Store) loadState(ctx context.Context) *stateFiles {
	markStarted := sync.OnceFunc(func() { close(s.started) })
	for !s.hasJoined() {
		// A failed disk may belong to the cluster.
		s.isUnreadable.Store(slices.ContainsFunc(s.options.Disks.ListDisks(), (*pb.DiskReport).GetIsFailed))
		markStarted()
		if clock.WaitForDuration(ctx, joinPollInterval) != nil {
			return nil
		}
	}
	for hasLogged := false; ; hasLogged = true {
		files, err := s.readState()
		if err == nil {
			err = s.copies.mergeAtStart(ctx, files.isIntact)
		}
		s.isUnreadable.Store(err != nil)
		markStarted()
		if err == nil {
			return files
		}
		if !hasLogged {
			s.options.Logger.Error("the witness state is unreadable; the node abstains as a witness", "error", err)
		}
		if clock.WaitForDuration(ctx, loadRetryInterval) != nil {
			return nil
		}
	}
}

// readState merges what the files hold. It fails only if their content may still be intact.
func (s *Store) readState() (*stateFiles, error) {
	addressHash := sha256.Sum256([]byte(s.options.Address))
	name := fmt.Sprintf("witness-%016x-%x", s.options.Disks.GetClusterID(), addressHash[:8])
	files := &stateFiles{id: object.NewRandomID()}
	refusal := errors.New("no state-dir is accessible")
	for _, directory := range s.options.Directories {
		path := filepath.Join(directory, name)
		stateFrames, err := readFrames(s.options.FS, path)
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
			files.paths = append(files.paths, path)
		case diskerror.ClassifyError(err) == diskerror.Refused:
			refusal = errors.Join(refusal, err) // The directory may be another user's.
		case err != nil && !diskerror.IsDamage(err):
			return nil, err
		default:
			files.paths = []string{path}
			return files, s.mergeStateFiles(files, stateFrames)
		}
	}
	if len(files.paths) == 0 {
		return nil, refusal
	}
	return files, nil
}

// mergeStateFiles gives files the stored ID, unless a boot, a fence or the set is lost, or the marks file is missing.
// Its unreadable blocks are skipped like damaged ones.
func (s *Store) mergeStateFiles(files *stateFiles, stateFrames []*pb.WitnessFrame) error {
	markFrames, marksErr := readFrames(s.options.FS, files.paths[0]+marksSuffix)
	if marksErr != nil && !diskerror.IsDamage(marksErr) {
		return marksErr
	}
	if err := s.loadKey(slices.Concat(stateFrames, markFrames)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, frame := range markFrames {
		marks, _ := openMarks(frame, s.options.GetKey()) // Marks that no key opens are lost like those of a damaged frame.
		s.mergeState(&pb.WitnessState{Marks: marks})
	}
	if len(stateFrames) > 0 {
		frame := stateFrames[0]
		fences, isComplete := openMarks(frame, s.options.GetKey())
		s.mergeState(&pb.WitnessState{Stamp: frame.State.GetStamp(), Boots: frame.State.GetBoots(), Marks: fences,
			Dates: frame.State.GetDates(), Exemptions: frame.State.GetExemptions()})
		s.mergeStorageSets(frame.StorageSets)
		if id := frame.State.GetStamp().GetWitnessId(); id != 0 && isComplete && !errors.Is(marksErr, fs.ErrNotExist) {
			files.id, files.isIntact, s.table.ID = id, true, id
			return nil
		}
	}
	s.options.Logger.Warn("the witness state is damaged, so the node is a new witness", "path", files.paths[0])
	return nil
}

// loadKey fails if frames need the cluster key, and a disk that may hold it cannot be read.
func (s *Store) loadKey(frames []*pb.WitnessFrame) (err error) {
	if !slices.ContainsFunc(frames, func(frame *pb.WitnessFrame) bool { return len(frame.SealedMarks) > 0 }) {
		return nil
	}
	for _, disk := range s.options.Disks.ListDisks() {
		if s.options.GetKey() == nil && !disk.IsFailed {
			err = errors.Join(err, s.options.ReloadKey(disk.Path))
		}
	}
	if s.options.GetKey() != nil {
		return nil
	}
	return err
}
