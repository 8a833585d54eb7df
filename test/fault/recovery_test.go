//go:build linux

package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

// Every metadata disk and one storage disk are erased under load.
func TestRecoveryOfAllRanges(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: selectSize(4, 8), InitFlags: []string{"--range-max-size=1MiB"}})
	s.runDisasters(func(d *recoveryFixture) {
		d.eraseAndRecover(append(s.cluster.ListNodes(cluster.Metadata), s.selectNodes(cluster.Storage, 1)...))
	})
}

// Three of six metadata disks are erased while replicas move, so that ranges lose a minority, a majority or all of their replicas.
func TestRecoveryOfSomeRanges(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 6, StorageCount: selectSize(4, 8), InitFlags: []string{"--range-max-size=1MiB"}})
	s.runDisasters(func(d *recoveryFixture) {
		d.selectPartialLoss() // waits until the balancer has spread the ranges
		source := s.selectNodes(cluster.Metadata, 1)[0]
		s.logEvent("decommission %v", source)
		require.NoError(s, s.cluster.WaitUntil(func() error { return s.cluster.SetNodeState("decommission", source) }))
		time.Sleep(time.Duration(s.random.Int64N(int64(time.Second))))
		nodes, quorumSpans := d.selectPartialLoss()
		d.sequences.Recovery.QuorumSpans = quorumSpans
		d.eraseAndRecover(nodes)
		require.NoError(s, s.cluster.WaitUntil(func() error { return s.cluster.SetNodeState("activate", source) }))
	})
}

// recoveryFixture is one loss of disks, and the workloads that run through it.
type recoveryFixture struct {
	*scenario
	sequences *workload.Sequences
	registers *workload.Registers
	// losslessWorkloads pause for checker.MaxArchiveLag before the failure, so their checkers permit no loss.
	losslessWorkloads []workload.Workload
	// keyPrefix starts each range bound that is in the bucket of sequences.
	keyPrefix  string
	stopSplits func()
	// failedAt precedes the failure, and rebuiltRanges are those that `recover` has reported.
	failedAt      time.Time
	rebuiltRanges []cluster.RebuiltRange
}

// runDisasters calls injectFailure under load, once or in the long run several times. Ranges split until each failure.
func (s *scenario) runDisasters(injectFailure func(*recoveryFixture)) {
	config := s.getWorkloadConfig()
	lossless := []workload.Workload{workload.NewManifest(config, 10), workload.NewRegisters(config), workload.NewListings(config, 2000),
		workload.NewLocks(config, true), workload.NewObjects(config, true), workload.NewLongUploads(config),
		workload.NewUploads(config, workload.UploadOptions{RatePerMinute: 1000, PartSize: partSize})}
	registers := workload.NewLossyRegisters(config)
	s.setUpWorkloads(append(slices.Clip(lossless), registers)...)
	var disasters []*recoveryFixture
	for index := range selectSize(1, 5) {
		d := &recoveryFixture{scenario: s, sequences: workload.NewSequences(fmt.Sprint("sequences-", index), config), registers: registers,
			losslessWorkloads: lossless}
		d.runUnderLoad(injectFailure)
		disasters = append(disasters, d)
	}
	s.verifyAfterRestart()
	for _, d := range disasters {
		s.Logf("%s lost %+v", d.sequences.GetName(), d.sequences.MeasureLoss())
	}
}

func (d *recoveryFixture) runUnderLoad(injectFailure func(*recoveryFixture)) {
	require.NoError(d, d.sequences.Setup())
	d.workloads = append(d.workloads, d.sequences)
	running := append(slices.Clip(d.losslessWorkloads), d.sequences, d.registers)
	d.splitBucket()
	stopSequences := d.startTasks(d.sequences.Run, d.registers.Run)
	d.startSelectedWorkloads(d.losslessWorkloads)
	d.waitForSelectedWrites(running)
	time.Sleep(selectSize(2*time.Second, 20*time.Second))
	d.stopLoad()
	random := rand.New(rand.NewPCG(d.random.Uint64(), 0))
	d.stopSplits = d.startTasks(func(ctx context.Context) { d.splitActiveRanges(ctx, random) })
	time.Sleep(checker.MaxArchiveLag)

	injectFailure(d)
	d.waitForSelectedWrites(running)
	require.NoError(d, d.cluster.WaitUntilHealthy())
	d.holdFault()
	if violations := d.sequences.Check().OmitIncomplete(); len(violations) > 0 {
		d.Fatalf("%s has %d violations before deletions are resumed", d.sequences.GetName(), len(violations))
	}
	require.NoError(d, d.cluster.VerifyBucket(d.Context(), d.sequences.GetBucket()))
	d.resumeDeletions()
	d.waitForSelectedWrites(running)
	// The sweeper examines the chunks from before the failure once the commit floor has passed them.
	time.Sleep(selectSize(commitFloor, 3*commitFloor))
	stopSequences()
	d.stopLoad()
	d.restrictHoldToRebuiltRanges()
}

