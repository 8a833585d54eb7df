package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// A client avoids a node that reports an old batch and no scheduling delay.
func TestProbeReportsNoWaitForACPUAsTheAgeOfABatch(t *testing.T) {
	const stallTimeout, schedulingDelay = 500 * time.Millisecond, 700 * time.Millisecond
	runInSimulatedTime(t, 1, func(t *testing.T, cluster *testCluster) {
		meter, fileSystem := starvation.NewMeter(), volumefile.NewMemoryFS()
		node := cluster.startNode(storage.Options{FS: fileSystem, Meter: meter})
		cluster.nodes = append(cluster.nodes, node)
		record := cluster.openVolume(1, 1, 0)
		stallSyncs(t, fileSystem)
		client := cluster.newClient(0)
		go func() { _, _ = tryWriteChunk(t.Context(), client, 10) }()
		getCommitAge := func() time.Duration {
			progress, err := volume.ProbeDisk.Call(t.Context(), node.Client, node.Address, cluster.getMemberID(record, 0))
			require.NoError(t, err)
			return time.Duration(progress.CommitAgeUs) * time.Microsecond
		}

		for range 2 {
			time.Sleep(schedulingDelay)
			require.Zero(t, meter.GetDelay())
			require.Less(t, getCommitAge(), stallTimeout)
			meter.RecordDelay(schedulingDelay)
		}
		require.Equal(t, schedulingDelay, meter.GetDelay())
		require.InDelta(t, 2*schedulingDelay, getCommitAge(), float64(time.Microsecond), "the client now extends its timeout")
	})
}
