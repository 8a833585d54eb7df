package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

func (c *testCluster) getStatus(key keys.RangeKey) *pb.ArchiveStatus {
	leader, _ := c.waitForLeader(key)
	return leader.writer.GetStatus()
}

func (c *testCluster) getLag(key keys.RangeKey) time.Duration {
	return clock.ConvertMicroseconds(c.getStatus(key).LagUs)
}

func (c *testCluster) getState(key keys.RangeKey) *replica.ArchiveState {
	leader, _ := c.waitForLeader(key)
	state, err := leader.store.Load().GetArchiveState(key)
	require.NoError(c, err)
	return state
}

func (c *testCluster) waitUntilArchived(key keys.RangeKey) error {
	leader, descriptor := c.waitForLeader(key)
	ctx, cancel := context.WithTimeout(c.Context(), tailInterval/2)
	defer cancel()
	return leader.writer.WaitUntilArchived(ctx, descriptor)
}

func TestArchiveBeginsWithTheFirstConfiguration(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		key := makeTestKey(0)
		require.Empty(c, c.listBlobs())
		require.Nil(c, c.getState(key).Checkpoint)
		require.Nil(c, c.getStatus(key))
		require.Error(c, c.waitUntilArchived(key))

		c.refuseWrites(KindBase)
		c.version.Store(clusterversion.Latest)
		require.Error(c, c.waitUntilArchived(key))
		time.Sleep(time.Minute)
		require.NotZero(c, c.getStatus(key).IncompleteRangeCount)
		require.Greater(c, c.getLag(key), time.Minute)
		require.Error(c, c.waitUntilArchived(key))

		c.setFault(nil)
		time.Sleep(maxExpectedLag)
		require.Zero(c, c.getStatus(key).IncompleteRangeCount)
		c.verifyLag(0)
		require.Greater(c, len(c.listBlobs().groupNames(KindPiece, isReadable)[chainID{rangeID: objectRangeID}]), 1)
		time.Sleep(orphanAge + time.Minute)
		require.Len(c, c.listBlobs().groupNames(KindPiece, isReadable)[chainID{rangeID: objectRangeID}], 1)
	})
}

func TestDeletionWaitsForTheArchiveAndLagSurvivesFailover(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		key := makeTestKey(0)
		c.writeCommand(key, nil)
		require.NoError(c, c.waitUntilArchived(key))
		c.requireArchived(c.verifyArchive(), key, 0)

		c.refuseWrites("")
		require.NoError(c, c.waitUntilArchived(key), "the range has no new step")
		c.writeCommand(key, nil)
		require.Error(c, c.waitUntilArchived(key))
		time.Sleep(time.Minute)
		require.Greater(c, c.getLag(key), time.Minute)
		require.Equal(c, errInjected.Error(), c.getStatus(key).Error)
		leader, _ := c.waitForLeader(key)
		c.stopNode(leader)
		time.Sleep(maxExpectedLag)
		require.Greater(c, c.getLag(key), time.Minute)
		require.Error(c, c.waitUntilArchived(key))

		c.setFault(nil)
		time.Sleep(maxExpectedLag)
		require.Less(c, c.getLag(key), maxExpectedLag)
		require.Empty(c, c.getStatus(key).Error)
		c.verifyLag(0)
	})
}

func TestIdleRangeGetsNoEntryAndStaysCurrent(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		key := makeTestKey(0)
		c.writeCommand(key, nil)
		time.Sleep(2 * minLogAge)
		applied := c.getState(key).Applied
		for range 300 {
			c.writeCommand(keys.MakeSystemKey(), nil)
			time.Sleep(time.Second)
		}
		require.Equal(c, applied.Index, c.getState(key).Applied.Index)
		statedUptime := clock.ConvertMicroseconds(c.verifyLag(maxExpectedLag).uptimes[ConvertPosition(applied.Position)])
		require.LessOrEqual(c, c.getUptime()-statedUptime, idleInterval+tailInterval)
		require.Less(c, len(c.listBlobs()), 60, "blobs after 300 commands of the system range")
	})
}

