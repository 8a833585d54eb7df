package referencescan

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	testBucketID = 7
	// The volumes from 1 to scannedVolumeCount are scanned. openVolumeID takes the writes that they refuse.
	scannedVolumeCount = 4
	openVolumeID       = scannedVolumeCount + 1
	slotCount          = 3
	startUptime        = 24 * time.Hour
	commitFloor        = 12 * time.Hour
)

// omission disables one safeguard around the scanner, to show that the model notices.
type omission string

const (
	omitsNothing      omission = ""
	omitsSeal         omission = "members stay open"
	omitsFloor        omission = "no floor refuses a late commit"
	omitsLeadBound    omission = "write IDs lead their sample without a bound"
	omitsGateways     omission = "running writes are not reported"
	omitsFollower     omission = "one replica answers"
	omitsRightSide    omission = "a page claims to cover the right side of a split"
	omitsPartLog      omission = "pages lack the part log"
	omitsDamage       omission = "a damaged shard counts as intact"
	omitsConfirmation omission = "a missing chunk is not confirmed"
	omitsArchive      omission = "deletions are not archived"
	omitsEpoch        omission = "a recovery is not reported"
	omitsSavedDigests omission = "a checkpoint lacks the digests of its pages"
	omitsSavedExtents omission = "a checkpoint lacks the extents of its pages"
)

type chunkID struct {
	writeID object.WriteID
	index   uint32
}

type chunkAddress struct {
	chunkID
	volumeID uint64
}

type modelMember struct {
	// isIntact has an entry for each shard.
	isIntact                       map[chunkID]bool
	isSealed, isAbsent, isStalling bool
	// lacked are the chunks that the member has lost or damaged.
	lacked []chunkID
}

// modelContent is a version or an open upload.
type modelContent struct {
	key      string
	id       []byte
	parts    map[uint32]*pb.Part
	sequence uint64
}

type modelWrite struct {
	key          string
	upload       *modelContent
	part         *pb.Part
	sampleUptime int64
	// isPaused means that the write's gateway sends no heartbeats, and can commit at any later time.
	isPaused bool
}

// removal is a reference that a recovery restores until its range has archived the removal.
type removal struct {
	key     string
	address chunkAddress
}

// model is a cluster with real state machines, and an independent record of what they reference.
type model struct {
	t        *testing.T
	omission omission
	origin   time.Time

	mutex  sync.Mutex
	random *rand.Rand
	// replicas are a majority of every range. The second may have lost part records.
	replicas [2]*objectstatetest.Store
	volumes  map[uint64]*pb.Volume
	members  map[uint64][]*modelMember
	contents []*modelContent
	writes   []*modelWrite
	keyCount int
	// eventCount bounds the random events before each request of the scanner.
	eventCount                  int
	mayRecover, hasListedRanges bool
	epoch                       uint64

	unarchived []removal
	// restored were referenced again by a recovery, and wasReferenced at any time since the scan began.
	restored      []chunkAddress
	wasReferenced map[chunkAddress]bool
	violations    []string
	pageCount     int
	lookupCount   int
	// checkpoints has every saved one, and nil for each that was discarded.
	checkpoints []*pb.ScanCheckpoint
}

func newModel(t *testing.T, seed uint64, omitted omission) *model {
	m := &model{
		t: t, omission: omitted, origin: time.Now(), random: rand.New(rand.NewPCG(seed, 1)),
		volumes: map[uint64]*pb.Volume{}, members: map[uint64][]*modelMember{}, wasReferenced: map[chunkAddress]bool{},
	}
	for index := range m.replicas {
		m.replicas[index] = objectstatetest.NewStore(t)
		config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED}
		require.Nil(t, m.replicas[index].ConfigureBucket(testBucketID, config))
	}
	for id := uint64(1); id <= openVolumeID; id++ {
		dataCount := uint32(1 + id%2)
		m.volumes[id] = &pb.Volume{Id: id, Code: &pb.RedundancyCode{DataCount: dataCount, ParityCount: slotCount - dataCount}}
		for slot := range uint64(slotCount) {
			m.volumes[id].Members = append(m.volumes[id].Members, &pb.VolumeMember{DiskId: id*slotCount + slot})
			m.members[id] = append(m.members[id], &modelMember{isIntact: map[chunkID]bool{}})
		}
	}
	return m
}

