package systemstate

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

type testRange struct {
	*testing.T
	db           *pebble.DB
	controllerID uint64
	// isFormat1 sends commands without a required version.
	isFormat1 bool
}

func newTestRange(t *testing.T) *testRange { return openTestRange(t, false) }

func openTestRange(t *testing.T, isFormat1 bool) *testRange {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	r := &testRange{T: t, db: db, isFormat1: isFormat1}
	r.beginTerm(1)
	return r
}

func (r *testRange) decodeResult(encoded []byte, err error) (*pb.SystemResult, error) {
	require.NoError(r, err)
	result := &pb.SystemResult{}
	require.NoError(r, result.UnmarshalVT(encoded))
	return result, object.DecodeError(result.Error)
}

func (r *testRange) applyBytes(key keys.RangeKey, command []byte) (*pb.SystemResult, error) {
	batch := r.db.NewIndexedBatch()
	defer func() { require.NoError(r, batch.Commit(pebble.NoSync)) }()
	return r.decodeResult(new(machine).Apply(batch, key, command, true))
}

func (r *testRange) applyCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	key := keys.MakeSystemKey()
	if volume := command.GetPutVolume(); volume != nil {
		key = keys.MakeVolumeKey(volume.Id)
	}
	command.ControllerId = r.controllerID
	encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
	if r.isFormat1 {
		encoded, err = command.MarshalVT()
	}
	require.NoError(r, err)
	return r.applyBytes(key, encoded)
}

func (r *testRange) openView(span keys.Span) statemachine.View {
	iterator, err := r.db.NewIter(nil)
	require.NoError(r, err)
	r.Cleanup(func() { require.NoError(r, iterator.Close()) })
	return statemachine.View{Iterator: iterator, Span: span}
}

func (r *testRange) runQuery(span keys.Span, key keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	encoded, err := query.MarshalVT()
	require.NoError(r, err)
	return r.decodeResult(RunQuery(r.openView(span), key, encoded))
}

func (r *testRange) beginTerm(controllerID uint64) *pb.SystemState {
	r.controllerID = controllerID
	result, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}})
	require.NoError(r, err)
	return result.State
}

func (r *testRange) putSample(wall, uptime time.Duration) (*pb.SystemResult, error) {
	sample := &pb.TimeSample{WallUs: wall.Microseconds(), UptimeUs: uptime.Microseconds()}
	return r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutSample{PutSample: sample}})
}

func (r *testRange) changeKey(requestID string, change *pb.AccessKeyChange) (*pb.SystemResult, error) {
	return r.applyCommand(&pb.SystemCommand{RequestId: []byte(requestID), Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: change}})
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, err := NewMachine(keys.SpaceSystem.GetSpan(), []byte{byte(clusterversion.Latest + 1)})
	require.ErrorIs(t, err, clusterversion.ErrUnsupported)
	_, err = NewMachine(keys.SpaceSystem.GetSpan(), []byte{byte(clusterversion.Latest)})
	require.NoError(t, err)
}

func TestCommandOfNewerBuildStopsReplica(t *testing.T) {
	for _, command := range []*pb.SystemCommand{
		{RequiredVersion: clusterversion.Latest + 1, Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}},
		{Operation: &pb.SystemCommand_SetNodeState{SetNodeState: &pb.SetNodeState{State: 99}}},
	} {
		encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
		require.NoError(t, err)
		_, err = new(machine).Apply(newTestRange(t).db.NewIndexedBatch(), keys.MakeSystemKey(), encoded, true)
		require.ErrorIs(t, err, clusterversion.ErrUnsupported, "%v", command)
	}
}

func TestMalformedInputIsARejection(t *testing.T) {
	r := newTestRange(t)
	_, err := r.applyBytes(keys.MakeVolumeKey(1), nil)
	require.ErrorIs(t, err, object.InvalidArgument)
	_, err = r.applyCommand(&pb.SystemCommand{})
	require.ErrorIs(t, err, object.InvalidArgument)
	_, err = r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: 1}})
	require.ErrorIs(t, err, object.InvalidArgument)
}

// The new controller counts from the uptime that begin_term returned. A later sample of the old one
// would add the interval in which both ran a second time.
func TestDeposedControllerCannotCommitASample(t *testing.T) {
	r := newTestRange(t)
	_, err := r.putSample(time.Hour, time.Second)
	require.NoError(t, err)
	require.Equal(t, time.Second.Microseconds(), r.beginTerm(2).Sample.UptimeUs)

	r.controllerID = 1
	result, err := r.putSample(time.Hour, time.Minute)
	require.ErrorIs(t, err, object.Conflict)
	require.True(t, result.IsDeposed)

	r.controllerID = 2
	for _, uptime := range []time.Duration{3 * time.Second, 3 * time.Second, 2 * time.Second} {
		result, err = r.putSample(time.Minute, uptime)
		require.NoError(t, err)
		require.True(t, result.State.Sample.EqualVT(&pb.TimeSample{WallUs: 60e6, UptimeUs: 3e6}), "sample %v", result.State.Sample)
	}
}

func TestInitializeTakesEffectOnce(t *testing.T) {
	r := newTestRange(t)
	initialize := func(settings *pb.Settings) (*pb.SystemResult, error) {
		return r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_Initialize{
			Initialize: &pb.Initialize{Settings: settings, RootKey: NewAccessKey("root")},
		}})
	}
	settings := GetDefaultSettings()
	settings.CommitFloorUs = 0
	_, err := initialize(settings)
	require.ErrorContains(t, err, "commit floor is 0s")

	first, err := initialize(GetDefaultSettings())
	require.NoError(t, err)
	require.Len(t, first.AccessKey.Secret, 40)
	settings.CommitFloorUs = 1e6
	second, err := initialize(settings)
	require.NoError(t, err)
	require.True(t, first.EqualVT(second))
}