func TestSplitsAndMovesNeedNoBase(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		c.setFault(func(ctx context.Context, operation archivetest.Operation, name string) error {
			if operation == archivetest.BeforeWrite && strings.HasPrefix(name, string(KindBase)) {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for index := 1; index <= 8; index++ {
			key, request := makeTestKey(index), &pb.ChangeRangeRequest{}
			c.writeCommand(key, nil)
			require.NoError(c, c.changeRange(key, &pb.ChangeRangeRequest{SplitKey: key}))
			c.writeCommand(key, nil)
			for offset := range 3 {
				request.Voters = append(request.Voters, c.nodes[(index+offset)%len(c.nodes)].makeVoter())
			}
			request.TransferToStoreId = request.Voters[2].StoreId
			require.NoError(c, c.changeRange(key, request))
			c.writeCommand(key, nil)
			time.Sleep(maxExpectedLag)
			c.verifyLag(0)
			require.NoError(c, c.waitUntilArchived(key))
		}
	})
}

func TestRightSideIsNotArchivedBeforeItsSplit(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		key := makeTestKey(1)
		c.refuseWrites("")
		c.writeCommand(key, nil)
		require.NoError(c, c.changeRange(key, &pb.ChangeRangeRequest{SplitKey: key}))
		time.Sleep(maxExpectedLag)
		require.Error(c, c.waitUntilArchived(key))
		c.refuseWrites(KindBase)
		require.NoError(c, c.waitUntilArchived(key))
		c.verifyLag(0)
	})
}

func TestLogIsHeldForTheArchive(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		c.refuseWrites("")
		for index := range 300 {
			c.writeCommand(makeTestKey(index%testKeyCount), nil)
		}
		c.crashNodes(c.nodes...)
		c.refuseWrites(KindBase)
		for _, n := range c.nodes {
			c.startNode(n)
		}
		c.waitForLeader(makeTestKey(0))
		time.Sleep(maxExpectedLag)
		c.verifyLag(0)
	})
}

// Only the purge of a leader requests a checkpoint. A follower that begins later depends on the age limit of the logs.
func TestPurgeOfAFollowerDoesNotDependOnTheRangeCount(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		leader, _ := c.waitForLeader(keys.MakeSystemKey())
		if objectLeader, _ := c.waitForLeader(makeTestKey(0)); objectLeader != leader {
			require.NoError(c, c.changeRange(makeTestKey(0), &pb.ChangeRangeRequest{TransferToStoreId: leader.makeVoter().StoreId}))
		}
		for index := 1; index < testKeyCount; index++ {
			c.writeCommand(makeTestKey(index), nil)
			require.NoError(c, c.changeRange(makeTestKey(index), &pb.ChangeRangeRequest{SplitKey: makeTestKey(index)}))
		}
		time.Sleep(time.Minute)
		for _, key := range listTestKeys() {
			c.writeCommand(key, nil)
		}
		require.EqualValues(c, testKeyCount+1, leader.writer.GetStatus().RangeCount)

		follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3].store.Load()
		time.Sleep(tailInterval) // The follower applies the command.
		ctx, cancel := context.WithTimeout(c.Context(), minLogAge+maxExpectedLag)
		defer cancel()
		require.NoError(c, follower.PurgeSystemValues(ctx, func(statemachine.View) (bool, error) { return true, nil }))
	})
}

func TestRepeatedStartOfTheLogsKeepsTheCheckpoint(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		key := makeTestKey(0)
		leader, _ := c.waitForLeader(key)
		leader.cancel()
		before := c.getState(key)
		leader.store.Load().ProposeCheckpoint(objectRangeID, before.Term, &pb.ArchiveCheckpoint{Cursor: &pb.ArchiveCursor{}})
		time.Sleep(time.Second)
		require.Equal(c, before.Applied.Index+1, c.getState(key).Applied.Index)
		require.True(c, before.Checkpoint.EqualVT(c.getState(key).Checkpoint))
	})
}

func TestEntryThatExceedsABlobLeadsToANewBase(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		command := make([]byte, replica.MaxCommandSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(command)
		c.writeCommand(makeTestKey(0), command)
		time.Sleep(maxExpectedLag)
		c.writeCommand(makeTestKey(0), nil)
		require.NoError(c, c.waitUntilArchived(makeTestKey(0)))
		require.Contains(c, c.getWarnings(), "exceeds a blob")
		c.verifyLag(0)
	})
}

// separateFromCollector gives the range of key another leader than the system range.
func (c *testCluster) separateFromCollector(key keys.RangeKey) {
	systemLeader, _ := c.waitForLeader(keys.MakeSystemKey())
	target := c.nodes[(slices.Index(c.nodes, systemLeader)+1)%3]
	require.NoError(c, c.changeRange(key, &pb.ChangeRangeRequest{TransferToStoreId: target.makeVoter().StoreId}))
}