// newScanner returns a Scanner with such small limits that every boundary occurs.
func (m *model) newScanner() *Scanner {
	scanner := New(Options{Cluster: m, Ranges: m, Members: m, Checkpoints: m, SplitSpan: m.splitSpan, Logger: slog.New(slog.DiscardHandler)})
	scanner.limits = limits{
		pageChunkCount: 1 + m.random.Uint32N(12), extentPageCount: 1 + m.random.IntN(3), lookupBatchSize: 1 + m.random.IntN(8),
		callCount: 1, checkpointInterval: 50 * time.Millisecond,
	}
	return scanner
}

// splitSpan returns the current ranges. Events during the scan's requests make them outdated.
func (m *model) splitSpan(span keys.Span) (pieces []keys.Span) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := span.Start; span.Contains(key); key = pieces[len(pieces)-1].End {
		position := keys.AppendRecordKey(nil, keys.ColumnPart, key)
		state := m.readPage(m.replicas[0], key, &pb.ScanReferences{Start: position, End: position})
		pieces = append(pieces, keys.Span{Start: key, End: state.RangeEndKey})
	}
	return pieces
}

func (m *model) listRequests() (requests []Request) {
	for id := uint64(1); id <= scannedVolumeCount; id++ {
		requests = append(requests, Request{Volume: m.volumes[id]})
	}
	return requests
}

func (m *model) reportViolation(format string, arguments ...any) {
	m.violations = append(m.violations, fmt.Sprintf(format, arguments...))
}

func (m *model) getTime() *pb.CommandTime {
	uptime := (startUptime + time.Since(m.origin).Truncate(time.Second)).Microseconds()
	return &pb.CommandTime{UptimeUs: uptime, WallUs: uptime}
}

func makeKey(objectKey string) keys.RangeKey { return keys.MakeObjectKey(testBucketID, objectKey) }

func (m *model) applyCommand(key keys.RangeKey, command *pb.Command) *pb.Outcome {
	command.RequiredVersion = clusterversion.Version4
	m.replicas[1].ApplyCommand(key, command)
	return m.replicas[0].ApplyCommand(key, command)
}

func listAddresses(part *pb.Part) (addresses []chunkAddress) {
	for index, volumeID := range part.GetVolumeIds() {
		addresses = append(addresses, chunkAddress{chunkID{object.WriteID(part.WriteId), uint32(index)}, volumeID})
	}
	return addresses
}

func (c *modelContent) listParts() (parts []*pb.Part) {
	for _, number := range slices.Sorted(maps.Keys(c.parts)) {
		parts = append(parts, c.parts[number])
	}
	return parts
}

func (m *model) chooseKey() string {
	m.keyCount++
	return fmt.Sprintf("%c\x00%d", 'a'+m.random.IntN(8), m.keyCount%5)
}

