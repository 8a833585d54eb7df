package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

type siteCommands struct {
	Invite    siteInviteCommand    `cmd:"" help:"Issue a site key to another cluster, and write the file that it adds."`
	Add       siteAddCommand       `cmd:"" help:"Add the site that has written an invitation."`
	Set       siteSetCommand       `cmd:"" help:"Change how this site reaches a peer, and pulls from it."`
	Remove    siteRemoveCommand    `cmd:"" help:"Revoke the keys of a peer. Its buckets stay linked."`
	Replicate siteReplicateCommand `cmd:"" help:"Link a bucket to a new secondary at a peer."`
	Status    siteStatusCommand    `cmd:"" help:"Show the role, state and lag of linked buckets."`
	Wait      siteWaitCommand      `cmd:"" help:"Wait until the secondary has every earlier write."`
	Demote    siteDemoteCommand    `cmd:"" help:"Make a primary or fenced bucket a secondary."`
	Promote   sitePromoteCommand   `cmd:"" help:"Make a secondary the primary."`
	Diverged  siteDivergedCommand  `cmd:"" help:"List the versions that a secondary keeps although its source differs."`
	Prune     sitePruneCommand     `cmd:"" help:"Remove the versions that a scan has not found at the source, each once its lock and the delete delay have ended."`
	Skip      siteSkipCommand      `cmd:"" help:"Give up a version that blocks a link."`
	Unlink    siteUnlinkCommand    `cmd:"" help:"End a link at this site. It deletes nothing."`
}

type peerArgument struct {
	Peer string `arg:"" help:"Name of the other site."`
}

type siteInviteCommand struct {
	peerArgument `embed:""`
	adminFlags   `embed:""`
	Name         string   `required:"" env:"-" placeholder:"OWN" help:"Name of this site at the peer."`
	Endpoints    []string `required:"" placeholder:"URL" help:"S3 endpoints of this site, as the peer reaches them."`
	CAFile       string   `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates with which the peer verifies those endpoints."`
	Output       string   `required:"" type:"path" placeholder:"FILE" help:"File for the invitation, which holds a secret."`
}

func (c *siteInviteCommand) Run(ctx context.Context) (err error) {
	own := &pb.Invitation{Name: c.Name, Endpoints: c.Endpoints}
	if c.CAFile != "" {
		if own.CaCertificates, err = os.ReadFile(c.CAFile); err != nil {
			return fmt.Errorf("--ca-file: %w", err)
		}
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	invitation, err := client.InviteSite(ctx, c.Peer, own)
	if err != nil {
		return err
	}
	if err := writeSecretMessage(c.Output, invitation); err != nil {
		return err
	}
	return c.printResult(map[string]string{"peer": c.Peer, "file": c.Output}, func() {
		fmt.Printf("Run `rangestore site add %s` at site %s, and then delete the file.\n", c.Output, c.Peer)
	})
}

type siteAddCommand struct {
	File       string `arg:"" type:"path" help:"File that 'site invite' has written at the other site."`
	adminFlags `embed:""`
}

func (c *siteAddCommand) Run(ctx context.Context) error {
	invitation := &pb.Invitation{}
	if err := readMessage(c.File, "site invite", invitation); err != nil {
		return err
	}
	return c.changePeer(ctx, &pb.SiteRequest{Peer: invitation.Name, Operation: &pb.SiteRequest_AddPeer{AddPeer: invitation}}, "added")
}

func (f *adminFlags) changePeer(ctx context.Context, request *pb.SiteRequest, participle string) error {
	client, err := f.connectCluster(ctx)
	if err != nil {
		return err
	}
	if _, err := client.CallSites(ctx, request); err != nil {
		return err
	}
	return f.printResult(map[string]string{"peer": request.Peer}, func() { fmt.Printf("Site %s is %s.\n", request.Peer, participle) })
}

type siteSetCommand struct {
	peerArgument `embed:""`
	adminFlags   `embed:""`
	Endpoints    []string       `placeholder:"URL" help:"S3 endpoints of the peer."`
	Bandwidth    string         `placeholder:"SIZE" help:"Bytes per second that this site fetches from the peer: 500MiB or none."`
	Paused       *bool          `help:"Whether this site has stopped fetching and applying the peer's changes."`
	DeleteDelay  *time.Duration `placeholder:"0s" help:"Time for which this site keeps a version that the peer has removed."`
	MaxLag       *time.Duration `placeholder:"15m" help:"Lag from which the health check warns."`
}

func convertDuration(duration *time.Duration) *int64 {
	if duration == nil {
		return nil
	}
	return new(duration.Microseconds())
}

// parseBandwidth returns nil for an empty text, and 0 for no limit.
func parseBandwidth(text string) (*int64, error) {
	if text == "" {
		return nil, nil
	}
	var size byteSize
	if !strings.EqualFold(text, "none") && (size.UnmarshalText([]byte(strings.TrimSuffix(text, "/s"))) != nil || size <= 0) {
		return nil, fmt.Errorf("--bandwidth is %q, expected bytes per second such as 500MiB, or none", text)
	}
	return new(int64(size)), nil
}

func (c *siteSetCommand) Run(ctx context.Context) (err error) {
	settings := &pb.PeerSettings{
		Endpoints: c.Endpoints, IsPaused: c.Paused, DeleteDelayUs: convertDuration(c.DeleteDelay), MaxLagUs: convertDuration(c.MaxLag),
	}
	if settings.Bandwidth, err = parseBandwidth(c.Bandwidth); err != nil {
		return err
	}
	if settings.SizeVT() == 0 {
		return errors.New("expected --endpoints, --bandwidth, --paused, --delete-delay or --max-lag")
	}
	return c.changePeer(ctx, &pb.SiteRequest{Peer: c.Peer, Operation: &pb.SiteRequest_SetPeer{SetPeer: settings}}, "changed")
}

type siteRemoveCommand struct {
	peerArgument `embed:""`
	adminFlags   `embed:""`
}

func (c *siteRemoveCommand) Run(ctx context.Context) error {
	return c.changePeer(ctx, &pb.SiteRequest{Peer: c.Peer, Operation: &pb.SiteRequest_RemovePeer{RemovePeer: &pb.Empty{}}}, "removed")
}
