package objectstate_test

import (
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	propertySeedCount = 16
	propertyStepCount = 1000
	propertyFloorLag  = 12 * hour
	tokenWindow       = 24 * hour
)

// The names include prefixes of each other and the bytes that the key encoding escapes.
var propertyKeyNames = []string{"a", "a\x00", "a\x00\x01", "a/", "a//b", "a/b", "a/b/c", "a0", "b/\xff", "\xff\xff"}

// TestOperationsMatchModel applies random commands, duplicates, delayed commands and client retries
// under random splits, restarts and maintenance. Every outcome and query must match the reference
// model, no referenced chunk may be reclaimed, and every other chunk must be in the end. A second
// store, whose Machines are recreated before every command, must produce identical bytes. A third,
// which writes its part logs out every few commands, must give the same answers.
func TestOperationsMatchModel(t *testing.T) {
	for seed := range uint64(propertySeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			for range propertyStepCount {
				s.runStep()
			}
			s.verifyFinalUsage()
			s.verifyFinalState()
		})
	}
}

// TestRetentionChangesMatchModel sends mostly PutRetention commands, for two keys of the bucket with object lock.
func TestRetentionChangesMatchModel(t *testing.T) {
	s := newSimulation(t, propertySeedCount)
	for bucket, stepIndex := s.buckets[1], 0; stepIndex < 2*propertyStepCount; stepIndex++ {
		if stepIndex%10 == 0 {
			s.changeConfig(bucket)
			s.advanceTime(hour * s.random.Int64N(14))
		}
		name := fmt.Sprint(stepIndex/50, pickOne(s.random, "a", "b"))
		command := s.generateCommand(bucket.getKey(name))
		for command.GetPutRetention() == nil && s.random.IntN(20) > 0 {
			command = s.generateCommand(bucket.getKey(name))
		}
		s.deliverAttempt(s.addAttempt(bucket, name, command))
	}
}

// TestRaisedRetentionsMatchModel changes the retentions of versions that a COMPLIANCE default has raised.
func TestRaisedRetentionsMatchModel(t *testing.T) {
	s := newSimulation(t, propertySeedCount+1)
	bucket := s.buckets[1]
	bucket.config.DefaultRetention = &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: 1}
	bucket.config.MaxRetention = &pb.RetentionPeriod{Days: 1}
	s.publishConfig(bucket)
	for stepIndex := range propertyStepCount {
		s.advanceTime(hour * s.random.Int64N(6))
		name, isNewKey := fmt.Sprint(stepIndex/10), stepIndex%10 == 0
		command := s.generateCommand(bucket.getKey(name))
		for isNewKey && command.GetPutObject().GetAttributes().GetRetention() == nil || !isNewKey && command.GetPutRetention() == nil {
			command = s.generateCommand(bucket.getKey(name))
		}
		if isNewKey {
			command.IsRetentionBounded, command.Precondition = true, nil
			command.GetPutObject().Attributes.Retention.RetainUntilUs = s.getWall() + hour*(1+s.random.Int64N(24))
		} else {
			command.GetPutRetention().Version = nil
		}
		s.deliverAttempt(s.addAttempt(bucket, name, command))
	}
}

type simulation struct {
	t                           *testing.T
	random                      *rand.Rand
	store, uncached, writtenOut *objectstatetest.Store
	// uploadVersions has the cluster version of the command that created each upload, by upload ID.
	uploadVersions map[string]clusterversion.Version
	buckets        []*modelBucket
	// elapsed is the time since the start. Every range has seen it.
	elapsed  int64
	attempts []*attempt
	// tokenOutcomes and reclaimed are keyed by token ID and write ID.
	tokenOutcomes map[string]*pb.Outcome
	reclaimed     map[string]bool
	chunks        []*pb.ChunkReference
	moves         []*move
	// isDeleted has the addresses that the reclaimer or the sweeper has deleted, and isVacated those that a chunk has left.
	isDeleted, isVacated map[objectstate.ChunkAddress]bool
}

// attempt is one command, which may arrive late and more than once.
type attempt struct {
	bucket  *modelBucket
	name    string
	command *pb.Command
	// outcome is nil until the first arrival.
	outcome *pb.Outcome
}

func pickOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), store: objectstatetest.NewStore(t), uncached: objectstatetest.NewStore(t),
		writtenOut: objectstatetest.NewStore(t), uploadVersions: map[string]clusterversion.Version{},
		tokenOutcomes: map[string]*pb.Outcome{}, reclaimed: map[string]bool{},
		isDeleted: map[objectstate.ChunkAddress]bool{}, isVacated: map[objectstate.ChunkAddress]bool{},
	}
	for index, id := range []uint64{0xff, 0x100, 1<<64 - 1} {
		bucket := &modelBucket{id: id, keys: map[string]*modelKey{}, config: &pb.BucketConfig{}}
		if index == 1 {
			bucket.config = &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true}
		}
		s.buckets = append(s.buckets, bucket)
		s.publishConfig(bucket)
	}
	s.advanceTime(0)
	return s
}

func (s *simulation) forEachStore(run func(*objectstatetest.Store)) {
	run(s.store)
	s.uncached.RecreateMachines()
	run(s.uncached)
	if len(s.attempts)%5 == 0 {
		s.writtenOut.WriteOutPartLogs()
	}
	run(s.writtenOut)
}

// verifyReplicasEqual compares what a replica checksum digests.
func (s *simulation) verifyReplicasEqual() {
	columns := keys.SpaceObject.GetColumns()
	require.Equal(s.t, s.store.DumpRecords(columns...), s.uncached.DumpRecords(columns...))
}

func (s *simulation) getWall() int64 { return startWall + s.elapsed }

func (s *simulation) publishConfig(bucket *modelBucket) {
	bucket.config.Generation++
	s.forEachStore(func(store *objectstatetest.Store) { require.Nil(s.t, store.ConfigureBucket(bucket.id, bucket.config)) })
}

func (s *simulation) advanceTime(duration int64) {
	s.recordRemovals()
	s.elapsed += duration
	s.forEachStore(func(store *objectstatetest.Store) { advanceFloors(s.t, store, makeTime(s.elapsed), propertyFloorLag) })
}

func (s *simulation) runStep() {
	bucket, name := pickOne(s.random, s.buckets...), pickOne(s.random, propertyKeyNames...)
	switch choice := s.random.IntN(100); {
	case choice < 60:
		a := s.addAttempt(bucket, name, s.generateCommand(bucket.getKey(name)))
		if s.random.IntN(10) > 0 {
			s.deliverAttempt(a)
		}
	case choice < 75 && len(s.attempts) > 0:
		s.deliverAttempt(s.pickAttempt())
	case choice < 80 && len(s.attempts) > 0:
		s.retryAttempt(s.pickAttempt())
	case choice < 82:
		s.verifyUsage()
		s.verifyListing(bucket)
	case choice < 84:
		s.rollBackBucket(bucket)
	case choice < 88:
		s.verifyListing(bucket)
	case choice < 89:
		splitKey := keys.MakeObjectKey(bucket.id, name[:s.random.IntN(len(name)+1)])
		s.forEachStore(func(store *objectstatetest.Store) { store.SplitRange(splitKey) })
	case choice < 90:
		s.store.RestartStore()
		s.verifyReplicasEqual()
	case choice < 93:
		s.advanceTime(hour * s.random.Int64N(14))
	case choice < 95:
		s.changeConfig(bucket)
	case choice < 97:
		s.reclaimChunks()
	case choice < 98:
		s.forEachStore(func(store *objectstatetest.Store) {
			runPass(s.t, store, makeExpiryScan(makeTime(s.elapsed), propertyFloorLag))
		})
	default:
		s.forEachStore(func(store *objectstatetest.Store) { runPass(s.t, store, makeLifecycleScan(makeTime(s.elapsed))) })
		for _, bucket := range s.buckets {
			bucket.applyLifecycle(s.getWall())
			s.verifyBucket(bucket)
		}
	}
}

func (s *simulation) changeConfig(bucket *modelBucket) {
	config, random := bucket.config, s.random
	if config.IsLockEnabled {
		config.DefaultRetention = pickOne(random, nil, &pb.DefaultRetention{Mode: pb.RetentionMode(1 + random.IntN(2)), Days: 1})
		config.MaxRetention = pickOne(random, nil, &pb.RetentionPeriod{Days: 1})
	} else if bucket != s.buckets[0] {
		config.Versioning = pickOne(random, pb.Versioning_VERSIONING_ENABLED, pb.Versioning_VERSIONING_SUSPENDED)
	}
	config.Quota = &pb.Quota{MaxBytes: 1, IsExceeded: len(s.attempts)%7 == 6}
	config.Lifecycle = &pb.Lifecycle{Rules: []*pb.LifecycleRule{{
		IsEnabled: true, Prefix: new(pickOne(random, "", "a", "a/")), ExpirationDays: random.Uint32N(3), NoncurrentDays: random.Uint32N(2),
		NewerNoncurrentVersions: random.Uint32N(3), AbortUploadDays: random.Uint32N(3), ExpiredObjectDeleteMarker: new(random.IntN(2) == 0),
	}}}
	s.publishConfig(bucket)
}

