package site_test

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	testBucketID = 7
	testVolumeID = 3
	day          = int64(24 * time.Hour / time.Microsecond)
	startWall    = 20_000 * day
	startUptime  = 100 * day
)

func makeKey(objectKey string) keys.RangeKey { return keys.MakeObjectKey(testBucketID, objectKey) }

// testRanges implements site.Ranges on the state machines of one site.
type testRanges struct {
	*objectstatetest.Store
	t         *testing.T
	config    *pb.BucketConfig
	elapsedUs atomic.Int64
	// wallLeadUs is added only to the wall time.
	wallLeadUs int64
	// clusterVersion is that of the commands, or 0 for the latest.
	clusterVersion clusterversion.Version
	// interceptCommand, unless nil, precedes each command of a Replica, and may fail it.
	interceptCommand func() error
	// observeCommand, unless nil, follows each command of a Replica, and may replace its outcome by an error.
	observeCommand func(objectstatetest.Request, *pb.Command, *pb.Outcome) error
}

func newTestRanges(t *testing.T, feedID uint64, link *pb.Link) *testRanges {
	config := &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true, FeedId: feedID, Link: link}
	r := &testRanges{Store: objectstatetest.NewStore(t), t: t, config: config}
	r.publishConfig()
	return r
}

func (r *testRanges) publishConfig() {
	r.config.Generation++
	require.Nil(r.t, r.ConfigureBucket(testBucketID, r.config))
}

func (r *testRanges) getTime() *pb.CommandTime {
	elapsedUs := r.elapsedUs.Add(1000)
	return &pb.CommandTime{WallUs: startWall + elapsedUs + r.wallLeadUs, UptimeUs: startUptime + elapsedUs}
}

func (r *testRanges) newPart(number uint32, size int64) *pb.Part {
	return objectstatetest.NewPart(number, size, r.getTime().UptimeUs, testVolumeID)
}

func (r *testRanges) newRequest(key keys.RangeKey, command *pb.Command) objectstatetest.Request {
	command.Time, command.RequiredVersion = r.getTime(), cmp.Or(r.clusterVersion, clusterversion.Latest)
	object.AssignVersionTag(command)
	return objectstatetest.NewRequest(r.t, key, command)
}

func (r *testRanges) sendCommand(objectKey string, command *pb.Command) *pb.Outcome {
	return r.ApplyRequest(r.newRequest(makeKey(objectKey), command))
}

func (r *testRanges) putVersion(objectKey string, attributes *pb.ObjectAttributes) *pb.Version {
	outcome := r.sendCommand(objectKey, objectstatetest.NewPut(nil, r.newPart(1, 10), attributes))
	require.Nil(r.t, outcome.Error)
	return outcome.Version
}

func (r *testRanges) getObject(objectKey string, id *pb.VersionID) *pb.QueryResult {
	request := &pb.GetObject{Version: id, MaxParts: object.MaxPartCount}
	return r.RunQuery(makeKey(objectKey), &pb.Query{Operation: &pb.Query_GetObject{GetObject: request}})
}

func (r *testRanges) readParts(objectKey, contentID []byte) []*pb.Part {
	request := &pb.GetParts{ContentId: contentID, MaxParts: object.MaxPartCount}
	return r.RunQuery(makeKey(string(objectKey)), &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}}).Parts
}

func (r *testRanges) scanBucket() (changes []*pb.Change) {
	for position := (&pb.ScanPosition{}); position != nil; {
		page, err := feedclient.Client{Query: r.Query}.ScanVersions(context.Background(), testBucketID, position, site.MaxPageChangeCount)
		require.NoError(r.t, err)
		changes, position = append(changes, page.Changes...), page.NextPosition
	}
	return changes
}

func nameVersion(objectKey []byte, sequence uint64) string {
	return fmt.Sprintf("%s %d", objectKey, sequence)
}

// describeVersions returns what replication preserves, by the result of nameVersion.
func (r *testRanges) describeVersions() map[string]string {
	descriptions := map[string]string{}
	for _, change := range r.scanBucket() {
		if version := change.Version; version != nil {
			digest := md5.New()
			for _, part := range r.readParts(change.Key, version.ContentId) {
				_, _ = fmt.Fprintf(digest, "%d %d %x,", part.Number, part.Size, part.Md5)
			}
			descriptions[nameVersion(change.Key, version.Id.Sequence)] = fmt.Sprintf("%v %t %d %x %d %v parts %x", version.Id, version.IsDeleteMarker,
				version.Size, version.Etag.GetDigest(), version.LastModifiedUs, version.Attributes.GetTags(), digest.Sum(nil))
		}
	}
	return descriptions
}

