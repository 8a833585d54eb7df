package objectstate_test

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const scriptFloorLag = 12 * hour

// TestScripts runs the files in testdata. A script has one bucket. Its directives are:
//
//	configure [range=KEY]            input: a BucketConfig in text format; all ranges, or that of KEY
//	put, check, create, part, complete, abort, delete, retention, legal-hold, tags
//	                                 object commands; see script.buildCommand for their arguments
//	send command=NAME                applies the bytes of the command that had as=NAME again
//	get, list, parts, chunk, records queries
//	split key=KEY, restart           split a range, recreate the Machines
//	time [pass=D] [wall=D]           let time pass, or move only the wall clocks
//	floor, reclaim, expire, lifecycle
//	                                 one maintenance pass; the floor lag is 12h and a day is 24h
//
// A command with the argument "delayed" is only stored for a later send. ETags are shown as the body
// that has them, and dates as offsets from the start.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{
			store: objectstatetest.NewStore(t), wall: startWall, uptime: startUptime,
			requests: map[string]objectstatetest.Request{}, writes: map[string]*pb.ChunkReference{},
			uploadIDs: map[string][]byte{}, names: map[string]string{}, etags: map[string]string{},
		}
		datadriven.RunTest(t, path, func(t *testing.T, directive *datadriven.TestData) string {
			s.t, s.directive = t, directive
			return s.runDirective()
		})
	})
}

type script struct {
	t            *testing.T
	directive    *datadriven.TestData
	store        *objectstatetest.Store
	wall, uptime int64
	requests     map[string]objectstatetest.Request
	writes       map[string]*pb.ChunkReference
	uploadIDs    map[string][]byte
	// names maps write IDs, upload IDs and ETags to their names, and etags maps names to ETags.
	names, etags map[string]string
	uniqueCount  int
}

func (s *script) getValues(name string) []string {
	argument, _ := s.directive.Arg(name)
	return argument.Vals
}

func (s *script) getString(name string) string { return strings.Join(s.getValues(name), ",") }

func (s *script) parseInteger(text string) int64 {
	value, err := strconv.ParseInt(text, 10, 64)
	require.NoError(s.t, err)
	return value
}

func (s *script) getInteger(name string, defaultValue int64) int64 {
	return s.parseInteger(cmp.Or(s.getString(name), strconv.FormatInt(defaultValue, 10)))
}

func (s *script) getDuration(name string) int64 {
	duration, err := time.ParseDuration(cmp.Or(s.getString(name), "0"))
	require.NoError(s.t, err)
	return duration.Microseconds()
}

func (s *script) getKey() keys.RangeKey { return makeKey(s.getString("key")) }

// getTime returns a sample of age stale=D. The signed date follows the wall clocks, unless the client
// has the true time.
func (s *script) getTime() *pb.CommandTime {
	age := s.getDuration("stale")
	now := &pb.CommandTime{WallUs: s.wall - age, UptimeUs: s.uptime - age, ElapsedUs: age, SignedAtUs: s.wall}
	if s.directive.HasArg("true-date") {
		now.SignedAtUs = startWall + s.uptime - startUptime
	}
	return now
}

func (s *script) getVersionID(name string) *pb.VersionID {
	if s.getString(name) == "null" {
		return &pb.VersionID{IsNull: true}
	}
	return &pb.VersionID{Sequence: uint64(s.getInteger(name, 0))}
}

func (s *script) runDirective() string {
	switch s.directive.Cmd {
	case "configure":
		config := &pb.BucketConfig{}
		require.NoError(s.t, prototext.Unmarshal([]byte(s.directive.Input), config))
		if s.directive.HasArg("range") {
			return s.sendCommand(makeKey(s.getString("range")), &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
		}
		return cmp.Or(s.store.ConfigureBucket(testBucketID, config).GetCode(), "ok")
	case "send":
		return s.formatOutcome(s.store.ApplyRequest(s.requests[s.getString("command")]))
	case "split":
		s.store.SplitRange(s.getKey())
	case "restart":
		s.store.RecreateMachines()
	case "time":
		s.uptime, s.wall = s.uptime+s.getDuration("pass"), s.wall+s.getDuration("pass")+s.getDuration("wall")
	case "floor":
		advanceFloors(s.t, s.store, s.getTime(), scriptFloorLag)
	case "expire":
		return fmt.Sprintf("commands=%d", runPass(s.t, s.store, makeExpiryScan(s.getTime(), scriptFloorLag)))
	case "lifecycle":
		return fmt.Sprintf("commands=%d", runSteps(s.store, makeLifecycleScan(s.getTime()), func(step objectstate.Step) { s.sendCommand(step.Key, step.Command) }))
	case "reclaim":
		var names []string
		for _, chunk := range reclaimGarbage(s.t, s.store, s.uptime-s.getDuration("grace")) {
			names = append(names, s.names[string(chunk.WriteID[:])])
		}
		slices.Sort(names)
		return fmt.Sprintf("deleted=%v", names)
	case "get", "list", "parts", "chunk", "records":
		return s.runQuery()
	default:
		return s.sendCommand(s.getKey(), s.buildCommand())
	}
	return ""
}

func (s *script) sendCommand(key keys.RangeKey, command *pb.Command) string {
	request := objectstatetest.NewRequest(s.t, key, command)
	if s.requests[s.getString("as")] = request; s.directive.HasArg("delayed") {
		return "delayed"
	}
	if command.GetCheckPrecondition() == nil {
		return s.formatOutcome(s.store.ApplyRequest(request))
	}
	var wouldProceed bool
	s.store.ReadRange(key, func(view statemachine.View) (err error) {
		wouldProceed, err = objectstate.PreviewPrecondition(view, key, command)
		return err
	})
	outcome := s.store.ApplyRequest(request)
	require.Equal(s.t, outcome.Error == nil, wouldProceed, "PreviewPrecondition differs from apply")
	return s.formatOutcome(outcome)
}

func (s *script) nameETag(name string, digest []byte, partCount uint32) {
	text := string(object.AppendETag(nil, digest, partCount))
	s.names[text], s.etags[name] = name, text
}

// buildPart returns the part named write=NAME, whose body is body=TEXT or its name.
func (s *script) buildPart(contentID []byte) *pb.Part {
	name := s.getString("write")
	body := cmp.Or(s.getString("body"), name)
	part := objectstatetest.NewPart(uint32(s.getInteger("number", 1)), s.getInteger("size", int64(len(body))), s.uptime, testVolumeID)
	digest := md5.Sum([]byte(body))
	if part.Md5 = digest[:]; contentID == nil {
		contentID = part.WriteId
	}
	s.nameETag(body, part.Md5, 0)
	s.names[string(part.WriteId)] = name
	s.writes[name] = &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: s.getKey(), ContentId: contentID, PartNumber: part.Number}, WriteId: part.WriteId}
	return part
}

