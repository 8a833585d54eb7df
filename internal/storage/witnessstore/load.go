package witnessstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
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
		if !s.adoptPeerCluster() && clock.WaitForDuration(ctx, joinPollInterval) != nil {
			return nil
		}
	}
	for hasLogged := false; ; hasLogged = true {
		files, err := s.readState(ctx)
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

// adoptPeerCluster lets a node whose data disks are all new or failed answer with its state, for which the controller may be
// waiting. The directories may also have states of former clusters at this address, so the other nodes have to name the cluster.
// Before the first witness set, a witness counts only with its disks.
func (s *Store) adoptPeerCluster() bool {
	clusterID := s.options.Peers.GetClusterID()
	hasWitnessSet := func(path string) bool {
		frames, _ := readFrames(s.options.FS, path)
		return len(frames) > 0 && frames[0].State.GetStamp().GetSet() != nil
	}
	if clusterID == 0 || !slices.ContainsFunc(s.listStatePaths(clusterID, s.options.Directories, s.options.FallbackDirectories), hasWitnessSet) ||
		!s.options.Peers.RestrictToCluster(clusterID) {
		return false
	}
	s.adoptedClusterID.Store(clusterID)
	return true
}

// readState merges what the files hold. It fails only if their content may still be intact.
func (s *Store) readState(ctx context.Context) (*stateFiles, error) {
	files := &stateFiles{id: object.NewRandomID()}
	refusal := errors.New("no state-dir is accessible")
	for _, path := range s.listStatePaths(s.getClusterID(), s.options.Directories, s.options.FallbackDirectories) {
		stateFrames, err := readFrames(s.options.FS, path)
		if len(stateFrames) > 0 && stateFrames[0].State.GetStamp().GetSet() != nil && s.copies.hasClusterReturnedToVersion4(ctx) {
			s.options.Logger.Warn("the cluster was restored to cluster version 4, so the node discards its later witness state", "path", path)
			if err = s.removeStateFiles(path); err != nil {
				return nil, err
			}
			err = fs.ErrNotExist
		}
		switch {
		case isMissing(err):
			files.paths = append(files.paths, path)
		case diskerror.ClassifyError(err) == diskerror.Refused:
			refusal = errors.Join(refusal, err) // The directory may be another user's.
		case err != nil && !diskerror.IsDamage(err):
			return nil, err
		default:
			candidates := slices.Concat(files.paths, []string{path})
			files.paths = []string{path}
			if err = s.mergeStateFiles(ctx, files, stateFrames); !files.isIntact && !s.isPreferredPath(path) {
				files.paths = candidates // The damage may be that of a failed data disk.
			}
			return files, err
		}
	}
	if len(files.paths) == 0 {
		return nil, refusal
	}
	return files, nil
}

// mergeStateFiles gives files the stored ID, unless a boot, a fence or the set is lost, or the marks file is missing.
// Its unreadable blocks are skipped like damaged ones.
func (s *Store) mergeStateFiles(ctx context.Context, files *stateFiles, stateFrames []*pb.WitnessFrame) error {
	markFrames, marksErr := readFrames(s.options.FS, files.paths[0]+marksSuffix)
	if marksErr != nil && !diskerror.IsDamage(marksErr) {
		return marksErr
	}
	frames := slices.Concat(stateFrames, markFrames)
	keyErr := s.loadKey(frames)
	if len(stateFrames) > 0 && hasSealedMarks(frames) {
		if s.fetchKey(ctx, stateFrames[0].State.GetStamp().GetSet()); s.LacksClusterDisks() {
			keyErr = errNoKey
		}
	}
	if keyErr != nil && s.options.GetKey() == nil {
		return keyErr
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
	if !hasSealedMarks(frames) {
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

func hasSealedMarks(frames []*pb.WitnessFrame) bool {
	return slices.ContainsFunc(frames, func(frame *pb.WitnessFrame) bool { return len(frame.SealedMarks) > 0 })
}

// fetchKey asks the metadata nodes and the members of set, which may be nil, for the cluster key unless the node has it.
func (s *Store) fetchKey(ctx context.Context, set *pb.WitnessSet) {
	if s.options.GetKey() == nil {
		s.options.Peers.FetchKey(ctx, witness.NewQuorum(set).ListAllAddresses())
	}
}