// chooseContent returns an open upload or a version, or nil.
func (m *model) chooseContent(isUpload bool) *modelContent {
	candidates := slices.DeleteFunc(slices.Clone(m.contents), func(c *modelContent) bool {
		return (c.sequence == 0) != isUpload || c.key == damagedKey
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[m.random.IntN(len(candidates))]
}

// storeChunk returns the volume that has taken the chunk on all members.
func (m *model) storeChunk(id chunkID, volumeID uint64) uint64 {
	if slices.ContainsFunc(m.members[volumeID], func(member *modelMember) bool { return member.isSealed || member.isAbsent }) {
		volumeID = openVolumeID
	}
	for _, member := range m.members[volumeID] {
		member.isIntact[id] = true
	}
	return volumeID
}

func (m *model) beginWrite(key string, upload *modelContent) *modelWrite {
	write := &modelWrite{key: key, upload: upload, sampleUptime: m.getTime().UptimeUs}
	maxLead := object.MaxWriteIDLead
	if m.omission == omitsLeadBound {
		maxLead = time.Minute
	}
	writeID := object.NewWriteID(write.sampleUptime + m.random.Int64N(maxLead.Microseconds()+1))
	binary.BigEndian.PutUint16(writeID[6:], 0)
	binary.BigEndian.PutUint64(writeID[8:], m.random.Uint64())
	digest := md5.Sum(writeID[:])
	write.part = &pb.Part{Number: 1, WriteId: writeID[:], Md5: digest[:], Size: (1 + m.random.Int64N(3)) * object.ChunkSize}
	if upload != nil {
		// The numbers repeat, and lie on both sides of the boundary between two packs.
		write.key, write.part.Number = upload.key, 61+m.random.Uint32N(7)
	}
	for index := range uint32(write.part.Size / object.ChunkSize) {
		volumeID := m.storeChunk(chunkID{writeID, index}, 1+m.random.Uint64N(openVolumeID))
		write.part.VolumeIds = append(write.part.VolumeIds, volumeID)
	}
	m.writes = append(m.writes, write)
	return write
}

func (m *model) commitWrite(write *modelWrite) {
	m.writes = slices.DeleteFunc(m.writes, func(other *modelWrite) bool { return other == write })
	command, content := objectstatetest.NewPut(m.getTime(), write.part, nil), write.upload
	if content != nil {
		command = objectstatetest.NewCommitPart(m.getTime(), content.id, write.part)
	}
	outcome := m.applyCommand(makeKey(write.key), command)
	if outcome.Error.GetCode() == string(object.ServiceUnavailable) && !write.isPaused {
		m.reportViolation("the write of a live gateway failed: %s", outcome.Error.Message)
	}
	if outcome.Error != nil {
		return
	}
	if content == nil {
		content = &modelContent{key: write.key, id: write.part.WriteId, parts: map[uint32]*pb.Part{}, sequence: outcome.Version.Id.Sequence}
		m.contents = append(m.contents, content)
	}
	m.removeReferences(content.key, listAddresses(content.parts[write.part.Number]))
	content.parts[write.part.Number] = write.part
	for _, address := range listAddresses(write.part) {
		m.wasReferenced[address] = true
	}
}

func (m *model) removeReferences(key string, addresses []chunkAddress) {
	for _, address := range addresses {
		m.unarchived = append(m.unarchived, removal{key, address})
	}
}

func (m *model) createUpload() {
	content := &modelContent{key: m.chooseKey(), parts: map[uint32]*pb.Part{}}
	command := objectstatetest.NewCreateUpload(m.getTime(), nil)
	command.GetCreateUpload().Nonce = m.random.Uint64()
	if content.id = m.applyCommand(makeKey(content.key), command).UploadId; content.id != nil {
		m.contents = append(m.contents, content)
	}
}

func (m *model) completeUpload(upload *modelContent) {
	if upload != nil && len(upload.parts) > 0 {
		outcome := m.applyCommand(makeKey(upload.key), objectstatetest.NewComplete(m.getTime(), upload.id, upload.listParts()))
		upload.sequence = outcome.Version.GetId().GetSequence()
	}
}

func (m *model) removeContent(content *modelContent) {
	if content == nil {
		return
	}
	command := objectstatetest.NewAbort(m.getTime(), content.id)
	if content.sequence != 0 {
		command = objectstatetest.NewDelete(m.getTime(), &pb.VersionID{Sequence: content.sequence})
	}
	if m.applyCommand(makeKey(content.key), command).Error != nil {
		return // Deletions are held.
	}
	m.contents = slices.DeleteFunc(m.contents, func(other *modelContent) bool { return other == content })
	for _, part := range content.listParts() {
		m.removeReferences(content.key, listAddresses(part))
	}
}

func (m *model) moveChunk(content *modelContent) {
	if content == nil || len(content.parts) == 0 {
		return
	}
	part := content.listParts()[0]
	source, key := listAddresses(part)[0], makeKey(content.key)
	owner := &pb.ChunkOwner{RangeKey: key, ContentId: content.id, PartNumber: part.Number}
	move := &pb.MoveChunk{
		Chunk: &pb.ChunkReference{Owner: owner, WriteId: part.WriteId}, SourceVolumeId: source.volumeID,
		TargetVolumeId: m.storeChunk(source.chunkID, openVolumeID), ReencodingUptimeUs: m.getTime().UptimeUs,
	}
	outcome := m.applyCommand(key, &pb.Command{Time: m.getTime(), Operation: &pb.Command_MoveChunk{MoveChunk: move}})
	if outcome.Error == nil && source.volumeID != openVolumeID {
		part.VolumeIds[0] = openVolumeID
		m.removeReferences(content.key, []chunkAddress{source})
	}
}

// takeUnarchived removes and returns the removals of the range of key.
func (m *model) takeUnarchived(key keys.RangeKey) (addresses []chunkAddress, rangeEnd keys.RangeKey) {
	spans := m.replicas[0].ListSpans()
	covered := spans[slices.IndexFunc(spans, func(s keys.Span) bool { return s.Contains(key) })]
	m.unarchived = slices.DeleteFunc(m.unarchived, func(removed removal) bool {
		if covered.Contains(makeKey(removed.key)) {
			addresses = append(addresses, removed.address)
		}
		return covered.Contains(makeKey(removed.key))
	})
	return addresses, covered.End
}

// reclaimGarbage deletes the chunks of a range's garbage, and sometimes stops before it removes the records.
func (m *model) reclaimGarbage(key keys.RangeKey) {
	m.takeUnarchived(key)
	var page objectstate.GarbagePage
	m.replicas[0].ReadRange(key, func(view statemachine.View) (err error) {
		page, err = objectstate.ScanGarbage(view, nil, math.MaxInt64)
		return err
	})
	request := &pb.RemoveGarbage{}
	for _, garbage := range page.Due {
		request.Records = append(request.Records, garbage.ID)
		for _, chunk := range garbage.Chunks {
			for _, member := range m.members[chunk.VolumeID] {
				delete(member.isIntact, chunkID{chunk.WriteID, chunk.Index})
			}
		}
	}
	if m.random.IntN(2) == 0 {
		m.applyCommand(key, &pb.Command{Time: m.getTime(), Operation: &pb.Command_RemoveGarbage{RemoveGarbage: request}})
	}
}

func (m *model) recoverRange(key keys.RangeKey) {
	m.epoch++
	addresses, _ := m.takeUnarchived(key)
	// The state machines do not get these references back, so only a scan that has read the range already can be judged.
	if m.hasListedRanges {
		m.restored = append(m.restored, addresses...)
	}
	m.applyCommand(key, &pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: m.epoch}}})
	reconciliation := &pb.ReconcileRange{Epoch: m.epoch, FloorLagUs: commitFloor.Microseconds()}
	m.applyCommand(key, &pb.Command{Time: m.getTime(), Operation: &pb.Command_ReconcileRange{ReconcileRange: reconciliation}})
}