// pickAttempt prefers recent attempts, but also picks those behind the floor and the token window.
func (s *simulation) pickAttempt() *attempt {
	return s.attempts[len(s.attempts)-1-s.random.IntN(min(len(s.attempts), pickOne(s.random, 5, 30, 300)))]
}

func getPart(command *pb.Command) *pb.Part {
	return cmp.Or(command.GetPutObject().GetPart(), command.GetCommitPart().GetPart())
}

// addAttempt gives command the current time and a new write ID.
func (s *simulation) addAttempt(bucket *modelBucket, name string, command *pb.Command) *attempt {
	if command.Time = makeTime(s.elapsed); command.Token != nil {
		command.Token.StartedUptimeUs = command.Time.UptimeUs
	}
	// Gateways learn of a new cluster version one by one.
	if command.RequiredVersion = clusterversion.Version3; len(s.attempts)%3 == 0 {
		command.RequiredVersion = clusterversion.Version2
	}
	if part := getPart(command); part != nil {
		writeID := object.NewWriteID(command.Time.UptimeUs)
		binary.BigEndian.PutUint16(writeID[6:], 0)
		binary.BigEndian.PutUint64(writeID[8:], s.random.Uint64())
		part.WriteId = writeID[:]
		owner := &pb.ChunkOwner{RangeKey: keys.MakeObjectKey(bucket.id, name), ContentId: part.WriteId, PartNumber: part.Number}
		if request := command.GetCommitPart(); request != nil {
			owner.ContentId = request.UploadId
		}
		if part.Size > 0 {
			s.chunks = append(s.chunks, &pb.ChunkReference{Owner: owner, WriteId: part.WriteId})
		}
	}
	a := &attempt{bucket: bucket, name: name, command: command}
	s.attempts = append(s.attempts, a)
	return a
}

// retryAttempt repeats a request with its client token and new bytes, within the window of the token.
func (s *simulation) retryAttempt(original *attempt) {
	if token := original.command.Token; token != nil && !token.IsGenerated && startUptime+s.elapsed-int64(binary.BigEndian.Uint64(token.Id)) <= tokenWindow {
		s.deliverAttempt(s.addAttempt(original.bucket, original.name, original.command.CloneVT()))
	}
}

func (s *simulation) deliverAttempt(a *attempt) {
	request := objectstatetest.NewRequest(s.t, keys.MakeObjectKey(a.bucket.id, a.name), a.command)
	var outcomes []*pb.Outcome
	s.forEachStore(func(store *objectstatetest.Store) { outcomes = append(outcomes, store.ApplyRequest(request)) })
	actual, token, part := outcomes[0], a.command.Token, getPart(a.command)
	require.True(s.t, actual.EqualVT(outcomes[1]), "outcome %v differs from that without caches, %v", actual, outcomes[1])
	require.True(s.t, actual.EqualVT(outcomes[2]), "outcome %v differs from that after write-outs, %v", actual, outcomes[2])

	age := startUptime + s.elapsed - a.command.Time.UptimeUs
	isTooOld := part != nil && age > propertyFloorLag || token != nil && age > tokenWindow
	original := cmp.Or(a.outcome, s.tokenOutcomes[string(token.GetId())])
	switch code := object.Code(actual.Error.GetCode()); {
	case isTooOld && (original == nil || code == object.ServiceUnavailable):
		require.Equal(s.t, object.ServiceUnavailable, code)
	case original != nil:
		s.verifyRepeatedOutcome(a, original, actual)
	default:
		s.verifyOutcome(a, a.bucket.applyCommand(a.name, a.command, s.getWall()), actual)
		if a.outcome = actual; token != nil {
			s.tokenOutcomes[string(token.Id)] = actual
		}
	}
	s.verifyKey(a.bucket, a.name)
}