// restrictHoldToRebuiltRanges makes a refusal by any other range a violation. No workload may run.
func (d *recoveryFixture) restrictHoldToRebuiltRanges() {
	for _, current := range d.losslessWorkloads {
		recorded := current.GetClient().GetHistory()
		for _, operation := range recorded.ListOperations() {
			if operation.MayBeHeld && recorded.GetWallTime(operation.Return).After(d.failedAt) {
				operation.MayBeHeld = slices.ContainsFunc(d.rebuiltRanges, func(rebuilt cluster.RebuiltRange) bool {
					return d.containsObject(rebuilt.Bounds, operation.Request.Bucket, operation.Request.Key)
				})
			}
		}
	}
}

// containsObject relies on the order of bounds.Buckets: a bound with an object key is in the first or the last of them.
func (d *recoveryFixture) containsObject(bounds cluster.Bounds, bucket, key string) bool {
	parseKey := func(bound string, bucketIndex int) string {
		_, quoted, isObjectKey := strings.Cut(bound, `/"`)
		if !isObjectKey || bounds.Buckets[bucketIndex] != bucket {
			return ""
		}
		objectKey, err := strconv.Unquote(`"` + quoted)
		require.NoError(d, err, "range bound %s", bound)
		return objectKey
	}
	return slices.Contains(bounds.Buckets, bucket) &&
		checker.Span{Start: parseKey(bounds.StartKey, 0), End: parseKey(bounds.EndKey, len(bounds.Buckets)-1)}.ContainsKey(key)
}

func (d *recoveryFixture) splitBucket() {
	bucket := d.sequences.GetBucket()
	for range 8 {
		require.NoError(d, d.cluster.SplitRange(bucket, d.sequences.GetActiveKey(d.random)))
	}
	ranges, err := d.cluster.ListRanges(bucket)
	require.NoError(d, err)
	last := ranges[len(ranges)-1]
	require.Equal(d, bucket, last.Bucket)
	d.keyPrefix, _, _ = strings.Cut(last.StartKey, `"`)
}

func (d *recoveryFixture) splitActiveRanges(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(time.Second)))) {
		// The failure interrupts a split, so an error is expected.
		_, _ = d.cluster.RunCommand(ctx, "range", "split", "--bucket", d.sequences.GetBucket(), "--key", d.sequences.GetActiveKey(random))
	}
}

// convertBounds clips a range that overlaps the bucket of d.sequences to that bucket.
func (d *recoveryFixture) convertBounds(bounds cluster.Bounds) checker.Span {
	parseKey := func(bound string) string {
		quoted, isInBucket := strings.CutPrefix(bound, d.keyPrefix)
		if !isInBucket {
			return ""
		}
		key, err := strconv.Unquote(quoted)
		require.NoError(d, err, "range bound %s", bound)
		return key
	}
	return checker.Span{Start: parseKey(bounds.StartKey), End: parseKey(bounds.EndKey)}
}

// selectPartialLoss returns the nodes of one range of d.sequences, and the spans that have a quorum without those nodes.
func (d *recoveryFixture) selectPartialLoss() (nodes []*cluster.Node, quorumSpans []checker.Span) {
	const replicaCount = 3
	require.NoError(d, d.cluster.WaitUntil(func() error {
		ranges, err := d.cluster.ListRanges(d.sequences.GetBucket())
		require.NoError(d, err)
		// The voters of a range that is moving are unknown.
		ranges = slices.DeleteFunc(ranges, func(listed cluster.Range) bool { return len(listed.Replicas) != replicaCount })
		for _, index := range d.random.Perm(len(ranges)) {
			isErased := func(name string) bool { return slices.Contains(ranges[index].Replicas, name) }
			for _, other := range ranges {
				if len(slices.DeleteFunc(slices.Clone(other.Replicas), isErased)) > replicaCount/2 {
					quorumSpans = append(quorumSpans, d.convertBounds(other.Bounds))
				}
			}
			if len(quorumSpans) > 0 {
				nodes = slices.DeleteFunc(d.cluster.ListNodes(), func(node *cluster.Node) bool { return !isErased(node.Name) })
				return nil
			}
		}
		return fmt.Errorf("every pair of ranges shares a majority of its nodes: %+v", ranges)
	}))
	return nodes, quorumSpans
}

