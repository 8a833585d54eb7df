package volumefile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/slownode/syncmeter"
)

const (
	temporarySuffix = ".rewrite"
	// unreadableSuffix marks a member's former file, which repair has replaced because it was unreadable.
	unreadableSuffix = ".unreadable"
	// commitSlotCount is the number of batches that one disk writes concurrently. A low count makes
	// batches large; see journal/decisions/group-commit.md.
	commitSlotCount = 2
	maxSpareGroups  = 6
	// directorySlotCount is the number of members that one disk creates or removes concurrently. In sequence, the syncs for a
	// pool of new volumes would exceed the controller's timeout on a slow disk, and so would those for each retry.
	directorySlotCount = 32
)

// Options configures a Store. A zero limit selects the default.
type Options struct {
	FS        FS
	Directory string
	DiskID    uint64
	// MaxMemberSize bounds the file that client writes produce. The default is 64 GiB.
	MaxMemberSize int64
	// MaxQueuedBytes bounds the writes that wait for the disk. The default is 512 MiB.
	MaxQueuedBytes int64
	// MaxLoadedMembers bounds the members that have file descriptors and an index in memory. Open
	// and busy members stay loaded. The default is 128.
	MaxLoadedMembers int
	// IdleDelay is how long a member must stay unchanged before it is rewritten for a small gain, or
	// while open. The default is 5 seconds.
	IdleDelay time.Duration
	Logger    *slog.Logger
}

// Store holds the members in one directory.
type Store struct {
	options Options
	failure atomic.Pointer[object.Error]
	// failed is closed once failure is set.
	failed                    chan struct{}
	queuedBytes, writtenBytes atomic.Int64
	useCount                  atomic.Int64
	// clientGroupCount counts the uncommitted groups of object volumes with client writes.
	clientGroupCount atomic.Int64
	// busyUntil is the time since openedAt at which the last of those is IdleDelay old.
	busyUntil atomic.Int64

	recentReads recentReads

	openedAt    time.Time
	commitSlots slotPool
	// commitStarts holds for each slot the time since openedAt at which it was acquired, or 0.
	commitStarts [commitSlotCount]atomic.Int64
	syncs        syncmeter.Meter

	// pathCheckStarts holds the time since openedAt at which each running Member.isLockedFileChanged began.
	pathCheckMutex  sync.Mutex
	pathCheckStarts map[*Member]time.Duration

	pacer writePacer

	// spareGroups keeps staging buffers for reuse.
	spareGroups chan *commitGroup

	directorySlots [directorySlotCount]directorySlot
	// isClosed changes only with the mutexes of all directorySlots.
	isClosed bool

	members *memberTable

	mutex  sync.RWMutex
	loaded map[*Member]struct{}
}

// directorySlot serializes the creation and removal of the members whose volume IDs select it.
type directorySlot struct {
	mutex sync.Mutex
	// creationStart is the time since Store.openedAt at which the running creation began, or 0.
	creationStart atomic.Int64
}

func (s *Store) getDirectorySlot(volumeID uint64) *directorySlot {
	return &s.directorySlots[volumeID%directorySlotCount]
}

// Open lists the members in a directory, which it creates if necessary. Each is recovered on first use.
func Open(options Options) (*Store, error) {
	options.MaxMemberSize = cmp.Or(options.MaxMemberSize, 64<<30)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, 512<<20)
	options.MaxLoadedMembers = cmp.Or(options.MaxLoadedMembers, 128)
	options.IdleDelay = cmp.Or(options.IdleDelay, 5*time.Second)
	s := &Store{
		options: options, openedAt: time.Now(), spareGroups: make(chan *commitGroup, maxSpareGroups),
		members: newMemberTable(), loaded: map[*Member]struct{}{}, failed: make(chan struct{}),
		pathCheckStarts: map[*Member]time.Duration{},
	}
	s.pacer.semaphore = make(chan struct{}, 1)
	for slot := range commitSlotCount {
		s.commitSlots.releaseSlot(slot)
	}
	if err := options.FS.MakeDirectory(options.Directory); err != nil {
		return nil, err
	}
	names, err := options.FS.ListDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	for _, isFormer := range []bool{false, true} {
		for _, name := range names {
			if strings.HasSuffix(name, unreadableSuffix) != isFormer {
				continue
			}
			if err := s.addFile(name); err != nil {
				return nil, err
			}
		}
	}
	// After a process crash a creation or rename may be visible and still not durable.
	return s, options.FS.SyncDirectory(options.Directory)
}

