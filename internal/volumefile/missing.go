package volumefile

import (
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
)

// placeholderSize is the payload size of the records that AddMissingShard writes.
const placeholderSize = 1

// AddMissingShard durably gives the member a damaged shard with header, unless it has one of that chunk. Its payload is one byte
// with a wrong checksum, so no read returns it. A member with unread records is reported already, and gets none: the next load
// would let it replace the real record.
func (m *Member) AddMissingShard(header *pb.ShardHeader) error {
	id, err := getChunkID(header)
	if err != nil {
		return err
	}
	descriptor, err := header.MarshalVT()
	if err != nil {
		return err
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.reloadIfChanged()
	if err := m.store.GetFailure(); err != nil {
		return err
	}
	return m.useLockedFile(func(f *memberFile) error {
		m.mutex.Lock()
		hasUnreadRecords := m.hasUnreadRecords()
		m.mutex.Unlock()
		if _, exists, err := f.findEntry(id); err != nil || exists || hasUnreadRecords {
			return err
		}
		var shard commitGroup
		shard.shards.addRecord(kindShard, id, descriptor, appendChecksums(nil, []byte{0}), buffer.Slice{Bytes: []byte{1}})
		shard.shards.records[0].flags = flagDamaged // Listings do not wait for the second commit.
		if err := m.commitGroup(&shard); err != nil {
			return err
		}
		f.unsavedMarks = map[recordKind][]ChunkID{kindDamage: {id}} // The first commit has saved all others.
		return m.commitGroup(&commitGroup{})
	})
}
