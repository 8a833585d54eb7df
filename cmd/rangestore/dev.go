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
	Sites         int    `default:"1" help:"With 2, run the paired clusters a and b in DIR/a and DIR/b."`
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
	switch {
	case c.Sites != 1 && c.Sites != len(devcluster.SiteNames):
		return fmt.Errorf("--sites is %d, expected 1 or 2", c.Sites)
	case c.Sites > 1 && c.Demo:
		return errors.New("--demo runs on one site")
	case c.Sites > 1 && devcluster.HoldsCluster(c.Dir):
		return fmt.Errorf("--dir %s holds one cluster; omit --sites, or choose another directory", c.Dir)
	case c.Sites == 1 && c.Dir != "" && !devcluster.HoldsCluster(c.Dir) && holdsSites(c.Dir):
		return fmt.Errorf("--dir %s holds two sites; add --sites 2", c.Dir)
	}
	_, err := c.getSettings()
	return err
}

func holdsSites(directory string) bool {
	return devcluster.HoldsCluster(filepath.Join(directory, devcluster.SiteNames[0])) &&
		devcluster.HoldsCluster(filepath.Join(directory, devcluster.SiteNames[1]))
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
	options := devcluster.Options{Executable: executable, Directory: c.Dir, MetadataNodeCount: c.MetadataNodes,
		StorageNodeCount: c.StorageNodes, BasePort: c.BasePort, UsesTLS: c.TLS, ChangeSettings: c.applyFlags, IsTemporary: c.Demo}
	if c.Sites > 1 {
		return runSites(ctx, options)
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if printEndpoints("Rangestore", cluster); c.Demo {
		return runDemo(ctx, cluster)
	}
	printFiles(cluster)
	waitForInterrupt(ctx)
	return nil
}

func runSites(ctx context.Context, options devcluster.Options) error {
	sites, err := devcluster.StartSites(ctx, options)
	if err != nil {
		return err
	}
	for index, site := range sites {
		defer site.Stop()
		printEndpoints("Site "+devcluster.SiteNames[index], site)
		printFiles(site)
	}
	waitForInterrupt(ctx)
	return nil
}

func printEndpoints(name string, cluster *devcluster.Cluster) {
	if cluster.AwaitsMigration {
		fmt.Printf("The data is from an older release. S3 answers 503 until you run `rangestore upgrade finalize --dir %s`.\n", cluster.Directory)
	}
	fmt.Printf("%s is serving with %d nodes.\n  S3 endpoints: %s\n", name, len(cluster.Nodes), strings.Join(cluster.Endpoints, " "))
}

func printFiles(cluster *devcluster.Cluster) {
	fmt.Printf("  Credentials:  %s\n", filepath.Join(cluster.Directory, devcluster.DescriptionFileName))
	fmt.Printf("  Console:      %s (password: `rangestore admin-token --dir %s`)\n", cluster.Nodes[0].AdminURL, cluster.Directory)
	fmt.Printf("  Logs:         %s\n", filepath.Join(cluster.Directory, "logs"))
}

func waitForInterrupt(ctx context.Context) {
	fmt.Println("Press Ctrl-C to stop.")
	<-ctx.Done()
}
