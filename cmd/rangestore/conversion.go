package main

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

type conversionCommands struct {
	Start conversionStartCommand `cmd:"" help:"Move the stored large chunks to the current erasure code, in the background."`
	Stop  conversionStopCommand  `cmd:"" help:"Convert no further volumes."`
}

type conversionStartCommand struct {
	AcceptLessParity bool `env:"-" help:"Also convert volumes that survive more lost nodes than the current code does."`
	adminFlags       `embed:""`
}

func (c *conversionStartCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	settings, err := client.UpdateSettings(ctx, func(settings *pb.Settings) {
		settings.Conversion = &pb.Conversion{Code: settings.ErasureCode, AllowsLessParity: c.AcceptLessParity}
	})
	if err != nil {
		return err
	}
	code := admin.FormatCode(settings.ErasureCode)
	return c.printResult(map[string]string{"code": code}, func() {
		fmt.Printf("Volumes are being converted to %s. `rangestore status` shows the progress.\n", code)
	})
}

type conversionStopCommand struct {
	adminFlags `embed:""`
}

func (c *conversionStopCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	if _, err := client.UpdateSettings(ctx, func(settings *pb.Settings) { settings.Conversion = nil }); err != nil {
		return err
	}
	return c.printResult(struct{}{}, func() { fmt.Println("No further volume is converted. The running ones finish.") })
}

func describeConversion(conversion *admin.ConversionStatus) string {
	if conversion.RemainingVolumeCount == 0 {
		return fmt.Sprintf("All coded volumes are converted to %s", conversion.Code)
	}
	description := fmt.Sprintf("%d volumes await their conversion to %s; %s are converted",
		conversion.RemainingVolumeCount, conversion.Code, formatSize(conversion.ConvertedBytes))
	if conversion.PauseCause != "" {
		description += "; it pauses because " + conversion.PauseCause
	}
	return description
}
