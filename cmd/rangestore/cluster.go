package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	nodeStartTimeout = 15 * time.Second
	initTimeout      = 2 * time.Minute
)

type initCommand struct {
	adminFlags    `embed:""`
	settingsFlags `embed:""`
}

type credentialsOutput struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region,omitempty"`
}

func (o credentialsOutput) printText() {
	fmt.Printf("Access key: %s\nSecret key: %s\n", o.AccessKey, o.SecretKey)
}

func (c *initCommand) Run(ctx context.Context) error {
	settings, err := c.getSettings()
	if err != nil {
		return err
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	if err := client.WaitForNodes(ctx, max(1, len(c.Join)), nodeStartTimeout); err != nil {
		return err
	}
	if err := client.WaitForContacts(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	stored, rootKey, err := client.InitializeCluster(ctx, settings)
	if err != nil {
		return err
	}
	requested := stored.CloneVT()
	switch c.applyFlags(requested); {
	case !requested.EqualVT(stored):
		return errors.New("the cluster exists, with other settings than those given; change them with `rangestore settings`")
	case rootKey == nil:
		return errors.New("the cluster exists, and its root key has been deleted; create a key with `rangestore key create`")
	}
	fmt.Fprintf(os.Stderr, "Keep a copy of %s outside the cluster. Without it, no object can be read or recovered.\n", c.getSecretPath())
	output := credentialsOutput{rootKey.Id, rootKey.Secret, stored.Region}
	return c.printResult(output, output.printText)
}

type adminTokenCommand struct {
	adminFlags `embed:""`
}

func (c *adminTokenCommand) Run() error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	token := client.Credentials.GetAdminToken()
	return c.printResult(map[string]string{"admin_token": token}, func() { fmt.Println(token) })
}

type settingsCommand struct {
	inspectFlags  `embed:""`
	settingsFlags `embed:""`
}

func (c *settingsCommand) updateSettings(ctx context.Context) (*pb.Settings, error) {
	if c.settingsFlags == (settingsFlags{}) {
		inspector, err := c.connectInspector(ctx)
		if err != nil {
			return nil, err
		}
		return inspector.GetSettings(ctx)
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return nil, err
	}
	return client.UpdateSettings(ctx, c.applyFlags)
}

func (c *settingsCommand) Run(ctx context.Context) error {
	settings, err := c.updateSettings(ctx)
	if err != nil {
		return err
	}
	formatDuration := func(microseconds int64) string { return (time.Duration(microseconds) * time.Microsecond).String() }
	feedLimits := object.GetFeedLimits(settings)
	values := map[string]string{
		"feed-retention": formatDuration(feedLimits.RetentionUs), "feed-max-size": humanize.IBytes(uint64(feedLimits.MaxSize)),
		"region": settings.Region, "erasure-code": admin.FormatCode(settings.ErasureCode),
		"replica-count": fmt.Sprint(settings.ReplicaCount),
		"min-part-size": humanize.IBytes(uint64(settings.MinPartSize)), "range-max-size": humanize.IBytes(uint64(settings.RangeMaxSize)),
		"reclaim-delay": formatDuration(settings.ReclaimDelayUs), "commit-floor": formatDuration(settings.CommitFloorUs),
		"repair-delay": formatDuration(settings.RepairDelayUs), "scrub-interval": formatDuration(settings.ScrubIntervalUs),
		"usage-interval": systemstate.GetUsageInterval(settings).String(), "trusted-proxies": cmp.Or(strings.Join(settings.TrustedProxies, ","), "none"),
		"lifecycle-day": formatDuration(settings.LifecycleDayUs),
	}
	return c.printResult(values, func() {
		table := newTable("SETTING\tVALUE")
		defer table.Flush()
		for _, name := range slices.Sorted(maps.Keys(values)) {
			fmt.Fprintf(table, "%s\t%s\n", name, values[name])
		}
	})
}
