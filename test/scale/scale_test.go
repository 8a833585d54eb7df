package scale

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 10 * time.Millisecond
)

var smallWrites = WriteOptions{StreamCount: 4, BatchSize: 250}

// startCluster returns a cluster whose ranges split at 1 MiB, with the dataset's empty bucket.
func startCluster(t *testing.T, dataset Dataset, metadataNodeCount int) (*devtest.Cluster, *S3Clients) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: metadataNodeCount, StorageNodeCount: 3, ChangeSettings: func(settings *pb.Settings) {
		settings.RangeMaxSize, settings.MinPartSize = 1<<20, 1<<10
	}})
	clients, err := NewS3Clients(Endpoints{URLs: cluster.Endpoints, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Region: cluster.Region})
	require.NoError(t, err)
	require.NoError(t, clients.CreateBucket(t.Context(), dataset.Bucket))
	return cluster, clients
}

func loadAll(t *testing.T, cluster *devtest.Cluster, dataset Dataset) WriteResult {
	result, err := LoadBucket(t.Context(), cluster.Admin, dataset, LoadOptions{WriteOptions: smallWrites, ShardCount: 1}, io.Discard)
	require.NoError(t, err)
	return result
}

func countVersions(t *testing.T, clients *S3Clients, bucket string) (count int) {
	for pages := s3.NewListObjectVersionsPaginator(clients.getClient(), &s3.ListObjectVersionsInput{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		count += len(page.Versions) + len(page.DeleteMarkers)
	}
	return count
}

func waitUntilKeyExists(t *testing.T, clients *S3Clients, bucket string, keyIndex int) {
	require.Eventually(t, func() bool {
		_, err := clients.getClient().HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: aws.String(FormatKey(keyIndex))})
		return err == nil
	}, waitTimeout, pollInterval)
}

func restartMetadataNodes(t *testing.T, cluster *devtest.Cluster) {
	for index := range 3 {
		cluster.GetNode(fmt.Sprintf("metadata-%d", index)).Kill()
	}
	for index := range 3 {
		require.NoError(t, cluster.GetNode(fmt.Sprintf("metadata-%d", index)).Start())
	}
	cluster.WaitUntilHealthy(t)
}

// Neither an interrupted load nor the retries after a crash of every metadata node may add a version twice.
func TestShardedLoadResumesAndSurvivesCrashes(t *testing.T) {
	dataset := Dataset{Bucket: "large", KeyCount: 16_003, VersionsPerKey: 3}
	cluster, clients := startCluster(t, dataset, 3)
	require.NoError(t, SplitBucket(t.Context(), cluster.Admin, dataset, 3))
	startShards := func(ctx context.Context) *errgroup.Group {
		group := new(errgroup.Group)
		for shardIndex := range 2 {
			group.Go(func() error {
				_, err := LoadBucket(ctx, cluster.Admin, dataset,
					LoadOptions{WriteOptions: WriteOptions{StreamCount: 2, BatchSize: 70}, ShardIndex: shardIndex, ShardCount: 2}, io.Discard)
				return err
			})
		}
		return group
	}
	ctx, cancel := context.WithCancel(t.Context())
	shards := startShards(ctx)
	waitUntilKeyExists(t, clients, dataset.Bucket, 100)
	cancel()
	if err := shards.Wait(); err != nil {
		require.ErrorContains(t, err, context.Canceled.Error())
	}

	shards = startShards(t.Context())
	waitUntilKeyExists(t, clients, dataset.Bucket, 1500)
	restartMetadataNodes(t, cluster)
	require.NoError(t, shards.Wait())
	require.NoError(t, startShards(t.Context()).Wait())
	require.Equal(t, dataset.KeyCount*dataset.VersionsPerKey, countVersions(t, clients, dataset.Bucket))

	nightly, err := bench.Run(t.Context(), bench.Options{Endpoints: cluster.Endpoints, AccessKey: cluster.AccessKey,
		SecretKey: cluster.SecretKey, Region: cluster.Region,
		Agents: 8, Customers: 4, PartSize: 1 << 10, PartsPerImage: 3, Duration: 2 * time.Second, Retention: time.Hour,
		Bucket: dataset.Bucket, KeyPrefixes: dataset.GetNightlyPrefixes(4)}, io.Discard)
	require.NoError(t, err)
	require.NoError(t, nightly.Check())

	checkOptions := CheckOptions{RoundCount: 20, Concurrency: 2}
	result, err := CheckBucket(t.Context(), clients, dataset, checkOptions)
	require.NoError(t, err)
	require.Positive(t, result.GetByVersionID.Count)
	usage, err := MeasureUsage(t.Context(), cluster.Admin, dataset.Bucket)
	require.NoError(t, err)
	require.Greater(t, usage.RangeCount, 3)

	dataset.VersionsPerKey--
	_, err = CheckBucket(t.Context(), clients, dataset, checkOptions)
	require.ErrorIs(t, err, ErrWrongAnswer)
}

