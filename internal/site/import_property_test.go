package site_test

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

var errImportFault = errors.New("injected fault")

type foreignVersion struct {
	importscan.Version
	attributes *pb.ObjectAttributes
	// isUnsupported makes the fetch skip the version.
	isUnsupported bool
}

// testImport is a foreign bucket, a bucket on real state machines, and what the storage nodes do between them. Every call can
// fail, split a range, and unless isFrozen change the source. All dates are equal.
type testImport struct {
	t      *testing.T
	ranges *testRanges

	mutex  sync.Mutex
	random *rand.Rand
	// versions are in the order of the listing.
	versions     []*foreignVersion
	writeCount   int
	isFrozen     bool
	faultPercent int
}

func (i *testImport) chooseKey() string {
	return fmt.Sprintf("%c/%d", 'a'+i.random.IntN(4), i.random.IntN(4))
}

func (i *testImport) findVersion(key, id string) int {
	return slices.IndexFunc(i.versions, func(version *foreignVersion) bool { return version.Key == key && version.ID == id })
}

func (i *testImport) addVersion() {
	i.writeCount++
	added := &foreignVersion{attributes: &pb.ObjectAttributes{}, isUnsupported: i.random.IntN(15) == 0}
	added.Version = importscan.Version{Key: i.chooseKey(), ID: fmt.Sprint("v", i.writeCount), IsDeleteMarker: i.random.IntN(5) == 0, LastModifiedMs: 1000}
	if !added.IsDeleteMarker {
		// Few contents make a replaced null version equal now and then. A version of this size ends its page.
		content := i.random.IntN(3)
		added.Size, added.ETag = []int64{10, 10, 3 << 30}[content], fmt.Sprintf("%x", md5.Sum([]byte{byte(content)}))
	}
	index, _ := slices.BinarySearchFunc(i.versions, added.Key, func(version *foreignVersion, key string) int { return cmp.Compare(version.Key, key) })
	if i.random.IntN(4) == 0 {
		added.ID, added.isUnsupported = object.NullVersionID, false
		if replaced := i.findVersion(added.Key, added.ID); replaced >= 0 {
			i.versions = slices.Delete(i.versions, replaced, replaced+1)
		}
	} else if index < len(i.versions) && i.versions[index].Key == added.Key && i.random.IntN(6) == 0 {
		index++ // An upload that is dated at its initiation.
	}
	i.versions = slices.Insert(i.versions, index, added)
}

func (i *testImport) changeSource() {
	action := i.random.IntN(8)
	if action >= 4 || len(i.versions) == 0 {
		i.addVersion()
		return
	}
	switch index := i.random.IntN(len(i.versions)); {
	case action == 0:
		i.versions[index].attributes.Tags = []*pb.Attribute{{Name: "step", Value: fmt.Append(nil, i.random.Int())}}
	case action == 1 && i.versions[index].ID != object.NullVersionID:
		attributes := i.versions[index].attributes
		attributes.Retention = &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: max(startWall, attributes.Retention.GetRetainUntilUs()) + day}
	default:
		// The source may also lose a locked version.
		i.versions = slices.Delete(i.versions, index, index+1)
	}
}

// beginCall locks the mutex.
func (i *testImport) beginCall() error {
	i.mutex.Lock()
	if !i.isFrozen && i.random.IntN(12) == 0 {
		i.changeSource()
	}
	if key := makeKey(i.chooseKey()); i.random.IntN(60) == 0 &&
		!slices.ContainsFunc(i.ranges.ListSpans(), func(span keys.Span) bool { return slices.Equal(span.Start, key) }) {
		i.ranges.SplitRange(key)
	}
	if i.random.IntN(100) < i.faultPercent {
		return errImportFault
	}
	return nil
}

// ListVersions lists a key again from its newest version if that of the marker is gone.
func (i *testImport) ListVersions(_ context.Context, marker importscan.Marker, maxCount int32) (page importscan.Page, _ error) {
	err := i.beginCall()
	defer i.mutex.Unlock()
	remaining := i.versions[i.findVersion(marker.Key, marker.VersionID)+1:]
	for len(remaining) > 0 && (remaining[0].Key < marker.Key || remaining[0].Key == marker.Key && marker.VersionID == "") {
		remaining = remaining[1:]
	}
	for _, version := range remaining[:min(len(remaining), i.random.IntN(int(maxCount)+1))] {
		page.Versions, marker = append(page.Versions, version.Version), importscan.Marker{Key: version.Key, VersionID: version.ID}
	}
	if len(page.Versions) < len(remaining) {
		page.Next = &marker
	}
	return page, err
}