func TestLostBlobLeadsToANewBase(t *testing.T) {
	t.Parallel()
	for _, kind := range []Kind{KindBase, KindPiece, KindLog} {
		t.Run(string(kind), func(t *testing.T) {
			runCluster(t, clusterversion.Latest, func(c *testCluster) {
				c.separateFromCollector(makeTestKey(0))
				c.writeCommand(makeTestKey(0), nil)
				time.Sleep(time.Minute)
				name, baseCount := c.listBlobs().groupNames(kind, isReadable)[chainID{rangeID: objectRangeID}][0], c.getWriteCount(KindBase)
				c.blobs.SetState(name.String(), archivestore.Unavailable)
				c.blobs.SetFailures("3 nodes are unreachable")
				time.Sleep(unavailabilityTimeout - 2*collectionInterval)
				require.Equal(c, baseCount, c.getWriteCount(KindBase), "an unavailable blob may return")
				c.blobs.SetFailures() // Too few nodes are down to explain that the blob is unreadable.
				time.Sleep(collectionInterval + time.Second)
				require.Equal(c, baseCount+1, c.getWriteCount(KindBase))
				c.verifyLag(0)
			})
		})
	}
}

// While any storage node is down, a lost blob is listed as unavailable. If too many are down, the listing is incomplete.
func TestBlobThatStaysUnavailableLeadsToANewBase(t *testing.T) {
	t.Parallel()
	for testName, failures := range map[string][]string{"complete listing": nil, "incomplete listing": {"3 nodes are unreachable"}} {
		t.Run(testName, func(t *testing.T) {
			runCluster(t, clusterversion.Latest, func(c *testCluster) {
				name := c.listBlobs().groupNames(KindBase, isReadable)[chainID{rangeID: objectRangeID}][0]
				c.blobs.SetState(name.String(), archivestore.Unavailable)
				c.blobs.SetFailures(failures...)
				time.Sleep(unavailabilityTimeout + 3*collectionInterval)
				c.blobs.SetFailures()
				c.verifyLag(0)
			})
		})
	}
}

func TestLostTailLeadsToALog(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		// With this many ranges that have steps, a log is due only after several collections.
		for index := 1; index < testKeyCount; index++ {
			c.writeCommand(makeTestKey(index), nil)
			require.NoError(c, c.changeRange(makeTestKey(index), &pb.ChangeRangeRequest{SplitKey: makeTestKey(index)}))
		}
		time.Sleep(2 * time.Minute)
		for index := range testKeyCount {
			c.writeCommand(makeTestKey(index), nil)
		}
		time.Sleep(maxExpectedLag)
		for _, name := range c.listBlobs().groupNames(KindTail, isReadable)[chainID{}] {
			c.blobs.SetState(name.String(), archivestore.Lost)
		}
		time.Sleep(collectionInterval + auditPause + time.Second)
		restored := restoreArchive(c.Context(), c.T, c.codec, &c.blobs)
		for _, key := range listTestKeys() {
			c.requireArchived(restored, key, 0)
		}
	})
}

func TestSmallLogsAreMerged(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		c.refuseWrites(KindPiece)
		for index := range 3 * mergeCount {
			c.writeCommand(makeTestKey(index%testKeyCount), []byte{byte(index)})
			time.Sleep(minLogAge + maxExpectedLag)
			c.verifyLag(0)
		}
		require.Greater(c, c.getWriteCount(KindLog), 3*mergeCount)
		time.Sleep(3 * collectionInterval) // One pass merges, and two more delete the inputs.
		require.Less(c, len(c.listBlobs().groupNames(KindLog, isReadable)[chainID{rangeID: objectRangeID}]), mergeCount)
	})
}

// Both sides of a split depend on the parent's base until their own are due, which can take minutes on a busy store.
func TestLostBlobOfASplitRangeLeadsToNewBases(t *testing.T) {
	runCluster(t, clusterversion.Latest, func(c *testCluster) {
		for _, n := range c.nodes {
			n.writer.mutex.Lock()
			n.writer.limits.minRenewalInterval = time.Hour
			n.writer.mutex.Unlock()
		}
		name, baseCount := c.listBlobs().groupNames(KindBase, isReadable)[chainID{rangeID: objectRangeID}][0], c.getWriteCount(KindBase)
		c.refuseWrites(KindLog)
		for index := 1; index <= 2; index++ {
			require.NoError(c, c.changeRange(makeTestKey(index), &pb.ChangeRangeRequest{SplitKey: makeTestKey(index)}))
			c.writeCommand(makeTestKey(index), nil)
		}
		time.Sleep(3 * collectionInterval)
		require.Equal(c, baseCount, c.getWriteCount(KindBase), "tails have the splits")
		c.setFault(nil)
		time.Sleep(6 * collectionInterval)
		require.Equal(c, baseCount, c.getWriteCount(KindBase), "logs have the splits")

		c.blobs.SetState(name.String(), archivestore.Lost)
		time.Sleep(collectionInterval + auditPause + time.Second)
		c.verifyLag(0)
	})
}