func (s *script) buildAttributes() *pb.ObjectAttributes {
	attributes := &pb.ObjectAttributes{LegalHold: pb.LegalHold(pb.LegalHold_value["LEGAL_HOLD_"+strings.ToUpper(s.getString("hold"))])}
	if s.directive.HasArg("mode") {
		mode := pb.RetentionMode(pb.RetentionMode_value["RETENTION_MODE_"+strings.ToUpper(s.getString("mode"))])
		attributes.Retention = &pb.Retention{Mode: mode, RetainUntilUs: startWall + s.getDuration("until")}
	}
	for _, tag := range s.getValues("tags") {
		name, value, _ := strings.Cut(tag, ":")
		attributes.Tags = append(attributes.Tags, &pb.Attribute{Name: name, Value: []byte(value)})
	}
	return attributes
}

// buildComplete lists parts=(NUMBER:BODY,...). The ETag is named by the bodies, joined by "+".
func (s *script) buildComplete(uploadID []byte) *pb.Command {
	var parts []*pb.Part
	var bodies []string
	for _, listed := range s.getValues("parts") {
		number, body, _ := strings.Cut(listed, ":")
		digest := md5.Sum([]byte(body))
		parts, bodies = append(parts, &pb.Part{Number: uint32(s.parseInteger(number)), Md5: digest[:]}), append(bodies, body)
	}
	command := objectstatetest.NewComplete(nil, uploadID, parts)
	request := command.GetCompleteUpload()
	request.MinPartSize = s.getInteger("min-size", 0)
	if s.directive.HasArg("size") {
		request.ExpectedSize = new(s.getInteger("size", 0))
	}
	s.nameETag(strings.Join(bodies, "+"), request.EtagDigest, uint32(len(parts)))
	return command
}

func (s *script) buildCommand() *pb.Command {
	attributes, version, bypass := s.buildAttributes(), s.getVersionID("version"), s.directive.HasArg("bypass")
	uploadID := s.uploadIDs[s.getString("upload")]
	command := &pb.Command{}
	switch s.directive.Cmd {
	case "put":
		command = objectstatetest.NewPut(nil, s.buildPart(nil), attributes)
	case "check":
		command.Operation = &pb.Command_CheckPrecondition{CheckPrecondition: &pb.Empty{}}
	case "create":
		command = objectstatetest.NewCreateUpload(nil, nil)
		command.GetCreateUpload().Attributes = attributes
	case "part":
		command = objectstatetest.NewCommitPart(nil, uploadID, s.buildPart(uploadID))
	case "complete":
		command = s.buildComplete(uploadID)
	case "abort":
		command = objectstatetest.NewAbort(nil, uploadID)
	case "delete":
		command.Operation = &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: version, BypassGovernance: bypass}}
	case "retention":
		command.Operation = &pb.Command_PutRetention{PutRetention: &pb.PutRetention{Version: version, Retention: attributes.Retention, BypassGovernance: bypass}}
	case "legal-hold":
		command.Operation = &pb.Command_PutLegalHold{PutLegalHold: &pb.PutLegalHold{Version: version, LegalHold: attributes.LegalHold}}
	case "tags":
		command.Operation = &pb.Command_PutTags{PutTags: &pb.PutTags{Version: version, Tags: attributes.Tags}}
	default:
		s.directive.Fatalf(s.t, "unknown directive %q", s.directive.Cmd)
	}
	command.Time, command.Precondition = s.getTime(), &pb.Precondition{}
	for _, name := range s.getValues("if-match") {
		command.Precondition.IfMatch = append(command.Precondition.IfMatch, cmp.Or(s.etags[name], name))
	}
	for _, name := range s.getValues("if-none-match") {
		command.Precondition.IfNoneMatch = append(command.Precondition.IfNoneMatch, cmp.Or(s.etags[name], name))
	}
	command.RequiredVersion = uint32(s.getInteger("cluster-version", int64(command.RequiredVersion)))
	if s.directive.HasArg("token") {
		command.Token = &pb.RequestToken{
			Id: []byte(s.getString("token")), Fingerprint: []byte(s.getString("fingerprint")),
			WindowUs: hour, StartedUptimeUs: s.uptime, IsGenerated: s.directive.HasArg("generated"),
		}
	}
	return command
}