// addFile handles one directory entry during Open. Former files come last.
func (s *Store) addFile(name string) error {
	path := filepath.Join(s.options.Directory, name)
	if strings.HasSuffix(name, temporarySuffix) {
		return s.options.FS.RemoveFile(path)
	}
	var volumeID uint64
	var slot uint32
	memberName, isFormer := strings.CutSuffix(name, unreadableSuffix)
	if _, err := fmt.Sscanf(name, "%d-%d.", &volumeID, &slot); err != nil || memberName != formatMemberName(volumeID, slot) {
		return nil //nolint:nilerr // It is not a member file.
	}
	switch successor := s.members.findMember(volumeID); {
	case !isFormer:
		s.members.putMember(s.newMember(volumeID, slot, true))
	case successor == nil:
		s.members.putMember(s.newMember(volumeID, slot, true))
		return s.options.FS.RenameFile(path, strings.TrimSuffix(path, unreadableSuffix))
	case successor.slot == slot:
		successor.markRecordsLost(true)
	}
	return nil
}

func formatMemberName(volumeID uint64, slot uint32) string {
	if object.IsArchiveVolume(volumeID) {
		return fmt.Sprintf("%d-%d.archive", volumeID, slot)
	}
	return fmt.Sprintf("%012d-%d.member", volumeID, slot)
}

func (s *Store) newMember(volumeID uint64, slot uint32, isSealed bool) *Member {
	member := &Member{
		store: s, volumeID: volumeID, slot: slot, path: filepath.Join(s.options.Directory, formatMemberName(volumeID, slot)),
		seed: newChecksumSeed(s.options.DiskID, volumeID, slot), isSealed: isSealed, hasFullHistory: !isSealed,
	}
	member.mutex.member = member
	return member
}

// isMemberFull reports whether a member with shardCount shards in size bytes takes no more client writes. It leaves room below
// the limit for the last writes and the footer.
func (s *Store) isMemberFull(shardCount, size int64) bool {
	maxSize := s.options.MaxMemberSize
	if shardCount >= maxLargeShardCount {
		maxSize = min(maxSize, maxDenseMemberSize)
	}
	return shardCount >= maxShardCount || size >= maxSize-maxSize/32
}

func (s *Store) createFile(path string, seed checksumSeed) (*memberFile, error) {
	file, err := s.options.FS.CreateFile(path)
	if err != nil {
		return nil, s.convertWriteError(err)
	}
	created := newMemberFile(pacedFile{file, &s.pacer}, seed)
	if err := created.writeDurably([][]byte{encodeFileHeader(formatVersion)}, 0); err != nil {
		return nil, errors.Join(s.convertWriteError(err), file.Close(), s.options.FS.RemoveFile(path))
	}
	return created, nil
}

func (s *Store) convertWriteError(err error) error {
	if diskerror.IsOutOfSpace(err) {
		return object.NewError(object.StorageFull, "%v", err)
	}
	return err
}

// syncDirectory fails the disk after an error, unless a transient cause has kept the sync from starting.
func (s *Store) syncDirectory() error {
	err := s.options.FS.SyncDirectory(s.options.Directory)
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	if err == nil || diskerror.ClassifyError(err) == diskerror.Transient && (!hasPath || pathError.Op != "sync") {
		return err
	}
	return s.FailDisk(err)
}