func (r *testRanges) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if r.interceptCommand != nil {
		if err := r.interceptCommand(); err != nil {
			return nil, err
		}
	}
	request := r.newRequest(key, command)
	outcome := r.ApplyRequest(request)
	if r.observeCommand != nil {
		if err := r.observeCommand(request, command, outcome); err != nil {
			return nil, err
		}
	}
	return outcome, object.DecodeError(outcome.Error)
}

func (r *testRanges) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	result := r.RunQuery(key, query)
	return result, object.DecodeError(result.Error)
}

func (r *testRanges) LookupRanges(key keys.RangeKey, _ int) []keys.Span {
	return slices.DeleteFunc(r.ListSpans(), func(span keys.Span) bool { return !span.Contains(key) })
}

func (r *testRanges) WaitUntilArchived(_ context.Context, key keys.RangeKey) (keys.RangeKey, error) {
	return r.LookupRanges(key, 1)[0].End, nil
}

// testSource implements site.Source on the outboxes of a primary. The number of a segment is the round of its cut, minus 1.
type testSource struct {
	*testRanges
	// Each call of the source holds mutex, and begins with prepareCall.
	mutex        sync.Mutex
	prepareCall  func()
	maxScanCount int
	segments     [][]*pb.Change
	// firstSegment is the oldest that has not expired.
	firstSegment int
	// keepsSnapshots makes each segment add the result of describeVersions at its cut to snapshots.
	keepsSnapshots bool
	snapshots      []map[string]string
	isCollected    map[string]bool
	// clock accompanies each segment.
	clock *pb.SourceClock
}

func (s *testSource) beginCall() {
	s.mutex.Lock()
	s.prepareCall()
}

// collectChanges returns the changes of the outboxes that no earlier call has returned.
func (s *testSource) collectChanges() (changes []*pb.Change) {
	span := keys.GetBucketSpan(testBucketID)
	for result := (&pb.FeedResult{NextKey: span.Start}); span.Contains(result.NextKey); {
		request := &pb.ReadOutbox{EndKey: span.End, Round: 2, StartSuffix: result.NextSuffix}
		query := &pb.FeedQuery{Operation: &pb.FeedQuery_ReadOutbox{ReadOutbox: request}}
		result = s.RunQuery(result.NextKey, &pb.Query{Operation: &pb.Query_Feed{Feed: query}}).Feed
		for _, encoded := range result.Changes {
			change := &pb.Change{}
			require.NoError(s.t, change.UnmarshalVT(encoded))
			if name := nameVersion(change.Key, change.Sequence); !s.isCollected[name] {
				changes, s.isCollected[name] = append(changes, change), true
			}
		}
	}
	return changes
}

// appendSegment returns the round of the cut after changes.
func (s *testSource) appendSegment(changes ...*pb.Change) uint64 {
	if s.segments = append(s.segments, changes); s.keepsSnapshots {
		s.snapshots = append(s.snapshots, s.describeVersions())
	}
	return uint64(len(s.segments))
}

func (s *testSource) WaitForCut(context.Context) (*pb.FeedPosition, *pb.FeedCut, error) {
	s.beginCall()
	defer s.mutex.Unlock()
	round := s.appendSegment(s.collectChanges()...)
	return &pb.FeedPosition{SegmentNumber: round}, &pb.FeedCut{Round: round}, nil
}

func (s *testSource) ReadChanges(ctx context.Context, position *pb.FeedPosition, _ bool) (*pb.ChangePage, error) {
	time.Sleep(time.Millisecond)
	s.beginCall()
	defer s.mutex.Unlock()
	number := int(position.SegmentNumber)
	if number < s.firstSegment {
		return &pb.ChangePage{}, nil
	}
	if number == len(s.segments) {
		return &pb.ChangePage{NextPosition: position, Cuts: []*pb.FeedCut{{Round: uint64(number)}}}, ctx.Err()
	}
	changes := s.segments[number]
	return (&pb.ChangePage{
		SourceClock: s.clock, Round: uint64(len(s.segments)),
		Changes: changes, Cuts: []*pb.FeedCut{{Round: uint64(number + 1), ChangeCount: uint32(len(changes))}},
		NextPosition: &pb.FeedPosition{SegmentNumber: uint64(number + 1)}, IsTruncated: number+1 < len(s.segments),
	}).CloneVT(), nil
}

func (s *testSource) ScanVersions(ctx context.Context, position *pb.ScanPosition) (*pb.ScanPage, error) {
	s.beginCall()
	defer s.mutex.Unlock()
	return feedclient.Client{Query: s.Query}.ScanVersions(ctx, testBucketID, position, s.maxScanCount)
}

// ListParts treats a removed version as reclaimed.
func (s *testSource) ListParts(_ context.Context, request *pb.SourceContents) (contents []*pb.SourceContent, _ error) {
	s.beginCall()
	defer s.mutex.Unlock()
	for _, content := range request.Contents {
		listed := &pb.SourceContent{}
		if contents = append(contents, listed); s.getObject(string(content.Key), content.Version).Error == nil {
			listed.Parts = s.readParts(content.Key, content.ContentId)
		}
	}
	return contents, nil
}

