package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// mergeCount consecutive logs of less than smallLogSize bytes become one.
	mergeCount   = 16
	smallLogSize = 128 << 10
)

// mergeSmallLogs keeps the blob count of a large range with few commands low. Later passes delete the inputs.
func (c *collector) mergeSmallLogs(ctx context.Context, blobs catalog) error {
	var merges errgroup.Group
	merges.SetLimit(collectorConcurrency)
	for _, logs := range blobs.groupNames(KindLog, isReadable) {
		slices.SortFunc(logs, func(left, right Name) int {
			return cmp.Or(cmp.Compare(left.StartProgress, right.StartProgress), cmp.Compare(right.Progress, left.Progress))
		})
		var run []Name
		var end Position
		for _, log := range logs {
			if c.summaries[log].wasSuperseded || log.isEraStart() || log.EraID == end.EraID && log.Progress <= end.Progress {
				continue
			}
			if log.EraID != end.EraID || !log.CanAdvance(end) {
				run = nil
			}
			run, end = append(run, log), log.Position
			if blobs[log][0].Size >= smallLogSize || log.RightRangeID != 0 || c.summaries[log].isUnmergeable {
				run = nil
			} else if inputs := run; len(inputs) == mergeCount {
				run = nil
				merges.Go(func() error { return c.mergeLogs(ctx, blobs, inputs) })
			}
		}
	}
	return merges.Wait()
}

// mergeLogs writes nothing if the steps exceed a segment.
func (c *collector) mergeLogs(ctx context.Context, blobs catalog, inputs []Name) error {
	var merged *pb.ArchiveSegment
	var fields []byte
	progress := inputs[0].StartProgress
	for _, name := range inputs {
		blob, _ := blobs.findBlob(name, isReadable)
		segment := &pb.ArchiveSegment{}
		if err := readMessage(ctx, c.Blobs, blob, segment); err != nil {
			return err
		}
		steps, err := c.codec.DecodeSteps(segment)
		if err != nil {
			return err
		}
		for _, step := range steps[progress-segment.StartProgress:] {
			fields = packed.AppendField(fields, step)
		}
		if len(fields) > c.limits.segmentSize {
			c.summaries[inputs[0]].isUnmergeable = true
			return nil
		}
		merged = cmp.Or(merged, segment)
		merged.End, merged.Time, progress = segment.End, segment.Time, segment.End.Progress
	}
	merged.Steps = c.codec.CompressFields(fields)
	return c.writeMessage(ctx, MakeLogName(merged), merged)
}
