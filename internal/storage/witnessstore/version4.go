package witnessstore

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	diskFileName = "witness"
	// The previous release writes placementFileName to every disk, after it has written a witness file to one.
	placementFileName = "witness-placement"
	// diskCheckInterval bounds the time until a disk that opens late is merged, and marksCopyInterval the age of copied marks.
	diskCheckInterval = time.Second
	marksCopyInterval = 10 * time.Second
)

var errLostFences = errors.New("the witness files on the data disks are lost; the node waits for the fences of the other storage nodes. " +
	"If too few of them answer, stop any replaced metadata tier, delete the files witness* on the disks, and restart the node")

// diskCopies are the files in which releases before cluster version 5 keep the witness, one on each data disk. The store merges
// them. At cluster version 4 it also keeps them current, so that the node can return to the previous release, and with its first
// witness set it deletes them.
type diskCopies struct {
	store     *Store
	updateDue wakeup.Signal
	// lostSince is when mergeAtStart first found the files lost.
	lostSince time.Time
	// hasLeaseFences means that the fences of the other nodes have replaced lost ones.
	hasLeaseFences atomic.Bool
	// files holds a *diskFile for each diskKey.
	files sync.Map
}

type diskKey struct {
	id        uint64
	directory string
}

// diskFile belongs to the holder of its mutex, who may hang on the disk.
type diskFile struct {
	// placement is nil if the disk has none. It and hasFrames, which describes the witness file, are those of the first read.
	placement *pb.WitnessPlacement
	hasFrames bool

	mutex     sync.Mutex
	isDeleted bool
	// copiedCount is Store.changeCount as of the last copy, at copiedAt.
	copiedCount uint64
	copiedAt    time.Time
}

// listLeaseDisks returns the disks whose fences are in the table, and one without an ID. The lease of cluster version 4 counts
// a node by its registered disks.
func (c *diskCopies) listLeaseDisks() []*pb.DiskReport {
	disks := []*pb.DiskReport{{}}
	for _, disk := range c.store.options.Disks.ListDisks() {
		if file, isRead := c.files.Load(diskKey{disk.DiskId, disk.Path}); isRead && c.hasFences(file.(*diskFile)) || !c.store.hasJoined() {
			disks = append(disks, disk)
		}
	}
	return disks
}

// isCurrent reports whether the previous release has written all its fences to file, as far as the read disks tell. That release
// wrote to two disks at a time, and left its earlier files on the others.
func (c *diskCopies) isCurrent(file *diskFile) bool {
	if file.placement == nil {
		return true
	}
	for _, other := range c.files.Range {
		if other.(*diskFile).placement.GetGeneration() > file.placement.Generation {
			return false
		}
	}
	return file.placement.HasCopy && file.hasFrames
}

// hasFences reports whether the table has the fences of the disk of file. Any unread disk may hold those of a disk without a current file.
func (c *diskCopies) hasFences(file *diskFile) bool {
	if c.isCurrent(file) || c.hasLeaseFences.Load() {
		return true
	}
	return !slices.ContainsFunc(c.store.options.Disks.ListDisks(), func(disk *pb.DiskReport) bool {
		_, isRead := c.files.Load(diskKey{disk.DiskId, disk.Path})
		return !isRead
	})
}

func (s *Store) hasWitnessSet() bool { return s.GetWitnessSet() != nil }

// diskRead is the content of one disk.
type diskRead struct {
	key       diskKey
	frames    []*pb.WitnessFrame
	placement *pb.WitnessPlacement
	err       error
}

func (r diskRead) makeFile() *diskFile {
	return &diskFile{placement: r.placement, hasFrames: len(r.frames) > 0}
}

func (c *diskCopies) readDisk(key diskKey) diskRead {
	options, read := c.store.options, diskRead{key: key}
	if read.frames, read.err = readFrames(options.FS, filepath.Join(key.directory, diskFileName)); errors.Is(read.err, fs.ErrNotExist) {
		read.err = nil
	}
	read.frames = slices.DeleteFunc(read.frames, func(frame *pb.WitnessFrame) bool { return frame.ClusterId != options.Disks.GetClusterID() })
	read.err = errors.Join(read.err, c.store.loadKey(read.frames))
	// An unreadable placement proves no loss.
	if frames, _ := readFrames(options.FS, filepath.Join(key.directory, placementFileName)); len(frames) > 0 {
		read.placement = frames[0].Placement
	}
	return read
}