// testLink is a primary, a secondary, and what the controller does for them.
type testLink struct {
	t         *testing.T
	primary   *testSource
	secondary *testRanges
	replica   site.Replica
	// observeCommand is as in testRanges. progress is nil unless the command has finished a release.
	observeCommand func(request objectstatetest.Request, progress *pb.PullProgress) error
}

// newTestLink makes the test parallel.
func newTestLink(t *testing.T) *testLink {
	t.Parallel()
	return makeTestLink(t)
}

// makeTestLink uses epoch 2, so that the sequences of versions differ from those of their ranges.
func makeTestLink(t *testing.T) *testLink {
	l := &testLink{
		t: t, secondary: newTestRanges(t, 0, &pb.Link{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Epoch: 2, Peer: "primary"}),
		primary: &testSource{
			testRanges:  newTestRanges(t, 1, &pb.Link{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 2, Peer: "secondary"}),
			prepareCall: func() {}, maxScanCount: site.MaxPageChangeCount, isCollected: map[string]bool{},
		},
		observeCommand: func(objectstatetest.Request, *pb.PullProgress) error { return nil },
	}
	l.replica = site.Replica{Ranges: l.secondary, BucketID: testBucketID, GetTime: l.secondary.getTime, ClusterVersion: clusterversion.Latest}
	return l
}

func (l *testLink) startFetch(ctx context.Context, group *errgroup.Group, request *pb.FetchRequest) error {
	for index, content := range request.Contents {
		for _, listed := range content.Parts {
			part := l.secondary.newPart(listed.Number, listed.Size)
			part.Md5 = listed.Md5
			command := objectstatetest.NewCommitPart(nil, request.UploadIds[index], part)
			if len(request.UploadIds[index]) == 0 {
				command = objectstatetest.NewPut(nil, part, nil)
				command.GetPutObject().Copy = &pb.CopyTarget{Page: request.Page, Sequence: content.Version.Sequence, Tag: content.Version.Tag}
			}
			group.Go(func() error {
				_, err := l.secondary.Propose(ctx, makeKey(string(content.Key)), command)
				return err
			})
		}
	}
	return nil
}

var errRoundFinished = errors.New("the round has been finished")

// pullChanges appends a segment with the primary's changes and addedChanges. It pulls until the secondary is complete and has that cut.
func (l *testLink) pullChanges(addedChanges ...*pb.Change) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	round, link := l.primary.appendSegment(append(l.primary.collectChanges(), addedChanges...)...), l.secondary.config.Link
	l.secondary.observeCommand = func(request objectstatetest.Request, command *pb.Command, outcome *pb.Outcome) error {
		if command.GetLink().GetFinishPages() == 0 {
			return l.observeCommand(request, nil)
		}
		progress := &pb.PullProgress{}
		err := errors.Join(progress.UnmarshalVT(outcome.Link.Control.FinishedProgress), l.observeCommand(request, progress))
		if err == nil && progress.ScanId == link.ScanId && progress.Cut.GetRound() >= round {
			return errRoundFinished
		}
		return err
	}
	defer func() { l.secondary.observeCommand = nil }()
	puller := &site.Puller{Replica: l.replica, Source: l.primary, StartFetch: l.startFetch, Link: link, Monitor: site.NewMonitor()}
	for err := puller.PrepareInbox(ctx, link.Epoch, nil, false); ; {
		var progress *pb.PullProgress
		if err == nil {
			progress, err = puller.Run(ctx)
		}
		if errors.Is(err, errRoundFinished) {
			return nil
		} else if err != nil {
			return err
		}
		link.IsComplete, link.ScanId = true, progress.ScanId
		if l.secondary.publishConfig(); progress.Cut.Round >= round {
			return nil
		}
	}
}

// listDiverged returns the reasons by the result of nameVersion.
func (l *testLink) listDiverged() map[string]pb.DivergenceReason {
	reasons := map[string]pb.DivergenceReason{}
	require.NoError(l.t, l.replica.VisitDiverged(l.t.Context(), func(versions []*pb.DivergedVersion) error {
		for _, listed := range versions {
			reasons[nameVersion(listed.Version.ObjectKey, listed.Version.Sequence)] = listed.Record.Reason
		}
		return nil
	}))
	return reasons
}

func (l *testLink) pruneDiverged() {
	for _, resolution := range []pb.Resolution{pb.Resolution_RESOLUTION_PRUNE, pb.Resolution_RESOLUTION_EXPIRE} {
		_, err := l.replica.ResolveDiverged(l.t.Context(), resolution)
		require.NoError(l.t, err)
	}
}
