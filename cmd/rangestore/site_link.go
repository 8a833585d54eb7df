package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxParallelLinkCount bounds the buckets that a command with --all changes at once.
const maxParallelLinkCount = 64

// linkFlags select the buckets of a command.
type linkFlags struct {
	Bucket     string `arg:"" optional:"" help:"Bucket name."`
	All        bool   `env:"-" help:"Select the existing buckets that qualify."`
	adminFlags `embed:""`
	// changesRoles makes --all wait for the archive also for the buckets that an earlier attempt has changed.
	changesRoles bool
}

// hasRole returns a function that selects the buckets with one of roles.
func hasRole(roles ...pb.LinkRole) func(*pb.BucketConfig) bool {
	return func(config *pb.BucketConfig) bool { return slices.Contains(roles, config.Link.GetRole()) }
}

func (f *linkFlags) selectBuckets(ctx context.Context, isQualified func(*pb.BucketConfig) bool) (*admin.Client, []string, error) {
	if f.All == (f.Bucket != "") {
		return nil, nil, errors.New("expected either a bucket or --all")
	}
	client, err := f.connectCluster(ctx)
	if err != nil || !f.All {
		return client, []string{f.Bucket}, err
	}
	buckets, err := admin.ListBuckets(ctx, client.Metadata)
	var links []*pb.LinkStatus
	if err == nil && f.changesRoles && slices.ContainsFunc(buckets, func(bucket *pb.Bucket) bool { return object.HasPeer(bucket.Config.Link) }) {
		links, err = client.ListLinks(ctx, "")
	}
	// Only the status shows a fence that waits for an unavailable range.
	fencedLinks := map[uint64]*pb.Link{}
	for _, status := range links {
		if object.IsFenced(status.Link) {
			fencedLinks[status.BucketId] = status.Link
		}
	}
	var names []string
	for _, bucket := range buckets {
		bucket.Config.Link = cmp.Or(fencedLinks[bucket.Id], bucket.Config.Link)
		if isQualified(bucket.Config) && !object.HasActiveImport(bucket.Config.Link) {
			names = append(names, bucket.Name)
		}
	}
	return client, names, err
}

// runForBuckets calls run for each selected bucket, whether or not it fails for others, and returns the results of the successes.
func runForBuckets[Result any](ctx context.Context, f *linkFlags, isQualified func(*pb.BucketConfig) bool,
	run func(client *admin.Client, bucket string) (Result, error),
) ([]Result, error) {
	client, names, err := f.selectBuckets(ctx, isQualified)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelLinkCount)
	results, failures := make([]Result, len(names)), make([]error, len(names))
	for index, name := range names {
		group.Go(func() error {
			if results[index], failures[index] = run(client, name); failures[index] != nil && f.All {
				failures[index] = fmt.Errorf("bucket %q: %w", name, failures[index])
			}
			return nil
		})
	}
	if _ = group.Wait(); f.All && f.changesRoles && len(names) == 0 {
		return []Result{}, client.WaitUntilRolesArchived(ctx)
	}
	succeeded := []Result{}
	for index, result := range results {
		if failures[index] == nil {
			succeeded = append(succeeded, result)
		}
	}
	return succeeded, errors.Join(failures...)
}

// printBuckets prints the results of the successes, unless there are only failures, and returns failure.
func printBuckets[Result any](f *linkFlags, results []Result, failure error, printText func(Result)) error {
	if failure != nil && len(results) == 0 {
		return failure
	}
	return cmp.Or(f.printResult(map[string]any{"buckets": results}, func() {
		for _, result := range results {
			printText(result)
		}
	}), failure)
}

type bucketName struct {
	Name string `json:"name"`
}

// runCommand calls run for each selected bucket, and prints format with the name of each success.
func (f *linkFlags) runCommand(ctx context.Context, isQualified func(*pb.BucketConfig) bool, format string,
	run func(client *admin.Client, bucket string) error,
) error {
	results, err := runForBuckets(ctx, f, isQualified, func(client *admin.Client, bucket string) (bucketName, error) {
		return bucketName{bucket}, run(client, bucket)
	})
	return printBuckets(f, results, err, func(result bucketName) { fmt.Printf(format+"\n", result.Name) })
}

// sendRequests is runCommand for one request to the controller.
func (f *linkFlags) sendRequests(ctx context.Context, isQualified func(*pb.BucketConfig) bool, format string, request *pb.SiteRequest) error {
	return f.runCommand(ctx, isQualified, format, func(client *admin.Client, bucket string) error {
		_, err := client.CallSites(ctx, &pb.SiteRequest{Bucket: bucket, Peer: request.Peer, Operation: request.Operation})
		return err
	})
}

type siteReplicateCommand struct {
	linkFlags `embed:""`
	To        string `required:"" env:"-" placeholder:"PEER" help:"Site of the secondary."`
}

