package volumefile

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Summary describes a Store without reading the disk.
type Summary struct {
	// These cover the members of object volumes and of archive volumes that were loaded at least once.
	StoredBytes, ArchiveBytes int64
	MemberCount               int
	// OpenVolumeIDs and DamagedVolumeIDs are ascending.
	OpenVolumeIDs, DamagedVolumeIDs []uint64
	// UnreadOnlyVolumeIDs is pb.DiskReport.UnreadOnlyVolumeIds.
	UnreadOnlyVolumeIDs []uint64
}

// memberState is what one member contributes to the Summary.
type memberState struct {
	storedBytes                     int64
	isOpen, isDamaged, isUnreadOnly bool
}

// stateMutex guards the fields of a member from which its memberState derives. Unlock publishes a changed state, so
// no code path can leave the Summary outdated.
type stateMutex struct {
	sync.Mutex
	member    *Member
	published memberState
}

func (l *stateMutex) Unlock() {
	m := l.member
	state := memberState{storedBytes: m.totals.StoredBytes, isOpen: !m.isSealed, isDamaged: m.isDamaged()}
	state.isUnreadOnly = m.totals.DamagedCount == 0 && m.mayLackNoRecord()
	if state != l.published {
		l.published = state
		m.store.members.setState(m, state)
	}
	l.Mutex.Unlock()
}

// memberSet is keyed by volume ID.
type memberSet map[uint64]*Member

func (s memberSet) setPresence(member *Member, isPresent bool) {
	if isPresent {
		s[member.volumeID] = member
	} else {
		delete(s, member.volumeID)
	}
}

// memberTable holds the members of a Store. It maintains the totals and subsets that heartbeats and periodic work read,
// so that their cost does not grow with the number of sealed members. It ignores updates of a member that it does not hold.
type memberTable struct {
	mutex                                                sync.RWMutex
	all, open, damaged, unreadOnly, archive, reclaimable memberSet
	storedBytes, archiveBytes                            int64
}

func newMemberTable() *memberTable {
	return &memberTable{
		all: memberSet{}, open: memberSet{}, damaged: memberSet{}, unreadOnly: memberSet{}, archive: memberSet{}, reclaimable: memberSet{},
	}
}

// findMember returns nil if the volume has no member.
func (t *memberTable) findMember(volumeID uint64) *Member {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.all[volumeID]
}

// putMember replaces the member of the same volume, if any.
func (t *memberTable) putMember(member *Member) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.all[member.volumeID]; previous != nil {
		t.countState(previous, memberState{})
	}
	t.all[member.volumeID], t.reclaimable[member.volumeID] = member, member
	t.archive.setPresence(member, member.IsArchive())
	t.countState(member, member.mutex.published)
}

func (t *memberTable) removeMember(volumeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if member := t.all[volumeID]; member != nil {
		t.countState(member, memberState{})
	}
	delete(t.all, volumeID)
	delete(t.archive, volumeID)
	delete(t.reclaimable, volumeID)
}

func (t *memberTable) setState(member *Member, state memberState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.all[member.volumeID] == member {
		t.countState(member, state)
	}
}

// countState needs mutex.
func (t *memberTable) countState(member *Member, state memberState) {
	total := &t.storedBytes
	if member.IsArchive() {
		total = &t.archiveBytes
	}
	*total += state.storedBytes - member.countedBytes
	member.countedBytes = state.storedBytes
	t.open.setPresence(member, state.isOpen)
	t.damaged.setPresence(member, state.isDamaged)
	t.unreadOnly.setPresence(member, state.isUnreadOnly)
}

func (t *memberTable) setReclaimable(member *Member, isReclaimable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.all[member.volumeID] == member {
		t.reclaimable.setPresence(member, isReclaimable)
	}
}

// listMembers returns one of the table's sets in volume ID order.
func (t *memberTable) listMembers(set memberSet) []*Member {
	t.mutex.RLock()
	members := slices.Collect(maps.Values(set))
	t.mutex.RUnlock()
	slices.SortFunc(members, func(left, right *Member) int { return cmp.Compare(left.volumeID, right.volumeID) })
	return members
}

// ListMembers returns every member in volume ID order.
func (s *Store) ListMembers() []*Member { return s.members.listMembers(s.members.all) }

// ListArchiveMembers returns the members of archive volumes in volume ID order.
func (s *Store) ListArchiveMembers() []*Member { return s.members.listMembers(s.members.archive) }

// ListReclaimableMembers returns the members for which ReclaimSpace may have work, in volume ID order.
func (s *Store) ListReclaimableMembers() []*Member {
	return s.members.listMembers(s.members.reclaimable)
}

// GetSummary returns the current Summary. Its cost depends only on the open and the damaged members.
func (s *Store) GetSummary() Summary {
	t := s.members
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return Summary{
		StoredBytes: t.storedBytes, ArchiveBytes: t.archiveBytes, MemberCount: len(t.all),
		OpenVolumeIDs: slices.Sorted(maps.Keys(t.open)), DamagedVolumeIDs: slices.Sorted(maps.Keys(t.damaged)),
		UnreadOnlyVolumeIDs: slices.Sorted(maps.Keys(t.unreadOnly)),
	}
}
