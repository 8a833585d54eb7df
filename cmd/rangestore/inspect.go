package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/rangestore/rangestore/internal/admin"
)

// inspectFlags are the flags of the commands that change nothing, and so need no cluster secret.
type inspectFlags struct {
	adminFlags `embed:""`
	AdminURL   string `name:"admin-url" and:"token" placeholder:"URL" help:"Admin address of any node, in place of --join and --secret-file."`
	TokenFile  string `type:"path" and:"token" placeholder:"FILE" help:"File with the output of 'rangestore admin-token'."`
}

func (f *inspectFlags) newTokenClient() (*admin.TokenClient, error) {
	if f.Dir != "" || f.SecretFile != "" {
		return nil, errors.New("--admin-url cannot be combined with --dir or --secret-file")
	}
	token, err := os.ReadFile(f.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	client := &admin.TokenClient{URL: f.AdminURL, Token: strings.Trim(string(token), "\ufeff \t\r\n")}
	if !strings.Contains(client.URL, "://") {
		client.URL = "http://" + client.URL
	}
	return client, nil
}

func (f *inspectFlags) connectInspector(ctx context.Context) (admin.Inspector, error) {
	if f.AdminURL != "" {
		client, err := f.newTokenClient()
		return admin.Inspector{Reader: client}, err
	}
	client, err := f.connectCluster(ctx)
	if err != nil {
		return admin.Inspector{}, err
	}
	return client.Inspector, nil
}

// getStatus returns the controller's status. Without a controller it returns an error, and what the metadata nodes know, or nil.
func (f *inspectFlags) getStatus(ctx context.Context) (status *admin.Status, err error) {
	if f.AdminURL != "" {
		client, err := f.newTokenClient()
		if err != nil {
			return nil, err
		}
		if status, err = admin.GetStatus(ctx, client); err != nil {
			status = client.GetPartialStatus(ctx)
		}
		return status, err
	}
	client, err := f.newClient()
	if err != nil {
		return nil, err
	}
	if err = client.CheckController(ctx); err == nil {
		status, err = admin.GetStatus(ctx, client.Metadata)
	}
	if err != nil {
		status = client.GetPartialStatus(ctx)
	}
	return status, err
}

// reportStatus prints the result of getStatus, and fails without a controller.
func (f *inspectFlags) reportStatus(ctx context.Context, printStatus func(*admin.Status) error) error {
	status, err := f.getStatus(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if status == nil {
		return err
	}
	return errors.Join(printStatus(status), err)
}