// CreateMember durably creates an empty member, or returns the existing one if it has the same
// slot. It never unseals: asking for an open member where a sealed one exists is object.MemberSealed.
// A sealed member replaces one whose file is missing or unreadable, and has lost records until ConfirmRepair.
func (s *Store) CreateMember(volumeID uint64, slot uint32, isSealed bool) (*Member, error) {
	directoryMutex := &s.getDirectorySlot(volumeID).mutex
	directoryMutex.Lock()
	defer directoryMutex.Unlock()
	if s.isClosed {
		return nil, s.newClosedError()
	}
	if member, err := s.GetMember(volumeID); err == nil && isSealed && member.isFileLost() {
		return s.replaceLostMember(member, slot)
	} else if err == nil {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		if member.slot != slot {
			return nil, object.NewError(object.Conflict, "the member of volume %d has slot %d, expected %d", volumeID, member.slot, slot)
		}
		if member.isSealed && !isSealed {
			return nil, object.NewError(object.MemberSealed, "member of volume %d exists and is sealed", volumeID)
		}
		member.isSealed = member.isSealed || isSealed
		return member, nil
	}
	member := s.newMember(volumeID, slot, isSealed)
	member.commitMutex.Lock()
	defer member.commitMutex.Unlock()
	if err := s.createMemberFile(member); err != nil {
		return nil, err
	}
	s.members.putMember(member)
	return member, nil
}

// createMemberFile durably creates and loads the file of a new member. It needs the member's directorySlot and commitMutex.
func (s *Store) createMemberFile(member *Member) error {
	creationStart := &s.getDirectorySlot(member.volumeID).creationStart
	creationStart.Store(int64(max(time.Since(s.openedAt), 1)))
	defer creationStart.Store(0)
	created, err := s.createFile(member.path, member.seed)
	if err != nil {
		return err
	}
	if err := s.syncDirectory(); err != nil {
		return errors.Join(err, created.file.Close(), s.options.FS.RemoveFile(member.path))
	}
	member.lastUse.Store(s.useCount.Add(1))
	member.replaceFile(created)
	return nil
}

// GetMember returns a member, or object.NoSuchMember.
func (s *Store) GetMember(volumeID uint64) (*Member, error) {
	if member := s.members.findMember(volumeID); member != nil {
		return member, nil
	}
	return nil, s.newMissingError(volumeID)
}

func (s *Store) newMissingError(volumeID uint64) error {
	return object.NewError(object.NoSuchMember, "directory %q has no member of volume %d", s.options.Directory, volumeID)
}

func (s *Store) newClosedError() error {
	return object.NewError(object.ServiceUnavailable, "directory %q is closed", s.options.Directory)
}

