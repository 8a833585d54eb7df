package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const testPartSize = 8 << 20

// fakeVersion answers at most 3 parts of a section.
type fakeVersion struct {
	contentID     byte
	partNumbers   []uint32
	damagedNumber uint32
}

func (v *fakeVersion) getSize() int64 { return int64(len(v.partNumbers)) * testPartSize }

func (v *fakeVersion) checkSection(section *pb.VersionSection) *pb.SectionResult {
	if v == nil {
		return &pb.SectionResult{}
	}
	result, afterNumber := &pb.SectionResult{Version: &pb.Version{ContentId: []byte{v.contentID}, Size: v.getSize()}}, section.AfterNumber
	for _, number := range v.partNumbers {
		switch {
		case number <= section.AfterNumber || number > section.LastNumber:
		case result.CheckedBytes == 3*testPartSize:
			result.NextAfterNumber = afterNumber
			return result
		case number == v.damagedNumber:
			result.Failure = fmt.Sprint("part ", number)
			return result
		default:
			result.CheckedBytes, afterNumber = result.CheckedBytes+testPartSize, number
		}
	}
	return result
}

func makeCheckFunction(checkSection func(*pb.VersionSection) *pb.SectionResult) checkFunction {
	return func(_ context.Context, request *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
		time.Sleep(time.Second)
		response := &pb.CheckSectionsResponse{}
		for _, section := range request.Sections {
			response.Results = append(response.Results, checkSection(section))
		}
		return response, nil
	}
}

// checkFakeVersions uses the index of a version as its key.
func checkFakeVersions(t *testing.T, d *dispatcher, versions ...*fakeVersion) (checks []*versionCheck) {
	tasks := make(chan sectionTask, maxQueuedTaskCount)
	for index, v := range versions {
		check := &versionCheck{entry: &pb.ListEntry{Key: []byte{byte(index)}, Size: v.getSize(), EtagPartCount: uint32(len(v.partNumbers))},
			done: make(chan struct{})}
		for _, task := range check.divideVersion() {
			tasks <- task
		}
		checks = append(checks, check)
	}
	close(tasks)
	d.onChecked = func(int64) {}
	d.runTasks(t.Context(), func(err error) { t.Error(err) }, tasks)
	for _, check := range checks {
		<-check.done
	}
	return checks
}

func makeRandomVersions() (versions []*fakeVersion) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 100 {
		v, number := &fakeVersion{}, uint32(0)
		for range 1 + random.IntN(40) {
			number += 1 + uint32(random.IntN(1+index%3))
			v.partNumbers = append(v.partNumbers, number)
		}
		if index%10 == 0 {
			v.damagedNumber = v.partNumbers[random.IntN(len(v.partNumbers))]
		}
		versions = append(versions, v)
	}
	return versions
}

func TestOnlyDamageFailsAVersionWhateverTheNodesDo(t *testing.T) {
	t.Parallel()
	versions := makeRandomVersions()
	working := makeCheckFunction(func(section *pb.VersionSection) *pb.SectionResult {
		return versions[section.Key[0]].checkSection(section)
	})
	overloaded := makeCheckFunction(func(*pb.VersionSection) *pb.SectionResult { return &pb.SectionResult{Failure: "SlowDown"} })
	// It looks in a former bucket of that name.
	outdated := makeCheckFunction(func(*pb.VersionSection) *pb.SectionResult { return &pb.SectionResult{} })
	dead := func(context.Context, *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
		return nil, rpc.ErrUnreachable
	}
	paused := func(ctx context.Context, _ *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for name, nodes := range map[string][]checkFunction{
		"none": nil, "working": {working, working}, "mixed": {dead, paused, overloaded, working}, "failing": {dead, paused}, "outdated": {outdated},
	} {
		synctest.Test(t, func(t *testing.T) {
			for index, check := range checkFakeVersions(t, &dispatcher{nodes: nodes, local: working}, versions...) {
				if v := versions[index]; v.damagedNumber != 0 {
					require.Equal(t, fmt.Sprint("part ", v.damagedNumber), check.failure, name)
				} else {
					require.Equal(t, outcome{version: check.version, checkedBytes: v.getSize()}, check.outcome, name)
				}
			}
		})
	}
}

func TestOneLargeVersionIsReadByAllNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, sectionCounts := &fakeVersion{}, make([]atomic.Int64, 9)
		for number := range uint32(1000) {
			v.partNumbers = append(v.partNumbers, number+1)
		}
		var processes []checkFunction
		for index := range sectionCounts {
			processes = append(processes, makeCheckFunction(func(section *pb.VersionSection) *pb.SectionResult {
				sectionCounts[index].Add(1)
				return v.checkSection(section)
			}))
		}
		require.Empty(t, checkFakeVersions(t, &dispatcher{local: processes[0], nodes: processes[1:]}, v)[0].failure)
		for index := range sectionCounts {
			require.Equal(t, index > 0, sectionCounts[index].Load() > 0, "process %d", index)
		}
	})
}

func TestVersionThatChangesBetweenSectionsIsNotDamaged(t *testing.T) {
	t.Parallel()
	listed := &fakeVersion{contentID: 1, partNumbers: []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}}
	for _, successor := range []*fakeVersion{nil, {contentID: 2, partNumbers: []uint32{1, 2, 30, 40, 50}}} {
		synctest.Test(t, func(t *testing.T) {
			var first sync.Once
			check := checkFakeVersions(t, &dispatcher{local: makeCheckFunction(func(section *pb.VersionSection) *pb.SectionResult {
				current := successor
				first.Do(func() { current = listed })
				return current.checkSection(section)
			})}, listed)[0]
			require.Empty(t, check.failure)
			if require.Equal(t, successor == nil, check.version == nil); successor != nil {
				require.Equal(t, successor.getSize(), check.checkedBytes)
			}
		})
	}
}
