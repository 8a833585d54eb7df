package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/witness"
)

// Confirmation is the result of ConfirmDisks.
type Confirmation struct {
	// Nodes are the names of the confirmed nodes.
	Nodes []string `json:"nodes"`
	// RecoveringCount is the number of their replicas that were in restart recovery.
	RecoveringCount uint32 `json:"recovering_count"`
}

// ConfirmOptions are statements beyond a confirmation; see pb.StoreRequest.
type ConfirmOptions struct {
	SkipsAbsentWitnesses bool
	// DestroyedAddresses implies SkipsAbsentWitnesses.
	DestroyedAddresses []string
}

// ConfirmDisks tells a metadata node, given by name or address, that its disk was not restored from an image. If node is "",
// it tells every one that answers. It needs no controller, because the system range may be among the blocked ones.
//
// It fails if one of their ranges lacks a majority regardless, and then confirms only if that lets another range resume.
// The result lists the confirmed nodes also after an error.
func (c *Client) ConfirmDisks(ctx context.Context, node string, options ConfirmOptions) (result Confirmation, err error) {
	if err := c.waitForAnyNode(ctx); err != nil {
		return result, err
	}
	probes := c.probeCluster(ctx)
	targets := slices.DeleteFunc(slices.Clone(probes), probe.isUnresponsive)
	if node != "" {
		target, err := c.findMetadataNode(ctx, probes, node)
		if err != nil {
			return result, err
		}
		if targets = []probe{target}; !slices.Contains(probes, target) {
			probes = c.probeFrom(ctx, append(listAddresses(probes), target.address))
		}
	}
	if !hasResponsiveNode(probes) {
		return result, fmt.Errorf("no disk was confirmed, because %w", errNoResponsiveNode)
	}
	if !hasInitializedNode(probes) {
		return result, errors.New("no disk was confirmed, because the metadata nodes that answer are empty")
	}
	if err := c.refuseRestoredDisks(ctx, targets, node == ""); err != nil {
		return result, err
	}
	addresses := listAddresses(targets)
	ranges := selectRanges(assessRanges(probes), func(assessed *probedRange) bool {
		return slices.ContainsFunc(assessed.descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool {
			return slices.Contains(addresses, replica.Address)
		})
	})
	blocked := selectRanges(ranges, (*probedRange).lacksMajority)
	if len(blocked) > 0 && !slices.ContainsFunc(ranges, (*probedRange).canResumeByConfirmation) {
		return result, fmt.Errorf("no disk was confirmed, because that cannot help: %s\n%s", describeMissingMajority(blocked), remedyStartNodes)
	}
	request := c.MakeDestroyedStatement(ctx, options.DestroyedAddresses)
	request.ConfirmDisk, request.RecheckWitnesses = true, node == ""
	request.SkipAbsentWitnesses = options.SkipsAbsentWitnesses || len(options.DestroyedAddresses) > 0
	for _, target := range targets {
		err = errors.Join(err, c.confirmNode(ctx, target, request, &result))
	}
	if len(blocked) > 0 {
		err = errors.Join(err, fmt.Errorf("%s\n%s", describeMissingMajority(blocked), remedyStartNodes))
	}
	if request.SkipAbsentWitnesses {
		err = errors.Join(err, c.waitForBootRegistration(ctx, addresses))
	}
	return result, err
}

// MakeDestroyedStatement names the witnesses at addresses as destroyed, except those that answer there now. A metadata node may
// already know such a successor as the member, and be unable to reach it.
func (c *Client) MakeDestroyedStatement(ctx context.Context, addresses []string) *pb.StoreRequest {
	ids := CallConcurrently(ctx, addresses, func(ctx context.Context, address string) uint64 {
		response, _ := witness.RegisterBoot.Call(ctx, c.Transport, address, &pb.BootRequest{IsReadOnly: true})
		return response.GetStamp().GetWitnessId()
	})
	return &pb.StoreRequest{DestroyedWitnessAddresses: addresses, RunningWitnessIds: slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })}
}