func TestSettingsUpdateBasedOnAnOldRevisionIsRefused(t *testing.T) {
	r := newTestRange(t)
	putSettings := func(revision uint64) error {
		settings := GetDefaultSettings()
		settings.Revision = revision
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutSettings{PutSettings: settings}})
		return err
	}
	require.NoError(t, putSettings(0))
	require.ErrorIs(t, putSettings(0), object.Conflict)
	require.NoError(t, putSettings(1))
}

func TestGrantsAreAddedAndRevoked(t *testing.T) {
	r, key := newTestRange(t), NewAccessKey("agent")
	create := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}}
	grant := func(actions ...string) *pb.AccessKeyChange {
		return &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "b", Actions: actions}}}
	}
	revoke := func(actions ...string) *pb.AccessKeyChange {
		return &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Revoke{Revoke: &pb.Grant{Bucket: "b", Actions: actions}}}
	}
	remove := &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Delete{Delete: true}}
	for index, step := range []struct {
		requestID       string
		change          *pb.AccessKeyChange
		expectedError   error
		expectedActions []string
	}{
		{"", grant("read"), object.NotFound, nil},
		{"", create, nil, nil},
		{"", grant(), object.InvalidArgument, nil},
		{"a", grant("write", "read"), nil, []string{"read", "write"}},
		{"", create, nil, []string{"read", "write"}},
		{"", revoke("read", "list"), object.NotFound, []string{"read", "write"}},
		{"b", revoke("read"), nil, []string{"write"}},
		{"b", revoke("read"), nil, []string{"write"}},
		{"a", grant("write", "read"), nil, []string{"write"}},
		{"", grant("*"), nil, []string{"*", "write"}},
		{"", revoke("write"), object.NotFound, []string{"*", "write"}},
		{"", revoke(), nil, nil},
		{"c", remove, nil, nil},
		{"c", remove, nil, nil},
		{"", remove, object.NotFound, nil},
		{"", create, object.Conflict, nil},
	} {
		result, err := r.changeKey(step.requestID, step.change)
		require.ErrorIs(t, err, step.expectedError, "step %d", index)
		require.NotContains(t, result.String(), key.Secret)
		stored, err := ReadAccessKeys(r.openView(keys.SpaceSystem.GetSpan()))
		require.NoError(t, err)
		var actions []string
		if len(stored) > 0 && len(stored[0].Grants) > 0 {
			actions = stored[0].Grants[0].Actions
		}
		require.Equal(t, step.expectedActions, actions, "step %d", index)
	}
}

func TestOutcomesExpireByUptimeOnly(t *testing.T) {
	r := newTestRange(t)
	create := &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: NewAccessKey("agent")}}
	invalid := &pb.AccessKeyChange{}
	_, err := r.changeKey("request", create)
	require.NoError(t, err)
	_, err = r.putSample(100_000*time.Hour, 2*outcomeEpochDuration-1000)
	require.NoError(t, err)
	_, err = r.changeKey("request", invalid)
	require.NoError(t, err)

	_, err = r.putSample(0, 2*outcomeEpochDuration)
	require.NoError(t, err)
	outcomes, err := scanKind[pb.SystemResult](r.openView(keys.SpaceSystem.GetSpan()), kindOutcome)
	require.NoError(t, err)
	require.Empty(t, outcomes)
}

// A client token promises its outcome for 24 hours, also to a bucket change at the end of an epoch.
func TestOutcomeOutlivesTheClientTokenWindow(t *testing.T) {
	r := newTestRange(t)
	_, err := r.putSample(0, outcomeEpochDuration-time.Second)
	require.NoError(t, err)
	_, err = r.changeKey("request", &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: NewAccessKey("agent")}})
	require.NoError(t, err)
	_, err = r.putSample(0, outcomeEpochDuration+24*time.Hour+time.Minute)
	require.NoError(t, err)
	_, err = r.changeKey("request", &pb.AccessKeyChange{})
	require.NoError(t, err, "the recorded outcome, not the rejection of this invalid change")
}

func TestVolumesAreComparedAndSet(t *testing.T) {
	r := newTestRange(t)
	putVolume := func(volume *pb.Volume) error {
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutVolume{PutVolume: volume}})
		return err
	}
	require.ErrorIs(t, putVolume(&pb.Volume{Id: 1, Generation: 2}), object.Conflict)
	for _, id := range []uint64{1, 1, 255, 256, 257, 300} {
		require.NoError(t, putVolume(&pb.Volume{Id: id, Generation: 1}))
	}
	require.ErrorIs(t, putVolume(&pb.Volume{Id: 1, Generation: 1, IsSealed: true}), object.Conflict)
	require.NoError(t, putVolume(&pb.Volume{Id: 1, Generation: 2, IsSealed: true}))

	span := keys.Span{Start: keys.SpaceVolume.GetSpan().Start, End: keys.MakeVolumeKey(300)}
	for limit, expectedIDs := range map[uint32][]uint64{0: nil, 2: {255, 256}, 9: {255, 256, 257}} {
		result, err := r.runQuery(span, keys.MakeVolumeKey(2), &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: limit}})
		require.NoError(t, err)
		var ids []uint64
		for _, volume := range result.Volumes {
			ids = append(ids, volume.Id)
		}
		require.Equal(t, expectedIDs, ids)
		require.Equal(t, []byte(span.End), result.RangeEndKey)
	}
}