// RemoveMember durably deletes a member and its shards. An absent member is no error.
func (s *Store) RemoveMember(volumeID uint64) error {
	directoryMutex := &s.getDirectorySlot(volumeID).mutex
	directoryMutex.Lock()
	defer directoryMutex.Unlock()
	if s.isClosed {
		return s.newClosedError()
	}
	member, err := s.GetMember(volumeID)
	if errors.Is(err, object.NoSuchMember) {
		return nil
	}
	member.closeFile(s.newMissingError(volumeID))
	// A rewrite fails at its next step, and must be gone before the name is reused.
	member.maintenanceMutex.Lock()
	defer member.maintenanceMutex.Unlock()
	_ = s.options.FS.RemoveFile(member.path + unreadableSuffix) // If it stays, it is a stale member after a restart.
	if err := s.options.FS.RemoveFile(member.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		if class := diskerror.ClassifyError(err); class == diskerror.Transient || class == diskerror.OutOfSpace {
			s.members.putMember(s.newMember(volumeID, member.slot, true)) // The closed one would pass for removed.
			return s.convertWriteError(err)
		}
		return s.FailDisk(err)
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.members.removeMember(volumeID)
	return nil
}

// setLoaded tracks member, and unloads the least recently used other members above the limit.
func (s *Store) setLoaded(member *Member, isLoaded bool) {
	s.mutex.Lock()
	if !isLoaded {
		delete(s.loaded, member)
		s.mutex.Unlock()
		return
	}
	s.loaded[member] = struct{}{}
	excess := len(s.loaded) - s.options.MaxLoadedMembers
	var candidates []*Member
	if excess > 0 {
		candidates = slices.Collect(maps.Keys(s.loaded))
	}
	s.mutex.Unlock()
	slices.SortFunc(candidates, func(left, right *Member) int { return cmp.Compare(left.lastUse.Load(), right.lastUse.Load()) })
	for _, candidate := range candidates {
		if excess > 0 && candidate != member && candidate.tryUnload() {
			excess--
		}
	}
}

func (s *Store) takeGroup() *commitGroup {
	select {
	case group := <-s.spareGroups:
		return group
	default:
		return &commitGroup{}
	}
}

func (s *Store) recycleGroup(group *commitGroup) {
	group.shards.resetBatch()
	clear(group.callbacks)
	*group = commitGroup{shards: group.shards, callbacks: group.callbacks[:0]}
	if cap(group.shards.staging) <= maxStagingCapacity {
		select {
		case s.spareGroups <- group:
		default:
		}
	}
}

func (s *Store) acquireCommitSlot(isUrgent *atomic.Bool) int {
	slot := s.commitSlots.acquireSlot(isUrgent)
	s.commitStarts[slot].Store(int64(max(time.Since(s.openedAt), 1)))
	return slot
}

func (s *Store) releaseCommitSlot(slot int) {
	s.commitStarts[slot].Store(0)
	s.commitSlots.releaseSlot(slot)
}

// GetCommitAge returns for how long the oldest running batch, or the path check before one, has been running. Time in the queue
// does not count, so the result is low on a busy disk and high on a stalled one.
func (s *Store) GetCommitAge() (age time.Duration) {
	for slot := range s.commitStarts {
		if start := s.commitStarts[slot].Load(); start != 0 {
			age = max(age, time.Since(s.openedAt)-time.Duration(start))
		}
	}
	s.pathCheckMutex.Lock()
	defer s.pathCheckMutex.Unlock()
	for _, start := range s.pathCheckStarts {
		age = max(age, time.Since(s.openedAt)-start)
	}
	return age
}

// GetWriteAge is GetCommitAge that also covers the creation of a member, which is the first write to an idle disk.
func (s *Store) GetWriteAge() time.Duration {
	age := s.GetCommitAge()
	for index := range s.directorySlots {
		if start := s.directorySlots[index].creationStart.Load(); start != 0 {
			age = max(age, time.Since(s.openedAt)-time.Duration(start))
		}
	}
	return age
}

// GetQueuedBytes returns the size of the writes that wait for the disk or are in progress.
func (s *Store) GetQueuedBytes() int64 { return s.queuedBytes.Load() }

// GetWrittenBytes returns the size of all batches since Open.
func (s *Store) GetWrittenBytes() int64 { return s.writtenBytes.Load() }

// FailDisk makes every later write fail, and returns the object.NoSuchDisk error of the first failure.
// After a failed write or sync the content of a file is unknown, so nothing is retried.
func (s *Store) FailDisk(cause error) error {
	if s.failure.CompareAndSwap(nil, object.NewError(object.NoSuchDisk, "disk of %q has failed: %v", s.options.Directory, cause)) {
		close(s.failed)
		s.options.Logger.Error("a disk has failed", "directory", s.options.Directory, "error", cause)
	}
	return s.GetFailure()
}

// GetFailureSignal returns a channel that is closed when the disk fails.
func (s *Store) GetFailureSignal() <-chan struct{} { return s.failed }

// GetFailure returns nil unless the disk has failed.
func (s *Store) GetFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// Close completes the queued writes, seals every member and closes its file.
func (s *Store) Close() {
	for index := range s.directorySlots {
		s.directorySlots[index].mutex.Lock()
		defer s.directorySlots[index].mutex.Unlock()
	}
	s.isClosed = true
	for _, member := range s.ListMembers() {
		member.closeFile(s.newClosedError())
	}
}
