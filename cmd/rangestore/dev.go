package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/rangestore/rangestore/internal/devcluster"
)

type devCommand struct {
	Dir           string `type:"path" help:"Directory of the cluster, created or reopened. Optional with --demo."`
	MetadataNodes int    `default:"3" help:"Number of metadata nodes. A reopened cluster keeps the nodes that it has."`
	StorageNodes  int    `default:"4" help:"Number of storage nodes. A reopened cluster keeps the nodes that it has."`
	BasePort      int    `default:"9000" help:"First port; each node uses 4."`
	TLS           bool   `name:"tls" help:"Serve S3 over HTTPS, with the CA in DIR/ca.pem."`
	Demo          bool   `help:"Run a short verified nightly backup, print the result and exit."`
	settingsFlags `embed:""`
}

func (c *devCommand) Validate() error {
	if c.Dir == "" && !c.Demo {
		return errors.New("--dir is required without --demo")
	}
	if c.MetadataNodes < 1 || c.StorageNodes < 2 {
		return fmt.Errorf("--metadata-nodes %d and --storage-nodes %d: a cluster needs at least 1 and 2", c.MetadataNodes, c.StorageNodes)
	}
	_, err := c.getSettings()
	return err
}

func (c *devCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "rangestore-demo-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Dir)
		c.MinPartSize = cmp.Or(c.MinPartSize, new(byteSize(demoPartSize)))
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Executable: executable, Directory: c.Dir, MetadataNodeCount: c.MetadataNodes,
		StorageNodeCount: c.StorageNodes, BasePort: c.BasePort, UsesTLS: c.TLS, ChangeSettings: c.applyFlags, IsTemporary: c.Demo})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if cluster.AwaitsMigration {
		fmt.Printf("The data is from an older release. S3 answers 503 until you run `rangestore upgrade finalize --dir %s`.\n", c.Dir)
	}
	fmt.Printf("Rangestore is serving with %d nodes.\n  S3 endpoints: %s\n", len(cluster.Nodes), strings.Join(cluster.Endpoints, " "))
	if c.Demo {
		return runDemo(ctx, cluster)
	}
	fmt.Printf("  Credentials:  %s\n", filepath.Join(c.Dir, devcluster.DescriptionFileName))
	fmt.Printf("  Console:      %s (password: `rangestore admin-token --dir %s`)\n", cluster.Nodes[0].AdminURL, c.Dir)
	fmt.Printf("  Logs:         %s\nPress Ctrl-C to stop.\n", filepath.Join(c.Dir, "logs"))
	<-ctx.Done()
	return nil
}
