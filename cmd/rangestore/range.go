package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/keys"
)

type rangeCommands struct {
	List  rangeListCommand  `cmd:"" help:"List ranges with their leaders and replicas."`
	Split rangeSplitCommand `cmd:"" help:"Split a range before an object key."`

	ResumeDeletions rangeResumeCommand        `cmd:"" help:"After a recovery, let the recovered ranges delete versions again."`
	EndQuarantine   rangeEndQuarantineCommand `cmd:"" help:"Delete the bytes of writes whose commits a power loss or a recovery may have lost."`
}

type rangeListCommand struct {
	Bucket       string `help:"List only the ranges of this bucket."`
	Key          string `type:"verbatim" help:"List only the range of this object key."`
	inspectFlags `embed:""`
}

func (c *rangeListCommand) Run(ctx context.Context) error {
	if c.Key != "" && c.Bucket == "" {
		return errors.New("--key requires --bucket")
	}
	client, err := c.connectInspector(ctx)
	if err != nil {
		return err
	}
	span := keys.GetFullSpan()
	if c.Bucket != "" {
		bucket, err := client.GetBucket(ctx, c.Bucket)
		if err != nil {
			return err
		}
		if span = keys.GetBucketSpan(bucket.Id); c.Key != "" {
			span = keys.Span{Start: keys.MakeObjectKey(bucket.Id, c.Key), End: keys.MakeObjectKey(bucket.Id, c.Key+"\x00")}
		}
	}
	ranges, err := admin.ListRanges(ctx, client, span)
	if err != nil {
		return err
	}
	return c.printResult(ranges, func() {
		table := newTable("RANGE\tCONTENT\tSIZE\tREQUESTS/S\tLEADER\tREPLICAS")
		defer table.Flush()
		for _, entry := range ranges {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", entry.RangeID, entry.Content, humanize.IBytes(uint64(entry.Size)),
				entry.RequestsPerSecond, entry.Leader, strings.Join(entry.Replicas, ","))
		}
	})
}

type rangeSplitCommand struct {
	Bucket     string `required:"" help:"Bucket of the key."`
	Key        string `required:"" type:"verbatim" help:"First object key of the new range."`
	adminFlags `embed:""`
}

func (c *rangeSplitCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	bucket, err := client.GetBucket(ctx, c.Bucket)
	if err != nil {
		return err
	}
	if err := client.SplitRange(ctx, keys.MakeObjectKey(bucket.Id, c.Key)); err != nil {
		return err
	}
	return c.printResult(map[string]string{"bucket": c.Bucket, "key": c.Key}, func() {
		fmt.Printf("A range starts at key %q of bucket %s.\n", c.Key, c.Bucket)
	})
}

type rangeResumeCommand struct {
	adminFlags `embed:""`
}

func (c *rangeResumeCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	rangeCount, err := client.ResumeDeletions(ctx)
	if err != nil {
		return err
	}
	return c.printResult(map[string]uint64{"range_count": rangeCount}, func() {
		fmt.Printf("Resumed deletions and lifecycle rules in %d ranges.\n", rangeCount)
	})
}

type rangeEndQuarantineCommand struct {
	AcceptLoss bool `required:"" env:"-" help:"Confirm that the quarantined bytes, which no version references, are deleted permanently."`
	adminFlags `embed:""`
}

func (c *rangeEndQuarantineCommand) Run(ctx context.Context) error {
	if !c.AcceptLoss {
		return errors.New("--accept-loss is false, so the quarantine stays")
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	rangeCount, err := client.EndQuarantine(ctx)
	if err != nil {
		return err
	}
	return c.printResult(map[string]uint64{"range_count": rangeCount}, func() {
		fmt.Printf("Ended the quarantine in %d ranges. Its chunks are deleted within about one commit-floor period.\n", rangeCount)
	})
}
