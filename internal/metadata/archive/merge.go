package archive

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// mergeCount consecutive logs of less than smallLogSize bytes become one.
	mergeCount   = 16
	smallLogSize = 128 << 10
)

// planMerges keeps the blob count of a large range with few commands low. Later passes delete the inputs.
// logs are those of one chain that nothing replaces.
func (c *collection) planMerges(logs catalog) {
	var run []Name
	var end Position
	for _, log := range logs.listLogs(isReadable) {
		if log.isEraStart() || log.EraID == end.EraID && log.Progress <= end.Progress {
			continue
		}
		if log.EraID != end.EraID || !log.CanAdvance(end) {
			run = nil
		}
		run, end = append(run, log), log.Position
		switch {
		case c.wasUnmergeable[log]:
			c.unmergeable[log], run = true, nil
		case logs[log][0].Size >= smallLogSize || log.RightRangeID != 0:
			run = nil
		case len(run) == mergeCount && len(c.merges)*mergeCount < c.maxCandidateCount:
			merge := &plannedMerge{first: run[0]}
			for _, name := range run {
				blob, _ := logs.findBlob(name, isReadable)
				merge.inputs = append(merge.inputs, blob)
			}
			c.merges, run = append(c.merges, merge), nil
		}
	}
}

type plannedMerge struct {
	first      Name
	inputs     []archivestore.Blob
	isTooLarge bool
}

func (c *collection) runMerges(ctx context.Context) error {
	var merges errgroup.Group
	merges.SetLimit(collectorConcurrency)
	for _, merge := range c.merges {
		merges.Go(func() error { return c.mergeLogs(ctx, merge) })
	}
	err := merges.Wait()
	for _, merge := range c.merges {
		if merge.isTooLarge {
			c.unmergeable[merge.first] = true
		}
	}
	return err
}

// mergeLogs writes nothing if the steps exceed a segment.
func (c *collector) mergeLogs(ctx context.Context, merge *plannedMerge) error {
	var merged *pb.ArchiveSegment
	var fields []byte
	progress := merge.first.StartProgress
	for _, blob := range merge.inputs {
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
			merge.isTooLarge = true
			return nil
		}
		merged = cmp.Or(merged, segment)
		merged.End, merged.Time, progress = segment.End, segment.Time, segment.End.Progress
	}
	merged.Steps = c.codec.CompressFields(fields)
	return c.writeMessage(ctx, MakeLogName(merged), merged)
}
