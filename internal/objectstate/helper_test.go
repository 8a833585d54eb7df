package objectstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	testBucketID = 0x00ff_0000_7a31_00ff
	testVolumeID = 7

	second = int64(time.Second / time.Microsecond)
	hour   = 3600 * second
	day    = 24 * hour

	// startWall is 2030-01-01T00:00:00Z.
	startWall   = 1_893_456_000 * second
	startUptime = 100 * day
)

func makeKey(objectKey string) keys.RangeKey { return keys.MakeObjectKey(testBucketID, objectKey) }

// makeTime returns an exact sample, offset from the start of a test.
func makeTime(offset int64) *pb.CommandTime {
	return &pb.CommandTime{WallUs: startWall + offset, UptimeUs: startUptime + offset}
}

func configureBucket(t testing.TB, store *objectstatetest.Store, config *pb.BucketConfig) *objectstatetest.Store {
	require.Nil(t, store.ConfigureBucket(testBucketID, config))
	return store
}

func applySuccessfully(t testing.TB, store *objectstatetest.Store, objectKey string, command *pb.Command) *pb.Outcome {
	outcome := store.ApplyCommand(makeKey(objectKey), command)
	require.Nil(t, outcome.Error)
	return outcome
}

func makeGetQuery(request *pb.GetObject) *pb.Query {
	return &pb.Query{Operation: &pb.Query_GetObject{GetObject: request}}
}

// reclaimGarbage removes the garbage that was created up to dueUptime, and returns its chunks.
func reclaimGarbage(t testing.TB, store *objectstatetest.Store, dueUptime int64) (chunks []objectstate.ChunkAddress) {
	for _, span := range store.ListSpans() {
		for page, isFirst := (objectstate.GarbagePage{}), true; isFirst || page.NextCursor != nil; isFirst = false {
			store.ReadRange(span.Start, func(view statemachine.View) (err error) {
				page, err = objectstate.ScanGarbage(view, page.NextCursor, dueUptime)
				return err
			})
			request := &pb.RemoveGarbage{}
			for _, garbage := range page.Due {
				request.Records, chunks = append(request.Records, garbage.ID), append(chunks, garbage.Chunks...)
			}
			require.Nil(t, store.ApplyCommand(span.Start, &pb.Command{Operation: &pb.Command_RemoveGarbage{RemoveGarbage: request}}).Error)
		}
	}
	return chunks
}

type scanFunction func(view statemachine.View, cursor []byte) (objectstate.Step, error)

// runSteps runs one maintenance pass over every range and passes each step with a command to propose.
func runSteps(store *objectstatetest.Store, scan scanFunction, propose func(objectstate.Step)) (commandCount int) {
	for _, span := range store.ListSpans() {
		for step, isFirst := (objectstate.Step{}), true; isFirst || step.NextCursor != nil; isFirst = false {
			store.ReadRange(span.Start, func(view statemachine.View) (err error) {
				step, err = scan(view, step.NextCursor)
				return err
			})
			if step.Command != nil {
				commandCount++
				propose(step)
			}
		}
	}
	return commandCount
}

func runPass(t testing.TB, store *objectstatetest.Store, scan scanFunction) (commandCount int) {
	return runSteps(store, scan, func(step objectstate.Step) { require.Nil(t, store.ApplyCommand(step.Key, step.Command).Error) })
}

func makeLifecycleScan(now *pb.CommandTime) scanFunction {
	return func(view statemachine.View, cursor []byte) (objectstate.Step, error) {
		return objectstate.ScanLifecycle(view, cursor, now, day)
	}
}

func makeExpiryScan(now *pb.CommandTime, floorLag int64) scanFunction {
	return func(view statemachine.View, cursor []byte) (objectstate.Step, error) {
		step, _, err := objectstate.ScanExpiredRecords(view, cursor, now, floorLag)
		return step, err
	}
}

func advanceFloors(t testing.TB, store *objectstatetest.Store, now *pb.CommandTime, lag int64) {
	for _, span := range store.ListSpans() {
		command := &pb.Command{Time: now, Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: lag}}}
		require.Nil(t, store.ApplyCommand(span.Start, command).Error)
	}
}

func getChunkState(store *objectstatetest.Store, volumeID uint64, chunk *pb.ChunkReference) pb.ChunkState {
	request := &pb.CheckChunks{VolumeId: volumeID, Chunks: []*pb.ChunkReference{chunk}}
	return store.RunQuery(chunk.Owner.RangeKey, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: request}}).ChunkStates[0]
}