func (m *model) runEvent() {
	key := makeKey(m.chooseKey())
	switch choice := m.random.IntN(100); {
	case choice < 24:
		var upload *modelContent
		if choice < 16 {
			upload = m.chooseContent(true)
		}
		write := m.beginWrite(m.chooseKey(), upload)
		write.isPaused = m.random.IntN(5) == 0
	case choice < 64:
		if len(m.writes) > 0 {
			if write := m.writes[m.random.IntN(len(m.writes))]; !write.isPaused || choice < 28 {
				m.commitWrite(write)
			}
		}
	case choice < 70:
		m.createUpload()
	case choice < 73:
		m.completeUpload(m.chooseContent(true))
	case choice < 79:
		m.removeContent(m.chooseContent(choice == 73))
	case choice < 83:
		m.moveChunk(m.chooseContent(choice < 81))
	case choice < 92:
		m.reclaimGarbage(key)
	case choice < 95:
		m.replicas[0].SplitRange(key)
		m.replicas[1].SplitRange(key)
	case choice < 97 && m.mayRecover:
		m.mayRecover = false
		m.recoverRange(key)
	}
}

func (m *model) runEvents() {
	for range m.random.IntN(m.eventCount + 1) {
		m.runEvent()
	}
}

// damagedKey has versions that never change, and whose part records the second replica has lost.
const damagedKey = "d"

func (m *model) damageReplica() {
	m.commitWrite(m.beginWrite(damagedKey, nil))
	lower := keys.AppendRecordKey(nil, keys.ColumnPart, makeKey(damagedKey))
	require.NoError(m.t, m.replicas[1].DB.DeleteRange(lower, keys.GetPrefixEnd(lower), pebble.NoSync))
}

