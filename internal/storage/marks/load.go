package marks

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// loadTimeout is how long a disk that hangs delays the decision to answer or to abstain.
	loadTimeout       = 10 * time.Second
	loadRetryInterval = time.Second
	// abstentionTimeout counts from the first contact with a controller. The leaders of a serving cluster send their marks again.
	abstentionTimeout = 30 * time.Second
)

// fileLoad is the state of the files of a starting node, by directory.
type fileLoad struct {
	// running has the reads in progress, and outcomes the last one that has ended.
	running  map[string]bool
	outcomes map[string]readOutcome
	finished chan readOutcome
}

type readOutcome struct {
	directory string
	diskID    uint64
	// err is that of the witness file.
	err       error
	hasFrames bool
	placement *pb.WitnessPlacement
}

func (k *Keeper) waitForLoad(ctx context.Context) error {
	select {
	case <-k.loaded:
	case <-k.loadFailed:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-k.loaded:
		return nil
	default:
		return object.NewError(object.ServiceUnavailable, "the node cannot read its witness file")
	}
}

// IsWitnessUnavailable reports whether the witness refuses requests for lack of its files. It is false during the first read, which they wait for.
func (k *Keeper) IsWitnessUnavailable() bool {
	select {
	case <-k.loadFailed:
		return k.waitForLoad(context.Background()) != nil
	default:
		return false
	}
}

// loadMarks returns true once the witness answers, and false if ctx ends first.
func (k *Keeper) loadMarks(ctx context.Context) bool {
	load := &fileLoad{running: map[string]bool{}, outcomes: map[string]readOutcome{}, finished: make(chan readOutcome, len(k.options.Disks.ListDisks()))}
	k.readFiles(ctx, load, loadTimeout)
	if !k.isLoadComplete(load) && ctx.Err() == nil {
		k.options.Logger.Error("the witness file is unreadable or on a failed disk; the node abstains as a witness",
			"remedy", "start half of the storage nodes with their witness files, or restart this node with all its disks, omitting only "+
				"those that never return; as a last resort, which loses its fences, delete the files witness* and restart it")
		close(k.loadFailed)
	}
	for joinedDuration := time.Duration(0); !k.isLoadComplete(load) && ctx.Err() == nil; k.readFiles(ctx, load, loadRetryInterval) {
		if k.hasAdmissionRequest.Load() && k.hasOnlyEmptyDisks(load) {
			k.options.Logger.Info("the controller admits the node as a new one; it is a witness without its unread directories")
			break
		}
		if joinedDuration >= abstentionTimeout && k.copyPeerMarks(ctx) {
			k.options.Logger.Warn("replacing the witness file, which is still unreadable, by the marks of the other storage nodes")
			k.hasPeerMarks.Store(true)
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(loadRetryInterval):
		}
		if k.options.GetClusterVersion() != 0 {
			joinedDuration += loadRetryInterval
		}
	}
	if ctx.Err() != nil {
		return false
	}
	k.updateMergedDisks(load)
	disks, hasReadAllDisks := k.listUsableDisks(), k.hasReadAllDisks(load)
	k.mutex.Lock()
	k.isLoadFinished = true
	k.grantor.RecordDisks(disks) // A grant without disk IDs would count for any registered node.
	if !hasReadAllDisks {
		k.table.MarkBootsOutdated()
	}
	k.mutex.Unlock()
	if !k.hasPeerMarks.Load() {
		go k.readRemainingFiles(ctx, load)
	}
	close(k.loaded) // From here on Run must write what the handlers store, even if ctx ends.
	return true
}

// hasOnlyEmptyDisks reports whether a directory has been read, and none has a witness file, a placement or a volume.
func (k *Keeper) hasOnlyEmptyDisks(load *fileLoad) bool {
	hasEmptyDisk := false
	for _, outcome := range load.outcomes {
		if outcome.err == nil || outcome.hasFrames || outcome.placement != nil {
			return false
		}
		hasEmptyDisk = hasEmptyDisk || !isReadFailure(outcome.err)
	}
	return hasEmptyDisk && k.options.Disks.GetHighestVolumeID() == 0
}