// eraseAndRecover restarts nodes on empty disks and runs `rangestore recover`. All workloads send requests meanwhile.
func (d *recoveryFixture) eraseAndRecover(nodes []*cluster.Node) {
	recorded, recovery := d.sequences.GetClient().GetHistory(), &d.sequences.Recovery
	d.logEvent("erase the disks of %v", nodes)
	d.failedAt, recovery.FailureStart = time.Now(), recorded.GetTime()
	cluster.Kill(nodes...)
	recovery.FailureEnd = recorded.GetTime()
	d.stopSplits()
	d.setDeletionsHeld(true)
	d.startSelectedWorkloads(d.losslessWorkloads)
	for _, node := range nodes {
		require.NoError(d, node.EraseDisk())
	}
	d.startNodes(nodes...)
	ranges, err := d.cluster.RecoverRanges(d.Context())
	require.NoError(d, err, "without the report of recover, the checkers of %s and %s also report the permitted losses as violations",
		d.sequences.GetName(), d.registers.GetName())
	require.NotEmpty(d, ranges, "rebuilt ranges")
	d.rebuiltRanges, recovery.RecoveryEnd = ranges, recorded.GetTime()
	for _, current := range d.losslessWorkloads {
		current.GetClient().RecordRecoveryEnd()
	}
	sourceCounts, completeUntil := map[string]int{}, recovery.FailureStart
	for _, rebuilt := range ranges {
		sourceCounts[rebuilt.Space+" from "+rebuilt.Source]++
		require.NotZero(d, rebuilt.CompleteUntil, "complete_until of %+v", rebuilt)
		if *isLongRun {
			assert.Less(d, recorded.GetWallTime(recovery.FailureStart).Sub(rebuilt.CompleteUntil), checker.MaxArchiveLag, "lag of %+v", rebuilt)
		}
		if slices.Contains(rebuilt.Buckets, d.registers.GetBucket()) {
			start := d.registers.GetClient().GetHistory().GetWallTime(0)
			d.registers.LossWindows = append(d.registers.LossWindows, checker.LossWindow{
				CompleteUntil: max(rebuilt.CompleteUntil.Sub(start), d.failedAt.Sub(start)-checker.MaxArchiveLag),
				FailureEnd:    recorded.GetWallTime(recovery.FailureEnd).Sub(start),
				RecoveryEnd:   recorded.GetWallTime(recovery.RecoveryEnd).Sub(start),
			})
		}
		if slices.Contains(rebuilt.Buckets, d.sequences.GetBucket()) {
			span := checker.RebuiltSpan{Span: d.convertBounds(rebuilt.Bounds), CompleteUntil: rebuilt.CompleteUntil.Sub(recorded.GetWallTime(0))}
			recovery.RebuiltSpans, completeUntil = append(recovery.RebuiltSpans, span), min(completeUntil, span.CompleteUntil)
		}
	}
	// The hold has no end if the scenario fails before resumeDeletions.
	recovery.ResumeStart, recovery.ResumeEnd = year, year
	d.logEvent("rebuilt %v; %s has %d spans with a quorum, and is reported complete until %v before the failure",
		sourceCounts, d.sequences.GetName(), len(recovery.QuorumSpans), recovery.FailureStart-completeUntil)
}

func (d *recoveryFixture) resumeDeletions() {
	recorded, recovery := d.sequences.GetClient().GetHistory(), &d.sequences.Recovery
	d.logEvent("resume deletions")
	recovery.ResumeStart = recorded.GetTime()
	require.NoError(d, d.cluster.WaitUntil(func() error { return d.tryAdminCommand([]string{"range", "resume-deletions"}) }))
	recovery.ResumeEnd = recorded.GetTime()
	d.setDeletionsHeld(false)
}

func (d *recoveryFixture) setDeletionsHeld(areHeld bool) {
	for _, current := range d.losslessWorkloads {
		current.GetClient().SetDeletionsHeld(areHeld)
	}
}