// hasClusterReturnedToVersion4 is for a node whose state has a witness set, which exists only from cluster version 5. If a data disk
// still has a copy, the node abstains until a controller has answered, or for diskTimeout. Without one, its state may be what stops an old image.
func (c *diskCopies) hasClusterReturnedToVersion4(ctx context.Context) bool {
	options := c.store.options
	if !c.hasAnyCopy() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	for options.GetClusterVersion() == 0 {
		if clock.WaitForDuration(ctx, joinPollInterval) != nil {
			return false
		}
	}
	return options.GetClusterVersion() == clusterversion.Version4
}

// hasAnyCopy ignores the disks that take longer than diskCheckInterval.
func (c *diskCopies) hasAnyCopy() bool {
	disks := slices.DeleteFunc(slices.Clone(c.store.options.Disks.ListDisks()), (*pb.DiskReport).GetIsFailed)
	results, timeout := make(chan bool, len(disks)), time.After(diskCheckInterval)
	for _, disk := range disks {
		go func() {
			frames, _ := readFrames(c.store.options.FS, filepath.Join(disk.Path, diskFileName))
			results <- len(frames) > 0
		}()
	}
	for range disks {
		select {
		case hasCopy := <-results:
			if hasCopy {
				return true
			}
		case <-timeout:
			return false
		}
	}
	return false
}

// mergeAtStart fails while the node has lost the fences that its disks had, and has no others.
func (c *diskCopies) mergeAtStart(ctx context.Context, hasState bool) error {
	s := c.store
	if s.hasWitnessSet() {
		return nil
	}
	disks := s.options.Disks.ListDisks()
	workingDisks := slices.DeleteFunc(slices.Clone(disks), (*pb.DiskReport).GetIsFailed)
	finished := make(chan diskRead, len(workingDisks))
	for _, disk := range workingDisks {
		go func() { finished <- c.readDisk(diskKey{disk.DiskId, disk.Path}) }()
	}
	timeout := time.After(diskTimeout)
	var reads []diskRead
	for hasTimedOut := false; len(reads) < len(workingDisks) && !hasTimedOut; {
		select {
		case read := <-finished:
			reads = append(reads, read)
		case <-timeout:
			hasTimedOut = true
		case <-ctx.Done():
			return ctx.Err() // The last write would create a state from the disks that were read so far.
		}
	}
	hasReadAllDisks := len(reads) == len(disks) && !slices.ContainsFunc(reads, func(read diskRead) bool { return read.err != nil })
	for _, read := range reads {
		c.mergeDisk(read, hasReadAllDisks)
	}
	hasCurrentFrames := slices.ContainsFunc(reads, func(read diskRead) bool { return len(read.frames) > 0 && c.isCurrent(read.makeFile()) })
	hasPlacement := slices.ContainsFunc(reads, func(read diskRead) bool { return read.placement != nil })
	if hasState || hasCurrentFrames || !hasPlacement || s.options.GetContacts().GetWitnessSet() != nil {
		return nil
	}
	return c.mergeLeaseFences()
}

// mergeLeaseFences takes the fences of a lease that has begun after the loss, and so comes from a serving quorum of the other nodes.
func (c *diskCopies) mergeLeaseFences() error {
	if c.lostSince.IsZero() {
		c.lostSince = time.Now()
	}
	lease := c.store.options.GetTierLease()
	if lease.GetDurationUs() == 0 || time.Since(c.lostSince) < witness.LeaseExpiryDelay {
		return errLostFences
	}
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.store.mergeState(&pb.WitnessState{Marks: lease.Fences})
	c.hasLeaseFences.Store(true)
	return nil
}

// mergeDisk adds the readable frames to the table. Unless hasReadAllDisks, an unread disk may have later boots.
func (c *diskCopies) mergeDisk(read diskRead, hasReadAllDisks bool) {
	s := c.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, frame := range read.frames {
		state := &pb.WitnessState{Boots: frame.Boots}
		state.Marks, _ = openMarks(frame, s.options.GetKey()) // Marks that no key opens are lost like those of a damaged frame.
		for index, entry := range state.Boots {
			if entry.MayBeOutdated || !hasReadAllDisks {
				// This objects to every earlier boot and confirms none, and the entry's own boot can register again.
				state.Boots[index] = &pb.BootEntry{StoreId: entry.StoreId, Number: entry.Number - 1, WitnessAddresses: entry.WitnessAddresses}
			}
		}
		s.mergeState(state)
		s.mergeStorageSets(frame.StorageSets)
	}
	if read.err == nil {
		c.files.LoadOrStore(read.key, read.makeFile())
	}
}