func (s *simulation) verifyRepeatedOutcome(a *attempt, original, actual *pb.Outcome) {
	if request := a.command.GetCommitPart(); request != nil && actual.Error.GetCode() == string(object.NoSuchUpload) {
		// The part record is gone once the closed upload has been reclaimed.
		require.Nil(s.t, a.bucket.getKey(a.name).findUpload(request.UploadId))
		return
	}
	if a.command.GetCommitPart() != nil && a.outcome != nil && a.outcome.Error == nil && actual.SizeVT() == 0 {
		// The sender of the committed write knows its part and its source.
		return
	}
	if a.command.GetPutObject() != nil && (a.command.Token.IsGenerated || s.getWall()-a.command.Time.WallUs > tokenWindow) {
		// Without a token record, the outcome shows the later changes to the version.
		require.Equal(s.t, original.Error.GetCode(), actual.Error.GetCode())
		require.True(s.t, original.Version.GetId().EqualVT(actual.Version.GetId()))
		return
	}
	require.True(s.t, original.EqualVT(actual), "repeated %v: original outcome %v, now %v", a.command, original, actual)
}

func (s *simulation) verifyOutcome(a *attempt, expected modelOutcome, actual *pb.Outcome) {
	require.Equal(s.t, string(expected.code), actual.Error.GetCode(), "command %v", a.command)
	require.Equal(s.t, expected.version != nil, actual.Version != nil, "command %v", a.command)
	if expected.code == "" && getPart(a.command) != nil {
		require.Equal(s.t, a.command.SourceVersionId, actual.SourceVersionId)
	}
	if expected.upload != nil {
		expected.upload.id = string(actual.UploadId)
		s.uploadVersions[expected.upload.id] = a.command.RequiredVersion
	}
	if s.verifyKey(a.bucket, a.name); expected.version != nil {
		require.Equal(s.t, expected.version.sequence, actual.Version.Id.Sequence)
		require.Equal(s.t, expected.version.etag, formatETag(actual.Version.Etag.GetDigest(), actual.Version.Etag.GetPartCount()))
	}
}

func (s *simulation) generatePart(number uint32) *pb.Part {
	// Contents repeat, so ETags do too.
	size := pickOne[int64](s.random, 0, 3, 5, object.ChunkSize+1)
	part, digest := objectstatetest.NewPart(number, size, 0, testVolumeID), md5.Sum(fmt.Append(nil, size))
	part.Md5 = digest[:]
	return part
}

func (s *simulation) generateAttributes() *pb.ObjectAttributes {
	random := s.random
	attributes := &pb.ObjectAttributes{Tags: []*pb.Attribute{{Name: "tag", Value: fmt.Append(nil, random.IntN(100))}}}
	if random.IntN(5) == 0 {
		attributes.LegalHold = pb.LegalHold(random.IntN(3))
		attributes.Retention = &pb.Retention{Mode: pb.RetentionMode(1 + random.IntN(2)), RetainUntilUs: s.getWall() + hour*pickOne[int64](random, -1, 15, 30, 40)}
	}
	return attributes
}

func (s *simulation) generateComplete(upload *modelUpload) *pb.Command {
	var parts []*pb.Part
	for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
		if s.random.IntN(5) > 0 {
			parts = append(parts, upload.parts[number])
		}
	}
	if len(parts) == 0 || s.random.IntN(10) == 0 {
		parts = append(parts, s.generatePart(object.MaxPartCount))
	}
	command := objectstatetest.NewComplete(nil, []byte(upload.id), parts)
	command.GetCompleteUpload().MinPartSize = pickOne[int64](s.random, 0, 0, 4)
	return command
}