// updateMergedDisks adds the disks whose fences are in the table. Those of a disk without a copy are on the other disks of its placement,
// which may be unread. A later generation does not imply them, because a run on only empty disks numbers its placements independently.
func (k *Keeper) updateMergedDisks(load *fileLoad) {
	hasUnread := slices.ContainsFunc(k.options.Disks.ListDisks(), func(disk *pb.DiskReport) bool {
		outcome, isRead := load.outcomes[disk.Path]
		return !isRead || isReadFailure(outcome.err)
	})
	for directory, outcome := range load.outcomes {
		if outcome.isMergedCopy() || load.hasMergedCopy(outcome.placement) || !isReadFailure(outcome.err) && (outcome.placement == nil || !hasUnread) {
			k.mergedDisks.Store(diskKey{outcome.diskID, directory}, true)
		}
	}
}

func (o readOutcome) isMergedCopy() bool {
	return o.placement.GetHasCopy() && o.hasFrames && o.err == nil
}

// hasMergedCopy reports whether a witness file that placement names has been read. placement may be nil.
func (l *fileLoad) hasMergedCopy(placement *pb.WitnessPlacement) bool {
	hasCopy, diskCount := false, uint32(0)
	for _, outcome := range l.outcomes {
		if other := outcome.placement; other != nil && other.Generation == placement.GetGeneration() &&
			other.DiskCount == placement.GetDiskCount() && other.DirectoryCount == placement.GetDirectoryCount() {
			hasCopy = hasCopy || outcome.isMergedCopy()
			diskCount++
		}
	}
	return hasCopy && diskCount <= placement.GetDiskCount() // More disks belong to two placements with equal fields.
}

// readRemainingFiles merges the marks and fences of disks that open after the load, until ctx ends. The node may have run without them.
func (k *Keeper) readRemainingFiles(ctx context.Context, load *fileLoad) {
	for clock.WaitForDuration(ctx, loadRetryInterval) == nil {
		for _, disk := range k.options.Disks.ListDisks() {
			if !disk.IsFailed && load.outcomes[disk.Path].diskID != disk.DiskId {
				delete(load.outcomes, disk.Path)
			}
		}
		k.readFiles(ctx, load, loadRetryInterval)
		k.updateMergedDisks(load)
	}
}

func isReadFailure(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }

func (l *fileLoad) getLatestPlacement() (latest *pb.WitnessPlacement) {
	for _, outcome := range l.outcomes {
		if outcome.placement.GetGeneration() > latest.GetGeneration() {
			latest = outcome.placement
		}
	}
	return latest
}

// hasReadAllDisks is false if a disk is unread, replaced or removed. The node may have run with only that disk, and left no trace on the others.
func (k *Keeper) hasReadAllDisks(load *fileLoad) bool {
	placementCount := uint32(0)
	for _, disk := range k.options.Disks.ListDisks() {
		outcome, isRead := load.outcomes[disk.Path]
		if !isRead || isReadFailure(outcome.err) {
			return false
		} else if outcome.placement != nil {
			placementCount++
		}
	}
	return placementCount >= load.getLatestPlacement().GetDirectoryCount()
}

// hasCurrentFrames reports whether a file that latest names has an intact frame. An abandoned file lacks the later fences.
func (k *Keeper) hasCurrentFrames(load *fileLoad, latest *pb.WitnessPlacement) bool {
	var hasNamedFile, hasOtherFrames bool
	for _, outcome := range load.outcomes {
		switch {
		case outcome.placement.GetGeneration() != latest.Generation:
			hasOtherFrames = hasOtherFrames || outcome.hasFrames
		case outcome.placement.HasCopy && outcome.hasFrames:
			return true
		case outcome.placement.HasCopy:
			hasNamedFile = true
		}
	}
	// After a crash in writePlacement, the disks with the files can have the previous generation, or none before the first.
	return !hasNamedFile && hasOtherFrames && (latest.Generation == 1 || k.hasReadAllDisks(load))
}