// loseChunk removes or damages the shards of a chunk on the members in slots, a bit mask.
func (m *model) loseChunk(address chunkAddress, slots int) {
	for slot, member := range m.members[address.volumeID] {
		if _, exists := member.isIntact[address.chunkID]; !exists || slots&(1<<slot) == 0 {
			continue
		}
		member.lacked = append(member.lacked, address.chunkID)
		if member.isIntact[address.chunkID] = false; m.random.IntN(4) != 0 {
			delete(member.isIntact, address.chunkID)
		}
	}
}

// The remaining methods serve the scanner.

func (m *model) SaveCheckpoint(_ context.Context, checkpoint *pb.ScanCheckpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	checkpoint = checkpoint.CloneVT()
	if m.omission == omitsSavedDigests {
		clear(checkpoint.GetReferencedCounts())
		clear(checkpoint.GetReferencedDigests())
	}
	for _, saved := range checkpoint.GetSpans() {
		if m.omission == omitsSavedExtents {
			saved.Extents = nil
		}
	}
	m.checkpoints = append(m.checkpoints, checkpoint)
}

func (m *model) LoadCheckpoint(context.Context) *pb.ScanCheckpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.checkpoints) == 0 {
		return nil
	}
	return m.checkpoints[len(m.checkpoints)-1].CloneVT()
}

func (m *model) GetSettings() *pb.Settings {
	return &pb.Settings{CommitFloorUs: commitFloor.Microseconds()}
}

func (m *model) GetTimeSample() *pb.TimeSample { return &pb.TimeSample{UptimeUs: m.getTime().UptimeUs} }

func (m *model) ListNodes() []*pb.NodeStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runEvents()
	live := &pb.NodeReport{Name: "live", Role: pb.NodeRole_NODE_ROLE_GATEWAY, OldestWriteUptimeUs: m.getTime().UptimeUs}
	for _, write := range m.writes {
		if !write.isPaused && m.omission != omitsGateways {
			live.OldestWriteUptimeUs = min(live.OldestWriteUptimeUs, write.sampleUptime)
		}
	}
	paused := &pb.NodeReport{Name: "paused", Role: pb.NodeRole_NODE_ROLE_GATEWAY, OldestWriteUptimeUs: 1}
	return []*pb.NodeStatus{{Report: live, IsLive: true, HasReported: true}, {Report: paused, HasReported: true}}
}

// beginRequest requires the mutex. Its error stands for a change of leader.
func (m *model) beginRequest() error {
	m.runEvents()
	if m.eventCount > 0 && m.random.IntN(20) == 0 {
		return object.NewError(object.ServiceUnavailable, "the range has no leader")
	}
	return nil
}

func (m *model) RaiseFloor(_ context.Context, key keys.RangeKey, request *pb.RaiseFloor) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasListedRanges = true
	if err := m.beginRequest(); err != nil || m.omission == omitsFloor {
		return err
	}
	var command *pb.Command
	m.replicas[0].ReadRange(key, func(view statemachine.View) (err error) {
		command, err = objectstate.MakeFloorCommand(view.State, request)
		return err
	})
	return object.DecodeError(m.applyCommand(key, command).Error)
}

func (m *model) WaitUntilArchived(_ context.Context, key keys.RangeKey) (keys.RangeKey, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.beginRequest(); err != nil {
		return nil, err
	}
	unarchived := slices.Clone(m.unarchived)
	_, rangeEnd := m.takeUnarchived(key)
	if m.omission == omitsArchive {
		m.unarchived = unarchived
	}
	return rangeEnd, nil
}

func (m *model) FindContentVersions(_ context.Context, key keys.RangeKey, request *pb.FindContentVersions) (*pb.QueryResult, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.beginRequest(); err != nil {
		return nil, err
	}
	return m.replicas[0].RunQuery(key, &pb.Query{Operation: &pb.Query_FindContentVersions{FindContentVersions: request}}), nil
}