func (c *siteReplicateCommand) Run(ctx context.Context) error {
	isQualified := func(config *pb.BucketConfig) bool {
		link := config.Link
		return config.Versioning == pb.Versioning_VERSIONING_ENABLED && object.CheckPrimary(link) == nil && (!object.IsLinked(link) || link.Peer == c.To)
	}
	return c.sendRequests(ctx, isQualified, "Bucket %s has a secondary.", &pb.SiteRequest{Peer: c.To, Operation: &pb.SiteRequest_Replicate{Replicate: &pb.Empty{}}})
}

type siteWaitCommand struct {
	linkFlags `embed:""`
	Timeout   time.Duration `default:"10m" help:"Longest wait."`
}

func (c *siteWaitCommand) Run(ctx context.Context) error {
	deadline := time.Now().Add(c.Timeout)
	// A fenced bucket is selected in order to fail.
	isQualified := hasRole(pb.LinkRole_LINK_ROLE_PRIMARY, pb.LinkRole_LINK_ROLE_FENCED)
	results, err := runForBuckets(ctx, &c.linkFlags, isQualified, func(client *admin.Client, bucket string) (waitOutput, error) {
		if err := client.WaitForSecondary(ctx, bucket, time.Until(deadline).Round(100*time.Millisecond)); err != nil {
			return waitOutput{}, err
		}
		links, err := client.ListLinks(ctx, bucket)
		return waitOutput{bucket, err == nil && len(links[0].Pull.SkippedDigests) > 0}, err
	})
	return printBuckets(&c.linkFlags, results, err, func(output waitOutput) {
		exception := ""
		if output.HasSkippedVersions {
			exception = ", except the versions that `rangestore site skip` has given up"
		}
		fmt.Printf("The secondary of bucket %s has every earlier write%s.\n", output.Name, exception)
	})
}

type waitOutput struct {
	Name               string `json:"name"`
	HasSkippedVersions bool   `json:"has_skipped_versions,omitempty"`
}

type siteDemoteCommand struct {
	linkFlags `embed:""`
}

func (c *siteDemoteCommand) Run(ctx context.Context) error {
	c.changesRoles = true
	return c.sendRequests(ctx, hasRole(pb.LinkRole_LINK_ROLE_PRIMARY, pb.LinkRole_LINK_ROLE_FENCED), "Bucket %s is a secondary.",
		&pb.SiteRequest{Operation: &pb.SiteRequest_Demote{Demote: &pb.Empty{}}})
}

type siteUnlinkCommand struct {
	linkFlags `embed:""`
}

func (c *siteUnlinkCommand) Run(ctx context.Context) error {
	c.changesRoles = true
	return c.sendRequests(ctx, hasRole(pb.LinkRole_LINK_ROLE_PRIMARY, pb.LinkRole_LINK_ROLE_FENCED), "Bucket %s is not linked.",
		&pb.SiteRequest{Operation: &pb.SiteRequest_Unlink{Unlink: &pb.Empty{}}})
}

type sitePruneCommand struct {
	linkFlags `embed:""`
}

func (c *sitePruneCommand) Run(ctx context.Context) error {
	return c.sendRequests(ctx, hasRole(pb.LinkRole_LINK_ROLE_SECONDARY), "The absent versions of bucket %s are removed once their locks and the delete delay have ended.",
		&pb.SiteRequest{Operation: &pb.SiteRequest_Prune{Prune: &pb.Empty{}}})
}

type siteSkipCommand struct {
	bucketArgument `embed:""`
	adminFlags     `embed:""`
	Key            string `required:"" env:"-" type:"verbatim" help:"Object key."`
	VersionID      string `required:"" env:"-" name:"version-id" placeholder:"ID" help:"Version ID, as the status names it."`
}

func (c *siteSkipCommand) Run(ctx context.Context) error {
	id, err := gateway.ParseVersionID(c.VersionID)
	if err != nil {
		return err
	}
	skipped := &pb.VersionKey{ObjectKey: []byte(c.Key), Sequence: id.Sequence, Tag: id.Tag}
	flags := &linkFlags{Bucket: c.Bucket, adminFlags: c.adminFlags}
	return flags.runCommand(ctx, nil, "The link of bucket %s omits that version.", func(client *admin.Client, name string) error {
		bucket, err := client.GetBucket(ctx, name)
		switch {
		case err != nil:
			return err
		case bucket.Config.HasForeignIds: // Like the field, that needs cluster version 6.
			skipped.ForeignId = []byte(c.VersionID)
		case id.Sequence == 0 && !id.IsNull:
			return object.NewMalformedIDError(c.VersionID)
		}
		_, err = client.CallSites(ctx, &pb.SiteRequest{Bucket: name, Operation: &pb.SiteRequest_Skip{Skip: skipped}})
		return err
	})
}

type sitePromoteCommand struct {
	linkFlags        `embed:""`
	Timeout          time.Duration `default:"10m" help:"Longest wait for the last writes of the demoted primary."`
	AcceptDiverged   bool          `env:"-" help:"Promote although a diverged version is absent at the source, or is the current one of its key."`
	Force            bool          `env:"-" help:"Promote without the primary, and give up the writes that have not arrived."`
	AcceptIncomplete bool          `env:"-" help:"With --force: promote although the first copy has not ended."`
}

