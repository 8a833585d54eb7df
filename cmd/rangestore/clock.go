package main

import (
	"context"
	"fmt"
	"time"
)

type clockCommands struct {
	Confirm clockConfirmCommand `cmd:"" help:"State that the clocks of the metadata nodes are correct, and set the cluster time to them."`
}

type clockConfirmCommand struct {
	adminFlags            `embed:""`
	Time                  time.Time `env:"-" placeholder:"RFC3339" help:"The correct time, to within a minute (default: the clock of this host)."`
	ClearUnverifiedOffset bool      `env:"-" help:"Stop lengthening new locks by the time that no node has measured. If the clocks are ahead, those locks end early."`
}

func (c *clockConfirmCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	if c.Time.IsZero() {
		c.Time = time.Now()
	}
	confirmation, err := client.ConfirmClock(ctx, c.Time, c.ClearUnverifiedOffset)
	if err != nil {
		return err
	}
	clusterTime := time.UnixMicro(confirmation.WallUs).UTC().Format(time.RFC3339)
	step := (time.Duration(confirmation.StepUs) * time.Microsecond).Round(time.Millisecond)
	offset := (time.Duration(confirmation.UnverifiedOffsetUs) * time.Microsecond).Round(time.Second)
	result := map[string]any{"cluster_time": clusterTime, "step_seconds": step.Seconds(), "unverified_clock_offset_seconds": offset.Seconds()}
	return c.printResult(result, func() {
		fmt.Printf("Confirmed. The cluster time is %s, after a step of %v. No existing lock ends earlier.\n", clusterTime, step)
		if offset > 0 {
			fmt.Printf("New locks last %v longer, which no node has measured; see --clear-unverified-offset.\n", offset)
		}
	})
}