func TestListingsOverDeletedKeys(t *testing.T) {
	keyOrder := Dataset{Bucket: "key-order", KeyCount: 20_000, VersionsPerKey: 1, IsPlain: true}
	randomOrder := Dataset{Bucket: "random-order", KeyCount: 20_000, VersionsPerKey: 1, IsPlain: true}
	cluster, clients := startCluster(t, keyOrder, 3)
	require.NoError(t, clients.CreateBucket(t.Context(), randomOrder.Bucket))
	// The first leaves directories without a live key, and the second more than one page of live keys.
	survivors := map[Dataset]SurvivorOptions{keyOrder: {LiveInterval: 2500, PageCount: 3}, randomOrder: {LiveInterval: 12, PageCount: 3}}
	for dataset, options := range survivors {
		loadAll(t, cluster, dataset)
		result, err := DeleteKeys(t.Context(), cluster.Admin, clients, dataset,
			DeleteOptions{WriteOptions: smallWrites, SurvivorOptions: options, IsRandomOrder: dataset == randomOrder, SplitCount: 3}, io.Discard)
		require.NoError(t, err)
		require.Positive(t, result.During.Delimiter.Count)
		require.EqualValues(t, int64(dataset.KeyCount)+result.Deletes.CommandCount, countVersions(t, clients, dataset.Bucket))
	}
	restartMetadataNodes(t, cluster)
	for dataset, options := range survivors {
		_, err := ListSurvivors(t.Context(), clients, dataset, options)
		require.NoError(t, err)
	}
}

// The key's range is several times the size limit, and cannot split.
func TestRangeOfOneLargeKeyMoves(t *testing.T) {
	dataset := Dataset{Bucket: "history", KeyCount: 1, VersionsPerKey: 20_000}
	cluster, clients := startCluster(t, dataset, 4)
	_, err := LoadHistory(t.Context(), cluster.Admin, dataset, smallWrites, io.Discard)
	require.NoError(t, err)
	bucket, err := cluster.Admin.GetBucket(t.Context(), dataset.Bucket)
	require.NoError(t, err)
	key := keys.MakeObjectKey(bucket.Id, FormatKey(0))
	listReplicas := func() []string {
		ranges, err := admin.ListRanges(t.Context(), cluster.Admin.Metadata, keys.Span{Start: key, End: append(slices.Clone(key), 0)})
		if err != nil || len(ranges) != 1 {
			return nil
		}
		return ranges[0].Replicas
	}
	cluster.WaitUntilHealthy(t)
	replicas := listReplicas()
	require.NotEmpty(t, replicas)
	require.NoError(t, cluster.Admin.SetNodeState(t.Context(), replicas[0], pb.NodeState_NODE_STATE_DECOMMISSIONING))
	require.Eventually(t, func() bool {
		current := listReplicas()
		return len(current) == 3 && !slices.Contains(current, replicas[0])
	}, waitTimeout, pollInterval)
	result, err := CheckHistory(t.Context(), clients, dataset)
	require.NoError(t, err)
	require.EqualValues(t, dataset.VersionsPerKey/pageSize, result.VersionListing.Count)
}

// With another node dead, each range commits only if its restarted replica has recovered.
func TestRestartedNodeServesAllRanges(t *testing.T) {
	dataset := Dataset{Bucket: "many-ranges", KeyCount: 2000, VersionsPerKey: 1}
	cluster, _ := startCluster(t, dataset, 3)
	require.NoError(t, SplitBucket(t.Context(), cluster.Admin, dataset, 100))
	cluster.WaitUntilHealthy(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	result, err := MeasureRestart(ctx, cluster.Admin, cluster.GetNode("metadata-1"), 100*time.Millisecond)
	require.NoError(t, err)
	require.Positive(t, result.ResidentBytes)
	cluster.GetNode("metadata-2").Kill()
	require.EqualValues(t, dataset.KeyCount, loadAll(t, cluster, dataset).CommandCount)
}

func TestFeatureWorkloadsGetRightAnswers(t *testing.T) {
	_, clients := startCluster(t, Dataset{Bucket: "unused"}, 3)
	timings, err := TimeFeatures(t.Context(), clients, FeatureOptions{ObjectCount: 301, Concurrency: 16, PartCount: 200, PartSize: 1 << 10}, io.Discard)
	require.NoError(t, err)
	for _, timing := range timings {
		require.Positive(t, timing.Request.Count, timing.Name)
	}
}

func TestRollbackWhileRangesSplit(t *testing.T) {
	dataset := Dataset{Bucket: "attacked", KeyCount: 10_500, VersionsPerKey: 2}
	cluster, clients := startCluster(t, dataset, 3)
	loadAll(t, cluster, dataset)
	_, err := AttackAndRollBack(t.Context(), cluster.Admin, dataset, smallWrites, io.Discard)
	require.NoError(t, err)
	require.Equal(t, dataset.KeyCount*(dataset.VersionsPerKey+2), countVersions(t, clients, dataset.Bucket))
}