type promotionOutput struct {
	Name          string `json:"name"`
	Epoch         uint32 `json:"epoch"`
	DivergedCount uint64 `json:"diverged_count"`
	// LostSince is present after a forced promotion.
	LostSince *time.Time `json:"lost_since,omitempty"`
}

func (c *sitePromoteCommand) Run(ctx context.Context) error {
	if c.AcceptIncomplete && !c.Force {
		return errors.New("--accept-incomplete needs --force")
	}
	c.changesRoles = true
	isQualified, deadline := hasRole(pb.LinkRole_LINK_ROLE_SECONDARY, pb.LinkRole_LINK_ROLE_PROMOTING), time.Now().Add(c.Timeout)
	if c.Force {
		isQualified = func(config *pb.BucketConfig) bool { return object.CheckPrimary(config.Link) != nil }
	}
	results, err := runForBuckets(ctx, &c.linkFlags, isQualified, func(client *admin.Client, bucket string) (promotionOutput, error) {
		status, err := client.PromoteBucket(ctx, bucket, &pb.Promote{
			IsForced: c.Force, AcceptsDiverged: c.AcceptDiverged, AcceptsIncomplete: c.AcceptIncomplete,
			TimeoutUs: time.Until(deadline).Round(100 * time.Millisecond).Microseconds(),
		})
		promotion := status.GetLink().GetPromotion()
		output := promotionOutput{Name: bucket, Epoch: status.GetLink().GetEpoch(), DivergedCount: promotion.GetDivergedCount()}
		if promotion.GetIsForced() {
			output.LostSince = new(time.UnixMicro(promotion.ResolvedTimeUs).UTC())
		}
		return output, err
	})
	return printBuckets(&c.linkFlags, results, err, func(output promotionOutput) {
		fmt.Printf("Bucket %s is the primary, in epoch %d. It has kept %d diverged versions.\n", output.Name, output.Epoch, output.DivergedCount)
		if output.LostSince != nil {
			fmt.Println("  " + formatLostWrites(*output.LostSince))
		}
	})
}

// formatLostWrites describes the writes that a forced promotion gives up. lostSince is the Unix epoch if the secondary has applied no cut.
func formatLostWrites(lostSince time.Time) string {
	if lostSince.UnixMicro() == 0 {
		return "The other site has not yet confirmed a time up to which all writes have arrived, so any write that it accepted may be missing."
	}
	return fmt.Sprintf("It may lack the writes since %s.", lostSince.Format(time.RFC3339Nano))
}

type siteDivergedCommand struct {
	linkFlags `embed:""`
}

type divergedOutput struct {
	// Bucket is present with --all.
	Bucket    string `json:"bucket,omitempty"`
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	Reason    string `json:"reason"`
	IsLatest  bool   `json:"is_latest"`
}

func (c *siteDivergedCommand) Run(ctx context.Context) error {
	results, err := runForBuckets(ctx, &c.linkFlags, hasRole(pb.LinkRole_LINK_ROLE_SECONDARY), func(client *admin.Client, bucket string) (outputs []divergedOutput, _ error) {
		err := client.VisitDiverged(ctx, bucket, func(diverged *pb.DivergedVersion) {
			id := &pb.VersionID{Sequence: diverged.Version.Sequence, Tag: diverged.Version.Tag, IsNull: diverged.IsNull, ForeignId: diverged.Version.ForeignId}
			output := divergedOutput{
				Key: string(diverged.Version.ObjectKey), VersionID: object.FormatVersionID(id), IsLatest: diverged.IsLatest,
				Reason: admin.FormatEnum(diverged.Record.Reason),
			}
			if c.All {
				output.Bucket = bucket
			}
			outputs = append(outputs, output)
		})
		return outputs, err
	})
	if err != nil {
		return err
	}
	outputs := append([]divergedOutput{}, slices.Concat(results...)...)
	return c.printResult(map[string]any{"versions": outputs}, func() {
		table := newTable("BUCKET\tKEY\tVERSION ID\tREASON\tCURRENT")
		defer table.Flush()
		for _, output := range outputs {
			fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%t\n", cmp.Or(output.Bucket, c.Bucket), output.Key, output.VersionID, output.Reason, output.IsLatest)
		}
	})
}

type siteStatusCommand struct {
	linkFlags `embed:""`
}

func (c *siteStatusCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	links, err := client.ListLinks(ctx, c.Bucket)
	if err != nil {
		return err
	}
	outputs := admin.DescribeLinks(links)
	return c.printResult(map[string]any{"buckets": outputs}, func() {
		table := newTable("BUCKET\tPEER\tROLE\tEPOCH\tSTATE\tCOMPLETE\tLAG\tPENDING\tDIVERGED\tREASON")
		defer table.Flush()
		for _, output := range outputs {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%t\t%.1fs\t%s\t%d\t%s\n", output.Name, output.Peer, output.Role, output.Epoch, output.State,
				output.IsComplete, output.LagSeconds, humanize.IBytes(uint64(output.PendingBytes)), output.DivergedCount, cmp.Or(output.Reason, "-"))
		}
	})
}