// isLoadComplete is true if every directory has been read, or a current file has. A node writes the same table to two disks, so any
// file is current if one directory is unread. If more are, most disks of the latest placement must name it: had the copies moved,
// one of those would have a later one. A read error is ignored only with a placement, since earlier releases kept one copy.
func (k *Keeper) isLoadComplete(load *fileLoad) bool {
	latest := load.getLatestPlacement()
	var hasFile, hasReadFailure bool
	var unreadCount, latestCount int
	for _, disk := range k.options.Disks.ListDisks() {
		outcome, isRead := load.outcomes[disk.Path]
		if hasReadFailure = hasReadFailure || isReadFailure(outcome.err); !isRead || isReadFailure(outcome.err) {
			unreadCount++
		}
		isLatest := latest != nil && outcome.placement.GetGeneration() == latest.Generation
		if isLatest {
			latestCount++
		}
		hasFile = hasFile || isRead && outcome.err == nil && (latest == nil || isLatest && outcome.placement.HasCopy)
	}
	switch {
	case k.options.Disks.GetClusterID() == 0:
		return unreadCount == 0 // An unread directory may belong to the cluster.
	case latest != nil && !k.hasCurrentFrames(load, latest) && k.options.GetContacts != nil:
		return false // A placement follows a file, so the files are lost, and only peers have their marks.
	case unreadCount == 0:
		return true
	case !hasFile || latest == nil && hasReadFailure:
		return false
	default:
		return unreadCount < len(k.copies) || 2*latestCount > int(latest.GetDiskCount())
	}
}

// readFiles reads the working disks that have not been read yet, and waits for them for at most timeout.
func (k *Keeper) readFiles(ctx context.Context, load *fileLoad, timeout time.Duration) {
	for _, disk := range k.options.Disks.ListDisks() {
		if outcome, isRead := load.outcomes[disk.Path]; !disk.IsFailed && !load.running[disk.Path] && (!isRead || isReadFailure(outcome.err)) {
			load.running[disk.Path] = true
			go func() {
				hasFrames, err := k.mergeFile(disk.Path)
				load.finished <- readOutcome{disk.Path, disk.DiskId, err, hasFrames, k.readPlacement(disk.Path)}
			}()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(load.running) > 0 {
		select {
		case outcome := <-load.finished:
			delete(load.running, outcome.directory)
			load.outcomes[outcome.directory] = outcome
		case <-ctx.Done():
			return
		}
	}
}

// mergeFile adds the readable frames of the file in directory to the table.
func (k *Keeper) mergeFile(directory string) (hasFrames bool, _ error) {
	frames, err := readFrames(k.options.FS, filepath.Join(directory, fileName))
	clusterID := k.options.Disks.GetClusterID()
	hasSealedMarks := slices.ContainsFunc(frames, func(frame *pb.WitnessFrame) bool { return len(frame.SealedMarks) > 0 })
	if err == nil && hasSealedMarks && k.options.GetKey() == nil && k.options.ReloadKey != nil {
		err = k.options.ReloadKey(directory) // The marks are unreadable while the key is.
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, frame := range slices.DeleteFunc(frames, func(frame *pb.WitnessFrame) bool { return frame.ClusterId != clusterID }) {
		for _, mark := range k.decodeMarks(directory, frame) {
			k.table.MergeMark(mark)
		}
		if k.isLoadFinished {
			continue // Its boot entries and storage sets may be outdated.
		}
		for _, entry := range frame.Boots {
			k.table.MergeBoot(entry)
		}
		k.mergeStorageSets(frame.StorageSets)
	}
	k.fences.Store(k.table.GetFenceSet())
	if k.isLoadFinished && len(frames) > 0 && !isReadFailure(err) {
		k.hasUnwrittenMerge.Store(true)
	}
	return len(frames) > 0, err
}
