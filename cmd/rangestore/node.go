package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

const progressInterval = 500 * time.Millisecond

type nodeCommands struct {
	List         nodeListCommand         `cmd:"" help:"List the nodes."`
	Drain        nodeDrainCommand        `cmd:"" help:"Move leadership and new writes away from a node."`
	Decommission nodeDecommissionCommand `cmd:"" help:"Move all data away from a node."`
	Activate     nodeActivateCommand     `cmd:"" help:"Cancel a drain or a decommission."`
	ConfirmDisk  nodeConfirmDiskCommand  `cmd:"" help:"State that the disk of one or all metadata nodes was not restored from an image."`

	AcceptReplicas nodeAcceptReplicasCommand `cmd:"" help:"State that a node's replicas of unconfirmed ranges are intact. Replicas that differ are replaced."`
}

type nodeListCommand struct {
	inspectFlags `embed:""`
}

func (c *nodeListCommand) Run(ctx context.Context) error {
	return c.reportStatus(ctx, func(status *admin.Status) error {
		return c.printResult(status.Nodes, func() { printNodes(status.Nodes) })
	})
}

type nodeArgument struct {
	Name       string `arg:"" help:"Name of the node."`
	adminFlags `embed:""`
}

type nodeStateFlags struct {
	nodeArgument `embed:""`
	NoWait       bool `help:"Return at once. The cluster continues, and repeating the command shows its progress."`
}

func describeProgress(progress admin.NodeProgress) string {
	text := fmt.Sprintf("%s is %s: %d leaders, %d replicas and %d volume members remain (%.0f moves per minute)", progress.Name, progress.State,
		progress.RemainingLeaderCount, progress.RemainingReplicaCount, progress.RemainingMemberCount, progress.MovesPerMinute)
	if progress.BlockingCause != "" {
		text += "; blocked: " + progress.BlockingCause
	}
	return text
}

// lossFlags are for the commands that give up disks.
type lossFlags struct {
	AcceptLoss bool `help:"Finish although the chunks that the command has reported as lost are missing, and print their versions."`
}

// changeState sets the node's state, and reports progress until the cluster has acted on it.
func (f *nodeStateFlags) changeState(ctx context.Context, state pb.NodeState, loss lossFlags) error {
	client, err := f.connectCluster(ctx)
	if err != nil {
		return err
	}
	target, err := client.FindNode(ctx, f.Name)
	if err != nil {
		return err
	}
	if err := client.SetNodeState(ctx, f.Name, state); err != nil {
		return err
	}
	if loss.AcceptLoss {
		description, err := client.AcceptNodeLoss(ctx, f.Name)
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, description)
	}
	for previous := ""; ; {
		progress, isFinished, err := client.GetNodeProgress(ctx, target)
		if _, isReplaced := errors.AsType[*admin.NodeReplacedError](err); isReplaced {
			return err
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "The cluster continues. Repeat the command to see its progress, or cancel with `rangestore node activate`.")
			return err
		}
		if err := progress.CheckState(state); err != nil {
			return err
		}
		text := describeProgress(progress)
		if isFinished {
			text = fmt.Sprintf("%s is %s.", progress.Name, progress.State)
			if progress.State == "draining" {
				text = progress.Name + " is drained."
			}
		}
		if isFinished || f.NoWait {
			return f.printResult(progress, func() { fmt.Println(text) })
		}
		if text != previous {
			fmt.Fprintln(os.Stderr, text)
		}
		previous = text
		time.Sleep(progressInterval)
	}
}

type nodeDrainCommand struct {
	nodeStateFlags `embed:""`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	return c.changeState(ctx, pb.NodeState_NODE_STATE_DRAINING, lossFlags{})
}

type nodeDecommissionCommand struct {
	nodeStateFlags `embed:""`
	lossFlags      `embed:""`
}

func (c *nodeDecommissionCommand) Run(ctx context.Context) error {
	return c.changeState(ctx, pb.NodeState_NODE_STATE_DECOMMISSIONING, c.lossFlags)
}

type nodeActivateCommand struct {
	nodeStateFlags `embed:""`
}

func (c *nodeActivateCommand) Run(ctx context.Context) error {
	return c.changeState(ctx, pb.NodeState_NODE_STATE_ACTIVE, lossFlags{})
}

type nodeConfirmDiskCommand struct {
	Name                  string   `arg:"" optional:"" help:"Name of the node."`
	All                   bool     `help:"Confirm every metadata node that answers."`
	SkipAbsentWitnesses   bool     `help:"Wait for half of the witnesses instead of a majority. After a reboot or on another host, a majority must run or be destroyed."`
	DestroyedStorageNodes []string `placeholder:"ADDRESS" help:"Count these storage nodes as present. They must never start with their witness state again."`
	adminFlags            `embed:""`
}

func (c *nodeConfirmDiskCommand) Validate() error {
	if c.All == (c.Name != "") {
		return errors.New("expected either the name of a node or --all")
	}
	return nil
}

func (c *nodeConfirmDiskCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	confirmation, err := client.ConfirmDisks(ctx, c.Name, admin.ConfirmOptions{SkipsAbsentWitnesses: c.SkipAbsentWitnesses,
		DestroyedAddresses: c.DestroyedStorageNodes})
	if err != nil && len(confirmation.Nodes) == 0 {
		return err
	}
	output := struct {
		Confirmed string `json:"confirmed"`
		admin.Confirmation
	}{strings.Join(confirmation.Nodes, ", "), confirmation}
	return errors.Join(err, c.printResult(output, func() {
		if output.Confirmed == "" {
			fmt.Printf("%s is empty, so it has no disk to confirm.\n", c.Name)
		} else {
			fmt.Printf("Confirmed the disk of %s. %d replicas were in restart recovery.\n", output.Confirmed, output.RecoveringCount)
		}
	}))
}

type nodeAcceptReplicasCommand struct {
	nodeArgument `embed:""`
	Range        string `placeholder:"ID" help:"Accept only the replica of this range."`
}

func (c *nodeAcceptReplicasCommand) Run(ctx context.Context) error {
	rangeID, err := strconv.ParseUint(cmp.Or(c.Range, "0"), 16, 64)
	if err != nil || rangeID == 0 && c.Range != "" {
		return fmt.Errorf("--range is %q, expected a hexadecimal range ID from `rangestore status`", c.Range)
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	rangeIDs, err := client.AcceptReplicas(ctx, c.Name, rangeID)
	if err != nil {
		return err
	}
	return c.printResult(map[string][]string{"range_ids": rangeIDs}, func() {
		fmt.Printf("Accepted %d replicas of %s.\n", len(rangeIDs), c.Name)
	})
}