func (s *simulation) generateCommand(k *modelKey) *pb.Command {
	random, attributes, bypass := s.random, s.generateAttributes(), s.random.IntN(2) == 0
	versionID, etag := pickOne(random, nil, nil, &pb.VersionID{IsNull: true}, &pb.VersionID{Sequence: 1 << 40}), "absent"
	if len(k.versions) > 0 {
		if v := pickOne(random, k.versions...); random.IntN(2) == 0 {
			versionID = &pb.VersionID{Sequence: v.sequence, IsNull: v.isNull}
		}
		etag = cmp.Or(pickOne(random, k.findVersion(nil), pickOne(random, k.versions...)).etag, etag)
	}
	precondition := pickOne(random, nil, nil, nil, &pb.Precondition{IfMatch: []string{etag}}, &pb.Precondition{IfMatch: []string{"other", etag}},
		&pb.Precondition{IfMatch: []string{"*"}}, &pb.Precondition{IfNoneMatch: []string{pickOne(random, "*", etag)}})

	command := &pb.Command{}
	switch choice := random.IntN(100); {
	case choice < 20:
		command = objectstatetest.NewPut(nil, s.generatePart(1), attributes)
	case choice < 35:
		command.Operation = &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: versionID, BypassGovernance: bypass}}
	case choice < 42:
		retention := pickOne(random, nil, &pb.Retention{Mode: pb.RetentionMode(1 + random.IntN(2)), RetainUntilUs: s.getWall() + hour*(random.Int64N(40)-2)})
		command.Operation = &pb.Command_PutRetention{PutRetention: &pb.PutRetention{Version: versionID, Retention: retention, BypassGovernance: bypass}}
	case choice < 45:
		command.Operation = &pb.Command_PutLegalHold{PutLegalHold: &pb.PutLegalHold{Version: versionID, LegalHold: pb.LegalHold(1 + random.IntN(2))}}
	case choice < 48:
		command.Operation = &pb.Command_PutTags{PutTags: &pb.PutTags{Version: versionID, Tags: attributes.Tags}}
	case choice < 50 || len(k.uploads) == 0:
		command.Operation = &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{Attributes: attributes, Nonce: random.Uint64()}}
	case choice < 85:
		uploadID := []byte(pickOne(random, k.uploads...).id)
		command = objectstatetest.NewCommitPart(nil, uploadID, s.generatePart(pickOne[uint32](random, 1, 2, 3, 64, 65, 128, object.MaxPartCount-1)))
		if random.IntN(3) > 0 {
			return command
		}
		// Only a copied part has a token.
	case choice < 88:
		command = objectstatetest.NewAbort(nil, []byte(pickOne(random, k.uploads...).id))
	default:
		command = s.generateComplete(pickOne(random, k.uploads...))
	}
	tokenID := s.generateTokenID()
	command.Token, command.Precondition = &pb.RequestToken{Id: tokenID, WindowUs: tokenWindow, IsGenerated: random.IntN(2) == 0}, precondition
	command.IsRetentionBounded, command.KeepsNullVersion = random.IntN(2) == 0, random.IntN(2) == 0
	if getPart(command) != nil && !command.Token.IsGenerated {
		command.SourceVersionId = fmt.Sprint(random.Uint64())
	}
	if command.Token.IsGenerated = command.Token.IsGenerated && command.GetCommitPart() == nil; command.Token.IsGenerated {
		// A generated token has the form of a write ID.
		binary.BigEndian.PutUint64(tokenID, uint64((startUptime+s.elapsed)/1000)<<16)
	}
	return command
}

// generateTokenID returns an ID that begins with the uptime of its first attempt.
func (s *simulation) generateTokenID() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(startUptime+s.elapsed)), s.random.Uint64())
}

func (s *simulation) reclaimChunks() {
	var deleted [][]objectstate.ChunkAddress
	s.forEachStore(func(store *objectstatetest.Store) {
		deleted = append(deleted, reclaimGarbage(s.t, store, startUptime+s.elapsed))
	})
	require.Equal(s.t, deleted[0], deleted[1])
	require.Equal(s.t, deleted[0], deleted[2])
	for _, chunk := range deleted[0] {
		if s.isDeleted[chunk] = true; !s.isVacated[chunk] {
			s.reclaimed[string(chunk.WriteID[:])] = true
		}
	}
	// This loop is the sweeper.
	for _, chunk := range s.chunks {
		if !s.reclaimed[string(chunk.WriteId)] && !s.isVacated[makeAddress(testVolumeID, chunk)] &&
			getChunkState(s.store, testVolumeID, chunk) == pb.ChunkState_CHUNK_STATE_RECLAIMABLE {
			s.reclaimed[string(chunk.WriteId)] = true
			isCommitted := slices.ContainsFunc(s.attempts, func(a *attempt) bool {
				return a.outcome != nil && string(getPart(a.command).GetWriteId()) == string(chunk.WriteId)
			})
			require.False(s.t, isCommitted, "a write that apply has executed was left to the sweeper")
		}
	}
}