// runUpdates returns after a last update once ctx has ended. writeContext ends when Run abandons that.
func (c *diskCopies) runUpdates(ctx, writeContext context.Context) {
	var updates sync.WaitGroup
	defer updates.Wait()
	var busyDisks sync.Map
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-c.updateDue:
		case <-time.After(diskCheckInterval):
		}
		for _, disk := range c.store.options.Disks.ListDisks() {
			key := diskKey{disk.DiskId, disk.Path}
			if disk.IsFailed {
				continue
			}
			if _, isBusy := busyDisks.LoadOrStore(key, true); !isBusy || isLast {
				updates.Go(func() {
					defer busyDisks.Delete(key)
					c.updateDisk(writeContext, key, isLast)
				})
			}
		}
	}
}

// updateDisk leaves its errors to the next call. The health checks report a disk that keeps failing.
func (c *diskCopies) updateDisk(ctx context.Context, key diskKey, isLast bool) {
	s := c.store
	if _, isMerged := c.files.Load(key); !isMerged {
		c.mergeDisk(c.readDisk(key), false)
	}
	stored, isMerged := c.files.Load(key)
	if !isMerged {
		return
	}
	file := stored.(*diskFile)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	switch {
	case file.isDeleted:
	case s.hasWitnessSet():
		file.isDeleted = s.hasSyncedState() && c.deleteFiles(key.directory) == nil
	case s.getClusterVersion() == clusterversion.Version4 && c.hasFences(file):
		c.copyTable(ctx, key.directory, file, isLast)
	}
}

func (s *Store) hasSyncedState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.ID != 0 && s.syncedCount == s.changeCount
}

func (c *diskCopies) deleteFiles(directory string) error {
	for _, name := range []string{placementFileName, placementFileName + ".new", diskFileName, diskFileName + ".new"} {
		if err := c.store.options.FS.RemoveFile(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *diskCopies) copyTable(ctx context.Context, directory string, file *diskFile, isLast bool) {
	s := c.store
	s.mutex.Lock()
	changeCount := s.changeCount
	if changeCount == file.copiedCount && time.Since(file.copiedAt) < marksCopyInterval && !isLast {
		s.mutex.Unlock()
		return
	}
	state, storageSets := s.table.GetState(), s.encodeStorageSets()
	s.mutex.Unlock()
	frames := append(s.encodeMarks(state.Marks),
		&pb.WitnessFrame{ClusterId: s.options.Disks.GetClusterID(), Boots: state.Boots, StorageSets: storageSets})
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	if replaceFile(ctx, s.options.FS, filepath.Join(directory, diskFileName), frames) == nil {
		file.copiedCount, file.copiedAt = changeCount, time.Now()
	}
}

// updateStorageSets adopts the sets of the latest lease request. It requires the mutex.
func (s *Store) updateStorageSets() {
	if sets := s.grantor.GetStorageSets(); !slices.EqualFunc(sets, s.storageSets.GetSets(), (*pb.StorageSet).EqualVT) {
		s.storageSets = &pb.StorageSetRecord{Number: s.storageSets.GetNumber() + 1, Sets: sets}
		s.recordChange()
	}
}

// encodeStorageSets returns pb.WitnessFrame.StorageSets. It requires the mutex.
func (s *Store) encodeStorageSets() []byte {
	encoded, _ := s.storageSets.MarshalVT() // Cannot fail: the schema has no required or validated field.
	return encoded
}

// mergeStorageSets takes pb.WitnessFrame.StorageSets, which may be empty. It requires the mutex.
func (s *Store) mergeStorageSets(encoded []byte) {
	if record := (&pb.StorageSetRecord{}); record.UnmarshalVT(encoded) == nil && record.Number > s.storageSets.GetNumber() {
		s.storageSets = record
		s.recordChange()
	}
}