func (i *testImport) HasVersion(_ context.Context, listed importscan.Version) (bool, error) {
	err := i.beginCall()
	defer i.mutex.Unlock()
	return i.findVersion(listed.Key, listed.ID) >= 0, err
}

func (*testImport) CountParts(context.Context, importscan.Version) (uint32, error) {
	return 0, errors.New("the source has no uploads")
}

func (*testImport) FindReplacedETags(context.Context, importscan.Window) ([]s3source.ReplacedETag, error) {
	return nil, nil
}

// describeVersion returns the version of change with its attributes, or the reason to skip it.
func (i *testImport) describeVersion(change *pb.Change) (*pb.ImportResult, error) {
	err := i.beginCall()
	defer i.mutex.Unlock()
	listed := s3source.MakeListedVersion(change)
	index := i.findVersion(listed.Key, listed.ID)
	if isGone := index < 0 || i.versions[index].Version != listed; isGone || i.versions[index].isUnsupported {
		return &pb.ImportResult{Skipped: &pb.SkippedVersion{Key: change.Key, VersionId: listed.ID, Reason: "the test skips it", IsGone: isGone}}, err
	}
	version := change.Version.CloneVT()
	version.Attributes = i.versions[index].attributes.CloneVT()
	return &pb.ImportResult{Version: version}, err
}

func (i *testImport) startImport(ctx context.Context, group *errgroup.Group, request *pb.ImportRequest, handle func(*pb.ImportResponse)) error {
	group.Go(func() error {
		response := &pb.ImportResponse{}
		for _, task := range request.Tasks {
			result, err := i.describeVersion(task.Change)
			if version := result.Version; err == nil && version != nil && request.Step == pb.ImportStep_IMPORT_STEP_COPY_OBJECT {
				part, target := i.ranges.newPart(1, version.Size), &pb.CopyTarget{Page: request.Page, Sequence: version.Id.Sequence, Tag: version.Id.Tag}
				part.Md5, version.Id = version.Etag.Digest, nil
				target.ImportedVersion, _ = version.MarshalVT()
				command := objectstatetest.NewPut(nil, part, nil)
				command.GetPutObject().Copy = target
				_, err = i.ranges.Propose(ctx, makeKey(string(task.Change.Key)), command)
			}
			if response.Results = append(response.Results, result); err != nil {
				return err
			}
		}
		handle(response)
		return nil
	})
	return nil
}

// newImporter returns that of a new controller, for the current link.
func (i *testImport) newImporter(pageSize int32) *site.Importer {
	return &site.Importer{
		Replica: site.Replica{Ranges: i.ranges, BucketID: testBucketID, GetTime: i.ranges.getTime, ClusterVersion: clusterversion.Latest},
		Link:    i.ranges.config.Link.CloneVT(), Monitor: site.NewMonitor(), Source: i, StartImport: i.startImport,
		Versioning: pb.Versioning_VERSIONING_ENABLED, PageSize: pageSize,
	}
}

// isRetried accepts the failures that faults, a changing source and another controller cause.
func (i *testImport) isRetried(err error) bool {
	if err != nil && !errors.Is(err, object.Conflict) && !errors.Is(err, importscan.ErrInconsistentListing) {
		require.ErrorIs(i.t, err, errImportFault)
	}
	return err != nil
}

func (i *testImport) setPhase(role pb.LinkRole, phase pb.ImportPhase, epoch uint32) {
	link := i.ranges.config.Link
	link.Role, link.Import.Phase, link.Epoch = role, phase, epoch
	i.ranges.publishConfig()
}

// listSkips returns the skips of the last pass, by key and ID.
func (i *testImport) listSkips(importer *site.Importer) (*pb.ImportProgress, map[string]bool) {
	require.NoError(i.t, importer.RefreshProgress(i.t.Context()))
	progress := importer.Monitor.GetImportProgress(importer.Link)
	skipped, err := importer.Replica.ListSkips(i.t.Context(), progress.SkipPassNumber)
	require.NoError(i.t, err)
	require.Len(i.t, skipped, int(progress.SkippedCount))
	isSkipped := map[string]bool{}
	for _, version := range skipped {
		isSkipped[string(version.Key)+" "+version.VersionId] = true
	}
	return progress, isSkipped
}

