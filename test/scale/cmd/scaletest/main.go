package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/test/scale"
)

type commandLine struct {
	Cluster clusterFlags  `embed:""`
	Dataset scale.Dataset `embed:""`

	Prepare prepareCommand `cmd:"" help:"Create the bucket, and split it into even ranges."`
	Load    loadCommand    `cmd:"" help:"Write the missing versions of one shard."`
	Check   checkCommand   `cmd:"" help:"Check and time listings and GETs by version ID in the loaded bucket."`
	Nightly nightlyCommand `cmd:"" help:"Run the nightly backup between the keys of the bucket."`
	Usage   usageCommand   `cmd:"" help:"Report the bucket's ranges, and the metadata bytes per version or part."`

	Rollback      rollbackCommand      `cmd:"" help:"Overwrite or delete every key of the loaded bucket, time its rollback, and compare every key."`
	Delete        deleteCommand        `cmd:"" help:"Delete nearly all keys of the loaded bucket, and check and time listings during and after that."`
	ListSurvivors listSurvivorsCommand `cmd:"" help:"Check and time listings after 'delete', for example after a restart."`
	LoadHistory   loadHistoryCommand   `cmd:"" help:"Write --versions-per-key versions of one key into an empty bucket."`
	CheckHistory  checkHistoryCommand  `cmd:"" help:"List and check every version that 'load-history' wrote."`
	Features      featuresCommand      `cmd:"" help:"Time bursts of S3 operations and a large multipart image in a new bucket."`
	AddVolumes    addVolumesCommand    `cmd:"" help:"Add sealed volumes with small objects of the bucket, as many as an old cluster has. The next controller loads them."`
	AddAccounts   addAccountsCommand   `cmd:"" help:"Add accounts with users, policies and keys, and print one of those keys."`
	Restart       restartCommand       `cmd:"" help:"Start the stopped cluster in --dir, and measure the idle CPU use and the restart of each metadata node."`
}

// clusterFlags locate a cluster. Commands that write need the internal addresses, and those that read need S3.
type clusterFlags struct {
	Dir             string   `type:"path" help:"Directory of a 'rangestore dev' cluster, in place of all addresses and secrets."`
	Join            []string `placeholder:"HOST:PORT" help:"Advertised addresses of some metadata nodes."`
	SecretFile      string   `type:"path" placeholder:"FILE" help:"File with the cluster secret."`
	scale.Endpoints `embed:""`
}

func (f *clusterFlags) connectCluster() (*admin.Client, error) {
	if f.Dir != "" {
		return devcluster.ConnectAdmin(f.Dir)
	}
	if len(f.Join) == 0 || f.SecretFile == "" {
		return nil, errors.New("--dir, or --join and --secret-file, are required")
	}
	secret, err := os.ReadFile(f.SecretFile)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(secret, f.Join, nil)
}

func (f *clusterFlags) getEndpoints() (scale.Endpoints, error) {
	if f.Dir == "" {
		return f.Endpoints, nil
	}
	var description devcluster.Description
	content, err := os.ReadFile(filepath.Join(f.Dir, devcluster.DescriptionFileName))
	if err == nil {
		err = json.Unmarshal(content, &description)
	}
	return scale.Endpoints{URLs: description.Endpoints, AccessKey: description.AccessKey, SecretKey: description.SecretKey, Region: description.Region}, err
}

func (f *clusterFlags) connectS3() (*scale.S3Clients, error) {
	endpoints, err := f.getEndpoints()
	if err != nil {
		return nil, err
	}
	return scale.NewS3Clients(endpoints)
}

// printResult prints result even after an error, because it describes the work until then.
func printResult(result any, err error) error {
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var line commandLine
	parsed := kong.Parse(&line, kong.Description("Load very large buckets and measure them."), kong.DefaultEnvars("SCALETEST"),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.BindToProvider(line.Cluster.connectCluster), kong.BindToProvider(line.Cluster.connectS3),
		kong.BindToProvider(line.Cluster.getEndpoints))
	parsed.FatalIfErrorf(parsed.Run(line.Dataset, &line.Cluster))
}
