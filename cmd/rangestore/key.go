package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

type keyCommands struct {
	Create keyCreateCommand `cmd:"" help:"Create a key without grants, and print its secret."`
	List   keyListCommand   `cmd:"" help:"List keys and their grants."`
	Grant  keyGrantCommand  `cmd:"" help:"Allow a key actions on a bucket or prefix."`
	Revoke keyRevokeCommand `cmd:"" help:"Remove actions, or a whole grant, from a key."`
	Delete keyDeleteCommand `cmd:"" help:"Delete a key."`
}

type keyOutput struct {
	AccessKey string        `json:"access_key"`
	Name      string        `json:"name"`
	Grants    []grantOutput `json:"grants"`
}

type grantOutput struct {
	Bucket  string   `json:"bucket"`
	Prefix  string   `json:"prefix"`
	Actions []string `json:"actions"`
	// IsInactive is set by `key list` if the grant covers no existing bucket.
	IsInactive bool `json:"inactive,omitempty"`
}

func describeKey(key *pb.AccessKey) keyOutput {
	output := keyOutput{AccessKey: key.GetId(), Name: key.GetName(), Grants: []grantOutput{}}
	for _, grant := range key.GetGrants() {
		output.Grants = append(output.Grants, grantOutput{grant.Bucket, grant.Prefix, grant.Actions, grant.IsInactive})
	}
	return output
}

func printKeys(keys ...keyOutput) {
	table := newTable("ACCESS KEY\tNAME\tBUCKET\tPREFIX\tACTIONS")
	defer table.Flush()
	for _, key := range keys {
		if len(key.Grants) == 0 {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\n", key.AccessKey, key.Name)
		}
		for _, grant := range key.Grants {
			actions := strings.Join(grant.Actions, ",")
			if grant.IsInactive {
				actions += " (inactive)"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%q\t%s\n", key.AccessKey, key.Name, grant.Bucket, grant.Prefix, actions)
		}
	}
}

func (f *adminFlags) changeKey(ctx context.Context, change *pb.AccessKeyChange) (*pb.AccessKey, error) {
	client, err := f.connectCluster(ctx)
	if err != nil {
		return nil, err
	}
	return client.ChangeAccessKey(ctx, change)
}

type keyCreateCommand struct {
	Name       string `arg:"" help:"Label of the key, such as the customer's name."`
	adminFlags `embed:""`
}

func (c *keyCreateCommand) Run(ctx context.Context) error {
	key, err := c.changeKey(ctx, &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: systemstate.NewAccessKey(c.Name)}})
	if err != nil {
		return err
	}
	output := credentialsOutput{AccessKey: key.Id, SecretKey: key.Secret}
	return c.printResult(output, output.printText)
}

type keyListCommand struct {
	adminFlags `embed:""`
}

func (c *keyListCommand) Run(ctx context.Context) error {
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	keys, err := client.ListAccessKeys(ctx)
	if err != nil {
		return err
	}
	output := []keyOutput{}
	for _, key := range keys {
		output = append(output, describeKey(key))
	}
	return c.printResult(output, func() { printKeys(output...) })
}

type grantFlags struct {
	ID         string `arg:"" help:"Access key."`
	Bucket     string `required:"" help:"Bucket name, or * for all buckets. A grant without create-bucket needs an existing bucket."`
	Prefix     string `type:"verbatim" help:"Object key prefix."`
	adminFlags `embed:""`
}

// Help lists the actions and presets.
func (*grantFlags) Help() string {
	var text strings.Builder
	text.WriteString("Actions:\n\n")
	for _, action := range auth.ListActions() {
		fmt.Fprintf(&text, "  %-20s %s\n", action.Action, action.Description)
	}
	text.WriteString("\nPresets:\n\n")
	for _, preset := range auth.ListPresets() {
		fmt.Fprintf(&text, "  %-20s %s\n", preset.Name, preset.Actions)
	}
	return text.String()
}

func (f *grantFlags) changeGrant(ctx context.Context, actionNames []string, isRevocation bool) (err error) {
	grant := &pb.Grant{Bucket: f.Bucket, Prefix: f.Prefix}
	if len(actionNames) > 0 {
		if grant.Actions, err = auth.ParseActions(actionNames); err != nil {
			return err
		}
	}
	// Earlier releases stored grants on any name, and those can still be revoked.
	if err := object.CheckBucketName(f.Bucket); err != nil && f.Bucket != auth.Wildcard && !isRevocation {
		return fmt.Errorf("--bucket takes one bucket name, or * for all buckets: %w", err)
	}
	change := &pb.AccessKeyChange{Id: f.ID, Change: &pb.AccessKeyChange_Grant{Grant: grant}}
	if isRevocation {
		change.Change = &pb.AccessKeyChange_Revoke{Revoke: grant}
	}
	key, err := f.changeKey(ctx, change)
	if err != nil {
		return err
	}
	return f.printResult(describeKey(key), func() { printKeys(describeKey(key)) })
}

type keyGrantCommand struct {
	grantFlags `embed:""`
	Actions    []string `required:"" help:"Actions or presets to allow."`
}

func (c *keyGrantCommand) Run(ctx context.Context) error { return c.changeGrant(ctx, c.Actions, false) }

type keyRevokeCommand struct {
	grantFlags `embed:""`
	Actions    []string `help:"Actions or presets to remove (default: the whole grant)."`
}

func (c *keyRevokeCommand) Run(ctx context.Context) error { return c.changeGrant(ctx, c.Actions, true) }

type keyDeleteCommand struct {
	ID         string `arg:"" help:"Access key."`
	adminFlags `embed:""`
}

func (c *keyDeleteCommand) Run(ctx context.Context) error {
	if _, err := c.changeKey(ctx, &pb.AccessKeyChange{Id: c.ID, Change: &pb.AccessKeyChange_Delete{Delete: true}}); err != nil {
		return err
	}
	return c.printResult(map[string]string{"deleted": c.ID}, func() { fmt.Printf("Deleted key %s.\n", c.ID) })
}
