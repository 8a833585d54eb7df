package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// AcceptNodeLoss lets the decommission of a node end without the chunks that are known to be lost, and describes them.
func (c *Client) AcceptNodeLoss(ctx context.Context, name string) (description string, err error) {
	return c.acceptLoss(ctx, &pb.AcceptLoss{Name: name})
}

// AcceptDiskLoss is AcceptNodeLoss for the drain of a disk that GetDisk has returned.
func (c *Client) AcceptDiskLoss(ctx context.Context, disk DiskStatus) (description string, err error) {
	return c.acceptLoss(ctx, &pb.AcceptLoss{Name: disk.Node, DiskId: disk.diskID})
}

func (c *Client) acceptLoss(ctx context.Context, request *pb.AcceptLoss) (string, error) {
	// The buckets come first, so that no failure hides what has been accepted.
	buckets, err := ListBuckets(ctx, c.Metadata)
	if err != nil {
		return "", err
	}
	response, err := c.sendChange(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_AcceptLoss{AcceptLoss: request}})
	if err != nil {
		return "", err
	}
	return describeAcceptedLoss(response.AcceptedLoss, buckets), nil
}

func describeAcceptedLoss(loss *pb.AcceptedLoss, buckets []*pb.Bucket) string {
	if loss.GetChunkCount() == 0 {
		return "No chunk is known to be lost, so --accept-loss has accepted nothing. Repeat the command if it reports a loss later."
	}
	bucketNames := map[uint64]string{}
	for _, bucket := range buckets {
		bucketNames[bucket.Id] = bucket.Name
	}
	var lines []string
	for _, content := range loss.Contents {
		bucketName := cmp.Or(bucketNames[content.BucketId], fmt.Sprintf("%016x", content.BucketId))
		owner := fmt.Sprintf("  bucket %s, key %q", bucketName, content.Key)
		if len(content.Versions) == 0 {
			lines = append(lines, fmt.Sprintf("%s, open upload %s", owner, gateway.AppendUploadID(nil, content.ContentId)))
		}
		for _, id := range content.Versions {
			lines = append(lines, fmt.Sprintf("%s, version %s", owner, object.FormatVersionID(id)))
		}
	}
	slices.Sort(lines)
	if unnamedCount := loss.ChunkCount - loss.NamedChunkCount; unnamedCount > 0 {
		lines = append(lines, fmt.Sprintf("  The owners of %d chunks are not shown. `rangestore verify BUCKET` lists all lost versions.",
			unnamedCount))
	}
	return fmt.Sprintf("Accepted the loss of %d chunks, which belong to:\n%s", loss.ChunkCount, strings.Join(lines, "\n"))
}
