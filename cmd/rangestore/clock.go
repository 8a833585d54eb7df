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
	adminFlags `embed:""`
	Time       time.Time `env:"-" placeholder:"RFC3339" help:"The correct time, to within a minute (default: the clock of this host)."`
}

func (c *clockConfirmCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	if c.Time.IsZero() {
		c.Time = time.Now()
	}
	confirmation, err := client.ConfirmClock(ctx, c.Time)
	if err != nil {
		return err
	}
	clusterTime := time.UnixMicro(confirmation.WallUs).UTC().Format(time.RFC3339)
	step := (time.Duration(confirmation.StepUs) * time.Microsecond).Round(time.Millisecond)
	return c.printResult(map[string]any{"cluster_time": clusterTime, "step_seconds": step.Seconds()}, func() {
		fmt.Printf("Confirmed. The cluster time is %s, after a step of %v. No existing lock ends earlier.\n", clusterTime, step)
	})
}