// requireEqualHistory accepts two differences, and requires exactly them in the skips: an unsupported version, and a locked one
// that the source has lost.
func (i *testImport) requireEqualHistory(importer *site.Importer, comparesAttributes bool) {
	describe := func(version importscan.Version, attributes *pb.ObjectAttributes) string {
		if !comparesAttributes || version.IsDeleteMarker {
			attributes = nil
		}
		return fmt.Sprint(version, attributes.GetTags(), attributes.GetRetention().GetRetainUntilUs())
	}
	var expected, actual []string
	expectedSkips := map[string]bool{}
	for _, version := range i.versions {
		if version.isUnsupported && !version.IsDeleteMarker {
			expectedSkips[version.Key+" "+version.ID] = true
		} else {
			expected = append(expected, describe(version.Version, version.attributes))
		}
	}
	scanned := i.ranges.scanBucket()
	slices.SortFunc(scanned, func(left, right *pb.Change) int {
		return cmp.Or(slices.Compare(left.Key, right.Key), cmp.Compare(right.Version.Id.Sequence, left.Version.Id.Sequence))
	})
	for _, change := range scanned {
		version := s3source.MakeListedVersion(change)
		if !version.IsDeleteMarker {
			require.Equal(i.t, version.ETag, fmt.Sprintf("%x", i.ranges.readParts(change.Key, change.Version.ContentId)[0].Md5), "%+v has other bytes", version)
		}
		if change.Version.Attributes.GetRetention() != nil && i.findVersion(version.Key, version.ID) < 0 {
			expectedSkips[version.Key+" "+version.ID] = true
		} else {
			actual = append(actual, describe(version, change.Version.Attributes))
		}
	}
	require.Equal(i.t, expected, actual)
	progress, isSkipped := i.listSkips(importer)
	require.Equal(i.t, expectedSkips, isSkipped)
	require.Len(i.t, scanned, int(progress.VersionCount))
}

func checkImportHistory(t *testing.T, seed uint64) {
	link := &pb.Link{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Import: &pb.Import{Phase: pb.ImportPhase_IMPORT_PHASE_COPYING}}
	i := &testImport{t: t, ranges: newTestRanges(t, 0, link), random: rand.New(rand.NewPCG(seed, 0)), faultPercent: 2}
	i.ranges.config.HasForeignIds = true
	i.ranges.publishConfig()
	// The command has been applied, and its answer is lost.
	i.ranges.observeCommand = func(objectstatetest.Request, *pb.Command, *pb.Outcome) error {
		defer i.mutex.Unlock()
		return i.beginCall()
	}
	// The command has not arrived.
	i.ranges.interceptCommand = func() error {
		defer i.mutex.Unlock()
		return i.beginCall()
	}
	for range 40 {
		i.changeSource()
	}
	ctx, pageSize := t.Context(), int32(1+seed%8)
	// Every third attempt has a former controller beside it. The last one may leave a pass unfinished.
	for attempt := range 6 + int(seed%7) {
		var former errgroup.Group
		formerContext, cancel := context.WithCancel(ctx)
		if attempt%3 == 2 {
			importer := i.newImporter(pageSize)
			former.Go(func() error { return importer.RunPass(formerContext) })
		}
		i.isRetried(i.newImporter(pageSize).RunPass(ctx))
		cancel()
		_ = former.Wait()
		hasLoss, err := i.newImporter(pageSize).Replica.HasLostChanges(ctx, 0)
		require.NoError(t, err)
		require.False(t, hasLoss)
	}
	for range 5 {
		i.changeSource()
	}
	i.isFrozen, link.Import.Finish = true, &pb.FinishImport{Id: 1}
	i.setPhase(pb.LinkRole_LINK_ROLE_SECONDARY, pb.ImportPhase_IMPORT_PHASE_FINISHING, 0)
	importer := i.newImporter(pageSize)
	for {
		state, err := importer.ReadPassState(ctx)
		if state.HasEnded && state.IsFinal {
			break
		} else if !i.isRetried(err) {
			i.isRetried(importer.RunPass(ctx))
		}
	}
	i.requireEqualHistory(importer, false)
	isIntact, err := importer.ConfirmFinalPass(ctx)
	require.NoError(t, err)
	require.True(t, isIntact, "no range has lost a change")

	i.setPhase(pb.LinkRole_LINK_ROLE_PROMOTING, pb.ImportPhase_IMPORT_PHASE_PROMOTING, 1)
	for i.isRetried(i.newImporter(pageSize).EndPasses(ctx, true)) {
	}
	require.Zero(t, i.ranges.CountRecords(keys.ColumnCopy))
	i.setPhase(pb.LinkRole_LINK_ROLE_NONE, pb.ImportPhase_IMPORT_PHASE_REREADING, 1)
	// The reread stores its cursor once a second, so each attempt here begins again.
	for i.isRetried(i.newImporter(pageSize).RunReread(ctx)) {
		i.faultPercent /= 2
	}
	i.requireEqualHistory(importer, true)
}

func TestImportEndsWithTheSourcesHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkImportHistory(t, seed)
		})
	}
}

func TestImportNoticesThatAnotherControllerHasFinishedItsLastPage(t *testing.T) {
	t.Parallel()
	link := &pb.Link{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Import: &pb.Import{Phase: pb.ImportPhase_IMPORT_PHASE_COPYING}}
	i := &testImport{t: t, ranges: newTestRanges(t, 0, link), random: rand.New(rand.NewPCG(1, 0)), isFrozen: true}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	i.ranges.observeCommand = func(_ objectstatetest.Request, command *pb.Command, _ *pb.Outcome) error {
		if command.GetLink().GetAppendPages() == nil {
			return nil
		}
		return i.newImporter(1).RunPass(ctx)
	}
	// The first controller may also have read the page in time, and have finished it itself.
	i.isRetried(i.newImporter(1).RunPass(ctx))
	require.NoError(t, ctx.Err())
}

// The first range has the inbox.
func TestFinalPassIsRepeatedAfterARangeHasLostItsWrites(t *testing.T) {
	t.Parallel()
	for _, lostRanges := range [][]int{{0}, {1}, {0, 1}} {
		for _, losesCopies := range []bool{false, true} {
			t.Run(fmt.Sprint("ranges ", lostRanges, ", before the apply ", losesCopies), func(t *testing.T) {
				finishing := &pb.Import{Phase: pb.ImportPhase_IMPORT_PHASE_FINISHING, Finish: &pb.FinishImport{Id: 1}}
				link := &pb.Link{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Import: finishing}
				i := &testImport{t: t, ranges: newTestRanges(t, 0, link), random: rand.New(rand.NewPCG(1, 0)), isFrozen: true}
				i.ranges.config.HasForeignIds = true
				i.ranges.publishConfig()
				i.ranges.SplitRange(makeKey("m"))
				for _, key := range []string{"image", "manifest"} {
					listed := importscan.Version{Key: key, ID: "v1", Size: 10, ETag: fmt.Sprintf("%x", md5.Sum(nil)), LastModifiedMs: 1000}
					i.versions = append(i.versions, &foreignVersion{Version: listed, attributes: &pb.ObjectAttributes{}})
				}
				var restores []func()
				for _, index := range lostRanges {
					restores = append(restores, i.ranges.saveRecords(i.ranges.ListSpans()[index]))
				}
				i.ranges.observeCommand = func(_ objectstatetest.Request, command *pb.Command, _ *pb.Outcome) error {
					if losesCopies && command.GetLink().GetReleasePages() != nil {
						return errImportFault
					}
					return nil
				}
				importer := i.newImporter(1000)
				require.Equal(t, losesCopies, i.isRetried(importer.RunPass(t.Context())))
				i.ranges.observeCommand = nil
				for _, restoreRecords := range restores {
					restoreRecords()
				}
				i.ranges.resumeRanges()
				_, err := importer.ReadPassState(t.Context())
				require.NoError(t, err)
				for _, isExpectedIntact := range []bool{false, true} {
					isIntact, err := importer.ConfirmFinalPass(t.Context())
					require.NoError(t, err)
					require.Equal(t, isExpectedIntact, isIntact)
					require.NoError(t, importer.RunPass(t.Context()))
				}
				i.requireEqualHistory(importer, false)
			})
		}
	}
}
