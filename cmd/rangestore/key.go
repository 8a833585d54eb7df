package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxTimeUs is the end of the year 9999 in UTC, after which RFC 3339 has no time.
const maxTimeUs = 253_402_300_799_999_999

type keyCommands struct {
	Create  keyCreateCommand  `cmd:"" help:"Create a key without grants, and print its secret."`
	List    keyListCommand    `cmd:"" help:"List keys and their grants."`
	Grant   keyGrantCommand   `cmd:"" help:"Allow a key actions on a bucket or prefix."`
	Revoke  keyRevokeCommand  `cmd:"" help:"Remove actions, or a whole grant, from a key."`
	Disable keyDisableCommand `cmd:"" help:"Refuse the requests of a key, and keep its grants."`
	Enable  keyEnableCommand  `cmd:"" help:"Accept a disabled key again."`
	Set     keySetCommand     `cmd:"" help:"Change the expiry of a key."`
	Delete  keyDeleteCommand  `cmd:"" help:"Delete a key."`
	Export  keyExportCommand  `cmd:"" help:"Write the keys and accounts that have access to the buckets linked to a peer."`
	Import  keyImportCommand  `cmd:"" help:"Give the keys and accounts of a peer's export their access here."`
}

type keyOutput struct {
	AccessKey  string        `json:"access_key"`
	Name       string        `json:"name"`
	Grants     []grantOutput `json:"grants"`
	IsProvider bool          `json:"provider,omitempty"`
	// Account and User are empty for a key with grants. A root key has only the account.
	Account string `json:"account,omitempty"`
	User    string `json:"user,omitempty"`
	// State is active, disabled or expired.
	State      string    `json:"state"`
	CreatedAt  time.Time `json:"created_at,omitzero"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	LastUsedAt time.Time `json:"last_used_at,omitzero"`
}

type grantOutput struct {
	Bucket  string   `json:"bucket"`
	Prefix  string   `json:"prefix"`
	Actions []string `json:"actions"`
	// IsInactive is set by `key list` if the grant covers no existing bucket.
	IsInactive bool `json:"inactive,omitempty"`
}

func convertTime(microseconds int64) time.Time {
	if microseconds == 0 {
		return time.Time{}
	}
	// An earlier release accepted a later expiry.
	return time.UnixMicro(min(microseconds, maxTimeUs)).UTC()
}

func formatTime(value time.Time) string {
	if value.IsZero() {
		return "-"
	}
	return value.Format("2006-01-02T15:04Z")
}

// describeKey takes the cluster time.
func describeKey(key *pb.AccessKey, now time.Time) keyOutput {
	output := keyOutput{AccessKey: key.Id, Name: key.Name, Grants: []grantOutput{}, State: "active",
		IsProvider: key.IsProvider, Account: key.AccountId, User: key.UserName,
		CreatedAt: convertTime(key.CreatedAtUs), ExpiresAt: convertTime(key.ExpiresAtUs), LastUsedAt: convertTime(key.LastUsedAtUs)}
	if key.IsDisabled {
		output.State = "disabled"
	} else if auth.HasExpired(key, now) {
		output.State = "expired"
	}
	for _, grant := range key.GetGrants() {
		output.Grants = append(output.Grants, grantOutput{grant.Bucket, grant.Prefix, grant.Actions, grant.IsInactive})
	}
	return output
}

func printKeys(keys ...keyOutput) {
	table := newTable("ACCESS KEY\tNAME\tBUCKET\tPREFIX\tACTIONS\tSTATE\tCREATED\tEXPIRES\tLAST USED")
	defer table.Flush()
	for _, key := range keys {
		validity := strings.Join([]string{key.State, formatTime(key.CreatedAt), formatTime(key.ExpiresAt), formatTime(key.LastUsedAt)}, "\t")
		if key.IsProvider {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t(provider)\t%s\n", key.AccessKey, key.Name, validity)
		} else if len(key.Grants) == 0 {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t%s\n", key.AccessKey, key.Name, validity)
		}
		for _, grant := range key.Grants {
			actions := strings.Join(grant.Actions, ",")
			if grant.IsInactive {
				actions += " (inactive)"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%q\t%s\t%s\n", key.AccessKey, key.Name, grant.Bucket, grant.Prefix, actions, validity)
		}
	}
}

func (f *adminFlags) changeKey(ctx context.Context, change *pb.AccessKeyChange) (*pb.AccessKey, time.Time, error) {
	return f.updateKey(ctx, func(time.Time) (*pb.AccessKeyChange, error) { return change, nil })
}

// getClusterTime returns the time by which keys expire.
func getClusterTime(ctx context.Context, reader admin.Reader) (time.Time, error) {
	status, err := admin.GetStatus(ctx, reader)
	if err != nil {
		return time.Time{}, err
	}
	return status.ClusterTime, nil
}

// updateKey applies the change that makeChange returns for the cluster time.
func (f *adminFlags) updateKey(ctx context.Context, makeChange func(now time.Time) (*pb.AccessKeyChange, error)) (*pb.AccessKey, time.Time, error) {
	client, err := f.connectCluster(ctx)
	if err != nil {
		return nil, time.Time{}, err
	}
	now, err := getClusterTime(ctx, client.Metadata)
	if err != nil {
		return nil, now, err
	}
	change, err := makeChange(now)
	if err != nil {
		return nil, now, err
	}
	key, err := client.ChangeAccessKey(ctx, change)
	return key, now, err
}

func (f *adminFlags) printChangedKey(key *pb.AccessKey, now time.Time, err error) error {
	if err != nil {
		return err
	}
	output := describeKey(key, now)
	return f.printResult(output, func() { printKeys(output) })
}

// parseExpiry returns microseconds since the epoch, or 0 for "never".
func parseExpiry(text string, now time.Time) (int64, error) {
	if strings.EqualFold(text, "never") {
		return 0, nil
	}
	var expiry time.Time
	if duration, err := parseDuration(text); err == nil {
		expiry = now.Add(duration)
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly} {
		if parsed, err := time.Parse(layout, strings.ToUpper(text)); err == nil {
			expiry = parsed
		}
	}
	if !expiry.After(now) {
		return 0, fmt.Errorf("--expires is %q, expected never, a duration such as 90d, or a date or RFC 3339 time after the cluster time %s",
			text, now.Format(time.RFC3339))
	}
	if expiry.UnixMicro() > maxTimeUs {
		return 0, fmt.Errorf("--expires is %q, expected never, or a time before the year 10000 in UTC", text)
	}
	return expiry.UnixMicro(), nil
}

type keyCreateCommand struct {
	Name            string `arg:"" help:"Label of the key, such as the customer's name."`
	Expires         string `default:"never" help:"A duration such as 90d, a date (00:00 UTC) or an RFC 3339 time."`
	Provider        bool   `xor:"role" help:"Let the key manage every account, and act as its root."`
	Root            bool   `xor:"role" help:"Make it the root key of the cluster. The former one keeps its grants until you delete it."`
	CredentialsFile string `type:"path" placeholder:"FILE" help:"Take over an existing key, from JSON with access_key and secret_key."`
	adminFlags      `embed:""`
}

func (c *keyCreateCommand) Run(ctx context.Context) error {
	created := systemstate.NewAccessKey(c.Name)
	if created.IsProvider, created.ReplacesRoot = c.Provider, c.Root; c.CredentialsFile != "" {
		imported, err := readCredentialsFile(c.CredentialsFile)
		if err != nil {
			return err
		}
		created.Id, created.Secret = imported.AccessKey, imported.SecretKey
	}
	key, _, err := c.updateKey(ctx, func(now time.Time) (_ *pb.AccessKeyChange, err error) {
		created.ExpiresAtUs, err = parseExpiry(c.Expires, now)
		return &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: created}}, err
	})
	if err == nil && c.CredentialsFile != "" && created.ExpiresAtUs != 0 {
		// If the key exists already, its creation changes nothing.
		_, _, err = c.updateKey(ctx, func(time.Time) (*pb.AccessKeyChange, error) {
			return &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_SetExpiresAtUs{SetExpiresAtUs: created.ExpiresAtUs}}, nil
		})
	}
	if err != nil {
		return err
	}
	output := credentialsOutput{AccessKey: key.Id, SecretKey: key.Secret}
	return c.printResult(output, output.printText)
}

// credentialsInput is the content of a credentials file. Only an import uses the session token.
type credentialsInput struct {
	credentialsOutput
	SessionToken string `json:"session_token"`
}

// readCredentialsFile accepts the output of `key create --json`. Its errors quote nothing of the file.
func readCredentialsFile(path string) (credentials credentialsInput, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return credentials, fmt.Errorf("read --credentials-file: %w", err)
	}
	if json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &credentials) != nil || credentials.AccessKey == "" || credentials.SecretKey == "" {
		return credentials, fmt.Errorf("--credentials-file %s must hold a JSON object with the strings access_key and secret_key", path)
	}
	return credentials, nil
}

type keyListCommand struct {
	inspectFlags `embed:""`
}

func (c *keyListCommand) Run(ctx context.Context) error {
	client, err := c.connectInspector(ctx)
	if err != nil {
		return err
	}
	now, err := getClusterTime(ctx, client)
	if err != nil {
		return err
	}
	keys, err := client.ListAccessKeys(ctx)
	if err != nil {
		return err
	}
	output := []keyOutput{}
	for _, key := range keys {
		output = append(output, describeKey(key, now))
	}
	return c.printResult(output, func() { printKeys(output...) })
}

type grantFlags struct {
	ID         string `arg:"" help:"Access key."`
	Bucket     string `required:"" help:"Bucket name, or * for all buckets. A grant without create-bucket needs an existing bucket."`
	Prefix     string `type:"verbatim" help:"Object key prefix (default: the whole bucket)."`
	adminFlags `embed:""`
}

// Help lists the actions and presets.
func (*grantFlags) Help() string {
	var text strings.Builder
	text.WriteString("Actions:\n\n")
	for _, action := range authorization.ListActions() {
		fmt.Fprintf(&text, "  %-20s %s\n", action.Action, action.Description)
	}
	text.WriteString("\nPresets:\n\n")
	for _, preset := range authorization.ListPresets() {
		fmt.Fprintf(&text, "  %-20s %s\n", preset.Name, preset.Actions)
	}
	return text.String()
}

func (f *grantFlags) changeGrant(ctx context.Context, actionNames []string, isRevocation bool) (err error) {
	grant := &pb.Grant{Bucket: f.Bucket, Prefix: f.Prefix}
	if len(actionNames) > 0 {
		if grant.Actions, err = authorization.ParseActions(actionNames); err != nil {
			return err
		}
	}
	// Earlier releases stored grants on any name, and those can still be revoked.
	if err := object.CheckBucketName(f.Bucket); err != nil && f.Bucket != authorization.Wildcard && !isRevocation {
		return fmt.Errorf("--bucket takes one bucket name, or * for all buckets: %w", err)
	}
	change := &pb.AccessKeyChange{Id: f.ID, Change: &pb.AccessKeyChange_Grant{Grant: grant}}
	if isRevocation {
		change.Change = &pb.AccessKeyChange_Revoke{Revoke: grant}
	}
	return f.printChangedKey(f.changeKey(ctx, change))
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

type keyArgument struct {
	ID         string `arg:"" help:"Access key."`
	adminFlags `embed:""`
}

func (a *keyArgument) setDisabled(ctx context.Context, isDisabled bool) error {
	return a.printChangedKey(a.changeKey(ctx, &pb.AccessKeyChange{Id: a.ID, Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: isDisabled}}))
}

type keyDisableCommand struct {
	keyArgument `embed:""`
}

func (c *keyDisableCommand) Run(ctx context.Context) error { return c.setDisabled(ctx, true) }

type keyEnableCommand struct {
	keyArgument `embed:""`
}

func (c *keyEnableCommand) Run(ctx context.Context) error { return c.setDisabled(ctx, false) }

type keySetCommand struct {
	keyArgument `embed:""`
	Expires     string `required:"" help:"A duration such as 90d, a date (00:00 UTC), an RFC 3339 time, or never."`
}

func (c *keySetCommand) Run(ctx context.Context) error {
	return c.printChangedKey(c.updateKey(ctx, func(now time.Time) (*pb.AccessKeyChange, error) {
		expiry, err := parseExpiry(c.Expires, now)
		return &pb.AccessKeyChange{Id: c.ID, Change: &pb.AccessKeyChange_SetExpiresAtUs{SetExpiresAtUs: expiry}}, err
	}))
}

type keyDeleteCommand struct {
	keyArgument `embed:""`
}

func (c *keyDeleteCommand) Run(ctx context.Context) error {
	if _, _, err := c.changeKey(ctx, &pb.AccessKeyChange{Id: c.ID, Change: &pb.AccessKeyChange_Delete{Delete: true}}); err != nil {
		return err
	}
	return c.printResult(map[string]string{"deleted": c.ID}, func() { fmt.Printf("Deleted key %s.\n", c.ID) })
}
