package operator

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// statusCluster gives a scanner outside the controller the controller's view.
type statusCluster struct {
	*testing.T
	client *admin.Client
}

func (c statusCluster) getStatus() *pb.ClusterStatus {
	status, err := admin.GetStatus(c.Context(), c.client.Metadata)
	require.NoError(c, err)
	return status.Cluster
}

func (c statusCluster) ListNodes() []*pb.NodeStatus   { return c.getStatus().Nodes }
func (c statusCluster) GetTimeSample() *pb.TimeSample { return c.getStatus().Time }
func (statusCluster) GetSettings() *pb.Settings       { return systemstate.GetDefaultSettings() }

// startSlowPut sends half of a body, and returns the function that sends the rest and returns the status code.
func startSlowPut(t *testing.T, client *s3.Client, key, half string) (finishPut func() int) {
	presigned, err := s3.NewPresignClient(client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key})
	require.NoError(t, err)
	body, writer := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, body)
	require.NoError(t, err)
	request.ContentLength = int64(2 * len(half))
	statusCodes := make(chan int, 1)
	go func() {
		defer close(statusCodes)
		if response, err := http.DefaultClient.Do(request); err == nil {
			statusCodes <- response.StatusCode
			response.Body.Close()
		}
	}()
	sendHalf := func() {
		_, err := io.WriteString(writer, half)
		require.NoError(t, err)
	}
	sendHalf()
	return func() int {
		sendHalf()
		require.NoError(t, writer.Close())
		return <-statusCodes
	}
}

func listObjectVolumes(t *testing.T, cluster *devtest.Cluster) (volumes []*pb.Volume) {
	require.NoError(t, cluster.Admin.Metadata.ScanVolumes(t.Context(), 0, func(volume *pb.Volume) {
		if !object.IsArchiveVolume(volume.Id) {
			volumes = append(volumes, volume)
		}
	}))
	return volumes
}

// hasLargeChunk reports whether every member of some volume has a shard of a large chunk.
func hasLargeChunk(t *testing.T, cluster *devtest.Cluster) bool {
	return slices.ContainsFunc(listObjectVolumes(t, cluster), func(volume *pb.Volume) bool {
		holders := map[string]bool{}
		for _, member := range volume.Members {
			id := &pb.MemberID{DiskId: member.DiskId, VolumeId: volume.Id}
			listing, err := rpc.ListShards.Call(t.Context(), cluster.Admin.Transport, member.Address, &pb.ListShardsRequest{Member: id})
			require.NoError(t, err)
			for _, shard := range listing.Shards {
				if !object.IsSmallChunk(shard.Header.ChunkSize) {
					holders[member.Address] = true
				}
			}
		}
		return len(holders) > 0 && len(holders) == len(volume.Members)
	})
}

// deleteSmallChunks loses every copy of the small objects without a trace on the disks, and returns a member that had one.
func deleteSmallChunks(t *testing.T, cluster *devtest.Cluster) (holder *pb.VolumeMember) {
	for _, volume := range listObjectVolumes(t, cluster) {
		for _, member := range volume.Members {
			id := &pb.MemberID{DiskId: member.DiskId, VolumeId: volume.Id}
			listing, err := rpc.ListShards.Call(t.Context(), cluster.Admin.Transport, member.Address, &pb.ListShardsRequest{Member: id})
			require.NoError(t, err)
			deletion := &pb.DeleteShardsRequest{Member: id}
			for _, shard := range listing.Shards {
				if object.IsSmallChunk(shard.Header.ChunkSize) {
					deletion.Chunks = append(deletion.Chunks, &pb.ChunkID{WriteId: shard.Header.Chunk.WriteId})
					holder = member
				}
			}
			_, err = rpc.DeleteShards.Call(t.Context(), cluster.Admin.Transport, member.Address, deletion)
			require.NoError(t, err)
		}
	}
	return holder
}

func TestRemovalAfterALossNeedsAcceptLoss(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"node decommission", "disk drain"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devtest.Options{})
			client := cluster.NewS3Client(0)
			createBucket(t, client)
			put, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("lost"), Body: strings.NewReader("content")})
			require.NoError(t, err)
			holder := deleteSmallChunks(t, cluster)
			disks := runJSON[[]admin.DiskStatus](t, cluster, "disk", "list")
			disk := disks[slices.IndexFunc(disks, func(disk admin.DiskStatus) bool { return disk.ID == fmt.Sprintf("%016x", holder.DiskId) })]
			arguments := append(strings.Fields(command), disk.Node)
			if command == "disk drain" {
				arguments = append(arguments, disk.ID)
			}
			waitUntil(t, "the command asks for the flag", func() bool {
				return strings.Contains(string(cluster.RunCommand(t, append(slices.Clone(arguments), "--no-wait")...)), "--accept-loss")
			})

			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			output, err := exec.CommandContext(ctx, cluster.Executable, append(arguments, "--accept-loss", "--dir", cluster.Directory)...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), fmt.Sprintf(`bucket %s, key "lost", version %s`, bucket, *put.VersionId))
			require.Contains(t, readLogs(t, cluster.Nodes), "loss accepted")
			status, err := admin.GetStatus(t.Context(), cluster.Admin.Metadata)
			require.NoError(t, err)
			require.False(t, status.Healthy, "the version is still lost")
		})
	}
}

func TestReferenceScanSparesASlowPutAndNamesALostVersion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	client, ctx := cluster.NewS3Client(0), t.Context()
	createBucket(t, client)
	require.NoError(t, putObject(ctx, client, "lost", "content"))
	half := strings.Repeat("x", 24<<20)
	finishPut := startSlowPut(t, client, "slow", half)
	waitUntil(t, "the slow PUT has stored a chunk", func() bool { return hasLargeChunk(t, cluster) })

	var requests []referencescan.Request
	for _, volume := range listObjectVolumes(t, cluster) {
		requests = append(requests, referencescan.Request{Volume: volume})
	}
	deleteSmallChunks(t, cluster)

	scanner := referencescan.New(referencescan.Options{
		Cluster: statusCluster{t, cluster.Admin}, Ranges: cluster.Admin.Metadata.RequireMajority(),
		Members: referencescan.NewMemberClient(cluster.Admin.Transport), Logger: slog.New(slog.DiscardHandler),
	})
	var report *referencescan.Report
	failures := make(chan error, 1)
	go func() {
		var err error
		report, err = scanner.ScanVolumes(ctx, requests)
		failures <- err
	}()
	waitUntil(t, "the scan waits for the PUT", func() bool { return strings.Contains(scanner.GetProgress(), "is receiving a PUT") })
	require.Equal(t, http.StatusOK, finishPut())
	finishedAt := time.Now()
	require.NoError(t, <-failures)
	t.Logf("the scan ended %s after the PUT", time.Since(finishedAt))

	require.Len(t, report.LostChunks, 1)
	lost := report.LostChunks[0]
	require.Equal(t, "lost", lost.Key)
	require.Len(t, lost.Versions, 1)
	require.True(t, slices.ContainsFunc(report.Results, func(result referencescan.Result) bool {
		return result.ReferencedCount > result.LostCount
	}), "the slow PUT has stored chunks before the seal")
	for index, result := range report.Results {
		if volume := requests[index].Volume; volume.Id == lost.VolumeID {
			require.Equal(t, len(volume.Members), result.IncompleteSlots.GetCount())
		} else {
			require.Equal(t, len(volume.Members), result.CompleteSlots.GetCount())
		}
	}
	requireObject(t, client, "slow", half+half)
}
