package marks

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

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
	// running has the reads in progress, and outcomes the error of the last one that has ended.
	running  map[string]bool
	outcomes map[string]error
	finished chan readOutcome
}

type readOutcome struct {
	directory string
	err       error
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

// loadMarks returns true once the witness answers, and false if ctx ends first.
func (k *Keeper) loadMarks(ctx context.Context) bool {
	load := &fileLoad{running: map[string]bool{}, outcomes: map[string]error{}, finished: make(chan readOutcome, len(k.options.Disks.ListDisks()))}
	k.readFiles(ctx, load, loadTimeout)
	if !k.isLoadComplete(load) && ctx.Err() == nil {
		k.options.Logger.Error("the witness file is unreadable or on a failed disk; the node abstains as a witness")
		close(k.loadFailed)
	}
	for joinedDuration := time.Duration(0); !k.isLoadComplete(load) && ctx.Err() == nil; k.readFiles(ctx, load, loadRetryInterval) {
		if joinedDuration >= abstentionTimeout {
			k.options.Logger.Warn("replacing the witness file, which is still unreadable, because the cluster serves")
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
	if ctx.Err() == nil {
		close(k.loaded)
	}
	return ctx.Err() == nil
}

func isReadFailure(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }

// isLoadComplete is true if every directory has been read. One that has failed or hangs is ignored if another has a file,
// since a node writes the same table to two disks. Two are not, because the files on the other disks may be outdated.
func (k *Keeper) isLoadComplete(load *fileLoad) bool {
	hasFile, unreadCount := false, 0
	for _, disk := range k.options.Disks.ListDisks() {
		err, isRead := load.outcomes[disk.Path]
		if isReadFailure(err) {
			return k.options.Disks.GetClusterID() == 0
		}
		if hasFile = hasFile || isRead && err == nil; !isRead {
			unreadCount++
		}
	}
	return unreadCount == 0 || hasFile && unreadCount < len(k.copies) || k.options.Disks.GetClusterID() == 0
}

// readFiles reads the working disks that have not been read yet, and waits for them for at most timeout.
func (k *Keeper) readFiles(ctx context.Context, load *fileLoad, timeout time.Duration) {
	for _, disk := range k.listWorkingDisks() {
		if err, isRead := load.outcomes[disk.Path]; !load.running[disk.Path] && (!isRead || isReadFailure(err)) {
			load.running[disk.Path] = true
			go func() { load.finished <- readOutcome{disk.Path, k.mergeFile(disk.Path)} }()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(load.running) > 0 {
		select {
		case outcome := <-load.finished:
			delete(load.running, outcome.directory)
			load.outcomes[outcome.directory] = outcome.err
		case <-ctx.Done():
			return
		}
	}
}

// mergeFile adds the readable frames of the file in directory to the table.
func (k *Keeper) mergeFile(directory string) error {
	frames, err := readFrames(k.options.FS, directory)
	clusterID := k.options.Disks.GetClusterID()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, frame := range slices.DeleteFunc(frames, func(frame *pb.WitnessFrame) bool { return frame.ClusterId != clusterID }) {
		for _, mark := range k.decodeMarks(directory, frame) {
			k.table.MergeMark(mark)
		}
		for _, entry := range frame.Boots {
			k.table.MergeBoot(entry)
		}
	}
	return err
}