func (m *model) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.beginRequest(); err != nil {
		return nil, err
	}
	if request := query.GetScanReferences(); request != nil {
		page, err := m.readMergedPage(key, request)
		return &pb.QueryResult{ReferencePage: page}, err
	}
	result := m.replicas[0].RunQuery(key, query)
	if m.omission == omitsConfirmation {
		result.ChunkStates = slices.Repeat([]pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED}, len(result.ChunkStates))
	}
	return result, nil
}

func (m *model) readPage(store *objectstatetest.Store, key keys.RangeKey, request *pb.ScanReferences) *pb.ReferencePage {
	if m.omission == omitsPartLog {
		defer m.hidePartLog(store)()
	}
	return store.RunQuery(key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}}).ReferencePage
}

func (m *model) hidePartLog(store *objectstatetest.Store) (restore func()) {
	records := store.DumpRecords(keys.ColumnPartLog)
	for recordKey := range records {
		require.NoError(m.t, store.DB.Delete([]byte(recordKey), pebble.NoSync))
	}
	return func() {
		for recordKey, value := range records {
			require.NoError(m.t, store.DB.Set([]byte(recordKey), []byte(value), pebble.NoSync))
		}
	}
}

// readMergedPage lets either replica lead, and the other answer from a later state.
func (m *model) readMergedPage(key keys.RangeKey, request *pb.ScanReferences) (*pb.ReferencePage, error) {
	m.pageCount += int(min(request.MaxChunkCount, 1))
	leaderIndex := m.random.IntN(len(m.replicas))
	pages := []*pb.ReferencePage{m.readPage(m.replicas[leaderIndex], key, request)}
	m.runEvents()
	if m.omission != omitsFollower {
		pages = append(pages, m.readPage(m.replicas[1-leaderIndex], key, objectstate.MakeFollowerScan(request, pages[0])))
		if !slices.Equal(pages[0].End, pages[1].End) {
			return nil, object.NewError(object.ServiceUnavailable, "the follower has not covered the page")
		}
	}
	page := objectstate.MergeReferencePages(pages)
	switch m.omission {
	case omitsFloor:
		page.FloorUptimeUs = math.MaxInt64
	case omitsEpoch:
		page.Recovery = nil
	case omitsRightSide:
		if slices.Equal(page.End, keys.AppendRecordKey(nil, keys.ColumnPart, page.RangeEndKey)) {
			page.End = request.End
		}
	default:
	}
	return page, nil
}

// findMember blocks until ctx ends for a member that stalls. Otherwise it returns with the mutex.
func (m *model) findMember(ctx context.Context, id *pb.MemberID) (member *modelMember, slot uint32, err error) {
	slot = uint32(id.DiskId % slotCount)
	switch member = m.members[id.VolumeId][slot]; {
	case member.isStalling:
		<-ctx.Done()
		return nil, 0, ctx.Err()
	case member.isAbsent:
		return nil, 0, object.NoSuchMember
	}
	m.mutex.Lock()
	return member, slot, nil
}

func (m *model) SealMember(ctx context.Context, _ string, id *pb.MemberID) (*pb.MemberInfo, error) {
	member, slot, err := m.findMember(ctx, id)
	if err != nil {
		return nil, err
	}
	defer m.mutex.Unlock()
	member.isSealed = m.omission != omitsSeal
	info := &pb.MemberInfo{VolumeId: id.VolumeId, Slot: slot, IsSealed: true, ShardCount: uint64(len(member.isIntact))}
	for chunk, isIntact := range member.isIntact {
		if isIntact {
			info.InventoryDigest ^= object.HashChunk(chunk.writeID, chunk.index)
		}
		info.IsDamaged = info.IsDamaged || !isIntact
	}
	return info, nil
}

func (m *model) FindShards(ctx context.Context, _ string, request *pb.FindShardsRequest) (*pb.FindShardsResponse, error) {
	member, _, err := m.findMember(ctx, request.Member)
	if err != nil {
		return nil, err
	}
	defer m.mutex.Unlock()
	m.lookupCount++
	response := &pb.FindShardsResponse{}
	for _, chunk := range request.Chunks {
		isIntact, exists := member.isIntact[chunkID{object.WriteID(chunk.WriteId), chunk.Index}]
		response.IsIntact = append(response.IsIntact, isIntact || exists && m.omission == omitsDamage)
	}
	return response, nil
}
