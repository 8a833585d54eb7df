package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

type diskCommands struct {
	List     diskListCommand     `cmd:"" help:"List the disks of the storage nodes."`
	Drain    diskDrainCommand    `cmd:"" help:"Move all data away from a disk, so that it can be removed."`
	Activate diskActivateCommand `cmd:"" help:"Cancel a drain, or use a drained disk again."`
}

type diskListCommand struct {
	inspectFlags `embed:""`
}

func (c *diskListCommand) Run(ctx context.Context) error {
	return c.reportStatus(ctx, func(status *admin.Status) error {
		disks := status.ListDisks()
		return c.printResult(disks, func() {
			table := newTable("NODE\tDIRECTORY\tID\tSTATE\tSTORED\tAVAILABLE\tCAPACITY\tDAMAGED")
			defer table.Flush()
			for _, disk := range disks {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\n", disk.Node, disk.Directory, disk.ID, disk.State,
					humanize.IBytes(uint64(disk.StoredBytes)), humanize.IBytes(uint64(disk.AvailableBytes)),
					humanize.IBytes(uint64(disk.CapacityBytes)), disk.DamagedMemberCount)
			}
		})
	})
}

type diskArguments struct {
	Name       string `arg:"" help:"Name of the storage node."`
	Disk       string `arg:"" help:"Data directory or ID of the disk."`
	adminFlags `embed:""`
}

func describeDisk(disk admin.DiskStatus) string {
	text := fmt.Sprintf("%s on %s is %s", disk.Directory, disk.Node, disk.State)
	if disk.State != admin.DiskDraining {
		return text + "."
	}
	text += fmt.Sprintf(": %d volume members and %s remain", disk.RemainingMemberCount, humanize.IBytes(uint64(disk.StoredBytes)))
	if disk.BlockingCause != "" {
		text += "; blocked: " + disk.BlockingCause
	}
	return text
}

// changeState sets the disk's state. If shouldWait, it reports progress until the disk is no longer draining.
func (a *diskArguments) changeState(ctx context.Context, state pb.NodeState, shouldWait bool, loss lossFlags) error {
	client, err := a.connectCluster(ctx)
	if err != nil {
		return err
	}
	disk, err := client.GetDisk(ctx, a.Name, a.Disk)
	if err == nil {
		err = client.SetDiskState(ctx, disk, state)
	}
	if err != nil {
		return err
	}
	if loss.AcceptLoss {
		description, err := client.AcceptDiskLoss(ctx, disk)
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, description)
	}
	for previous := ""; ; time.Sleep(progressInterval) {
		if disk, err = client.GetDisk(ctx, a.Name, disk.ID); err != nil {
			fmt.Fprintln(os.Stderr, "The cluster continues. Repeat the command to see its progress, or cancel with `rangestore disk activate`.")
			return err
		}
		text := describeDisk(disk)
		if !shouldWait || disk.State == admin.DiskDrained {
			return a.printResult(disk, func() { fmt.Println(text) })
		}
		if disk.State != admin.DiskDraining {
			return fmt.Errorf("the drain was canceled: %s", text)
		}
		if text != previous {
			fmt.Fprintln(os.Stderr, text)
		}
		previous = text
	}
}

type diskDrainCommand struct {
	diskArguments `embed:""`
	lossFlags     `embed:""`
	NoWait        bool `help:"Return at once. The cluster continues, and repeating the command shows its progress."`
}

func (c *diskDrainCommand) Run(ctx context.Context) error {
	return c.changeState(ctx, pb.NodeState_NODE_STATE_DRAINING, !c.NoWait, c.lossFlags)
}

type diskActivateCommand struct {
	diskArguments `embed:""`
}

func (c *diskActivateCommand) Run(ctx context.Context) error {
	return c.changeState(ctx, pb.NodeState_NODE_STATE_ACTIVE, false, lossFlags{})
}