// waitForBootRegistration fails if the metadata nodes at addresses still wait for storage nodes after ControllerTimeout.
func (c *Client) waitForBootRegistration(ctx context.Context, addresses []string) error {
	for deadline := time.Now().Add(ControllerTimeout); ; {
		var awaited []string
		for _, result := range c.probeNodes(ctx, addresses) {
			awaited = append(awaited, result.status.GetAwaitedWitnessAddresses()...)
		}
		if len(awaited) == 0 {
			return nil
		}
		if time.Now().After(deadline) || clock.WaitForDuration(ctx, ReconnectInterval) != nil {
			return fmt.Errorf("restarted metadata nodes do not vote, because the absent storage nodes could later confirm an older copy "+
				"of their disks: %s\nStart enough of them for half of the witnesses to run, or a majority if a metadata node has rebooted or "+
				"changed hosts. Name those that will never start with their witness state again "+
				"in `--destroyed-storage-nodes ADDRESS,...`", strings.Join(slices.Compact(slices.Sorted(slices.Values(awaited))), ", "))
		}
	}
}

// refuseRestoredDisks fails if targets are known to lack witnessed writes. With isAll, ranges that were found rolled
// back first get time to compare themselves again, since the witness that objected may have been erased.
func (c *Client) refuseRestoredDisks(ctx context.Context, targets []probe, isAll bool) error {
	errRolledBack := errors.New("no disk was confirmed, because the storage nodes show that some were restored; see `rangestore status`")
	if slices.ContainsFunc(targets, func(p probe) bool {
		return p.status.BootBlockReason == pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK
	}) {
		return errRolledBack
	}
	if !isAll || !slices.ContainsFunc(targets, probe.leadsRolledBackRange) {
		return nil
	}
	for _, target := range targets {
		if err := c.confirmNode(ctx, target, &pb.StoreRequest{RecheckWitnesses: true}, &Confirmation{}); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(ControllerTimeout); time.Now().Before(deadline) && clock.WaitForDuration(ctx, ReconnectInterval) == nil; {
		probes := c.probeNodes(ctx, listAddresses(targets))
		if !slices.ContainsFunc(probes, probe.isUnresponsive) && !slices.ContainsFunc(probes, probe.leadsRolledBackRange) {
			return nil
		}
	}
	return errRolledBack
}

func (p probe) leadsRolledBackRange() bool {
	return p.status.GetSuspendedCounts()[int32(pb.Suspension_SUSPENSION_ROLLED_BACK)] > 0
}

func (c *Client) confirmNode(ctx context.Context, target probe, request *pb.StoreRequest, result *Confirmation) error {
	if !target.status.IsInitialized {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ControllerTimeout)
	defer cancel()
	if _, err := rpc.ManageStore.Call(ctx, c.Transport, target.address, request); err != nil {
		return fmt.Errorf("confirm the disk of %s: %w", target.status.Name, err)
	}
	result.Nodes, result.RecoveringCount = append(result.Nodes, target.status.Name), result.RecoveringCount+target.status.RecoveringCount
	return nil
}

// findMetadataNode asks the controller only about a node that is not among probes.
func (c *Client) findMetadataNode(ctx context.Context, probes []probe, node string) (probe, error) {
	for _, result := range probes {
		if result.address == node || result.err == nil && result.status.Name == node {
			return result, result.err
		}
	}
	statusContext, cancel := context.WithTimeout(ctx, ControllerTimeout)
	defer cancel()
	status, err := GetStatus(statusContext, c.Metadata)
	if err != nil {
		return probe{}, fmt.Errorf("neither the controller nor a metadata node named %q answers", node)
	}
	found, err := status.GetNode(node)
	if err != nil {
		return probe{}, err
	}
	if found.Role != FormatEnum(pb.NodeRole_NODE_ROLE_METADATA) {
		return probe{}, fmt.Errorf("node %q is a %s node, expected a metadata node", node, found.Role)
	}
	result := c.probeNodes(ctx, []string{found.Address})[0]
	return result, result.err
}
