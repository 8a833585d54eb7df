package accountapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	jsonContentType = "application/json"
	accountsPath    = "/_admin/accounts"
	// Account IDs have 12 digits, the first of which is not 0, so that they survive a conversion to a number.
	minAccountID = 100_000_000_000
)

// providerOperation is one call of the provider API. accountID is empty if its path has none.
type providerOperation struct {
	name       string
	parameters []string
	handle     func(c *call, accountID string) (any, error)
}

// providerOperations is indexed by the method and the path after accountsPath.
var providerOperations = map[string]providerOperation{
	"POST ":         {"CreateAccount", nil, (*call).createAccount},
	"GET ":          {"ListAccounts", []string{"after"}, (*call).listAccounts},
	"GET /ID":       {"GetAccount", nil, (*call).getAccount},
	"PATCH /ID":     {"UpdateAccount", nil, (*call).updateAccount},
	"DELETE /ID":    {"DeleteAccount", nil, (*call).deleteAccount},
	"POST /ID/keys": {"CreateAccountKey", nil, (*call).createAccountKey},
	"GET /ID/usage": {"GetAccountUsage", []string{"from", "to"}, (*call).getUsage},
}

func (c *call) executeProviderCall() error {
	if !c.Principal.Key.IsProvider || c.Principal.Session != nil {
		return object.NewError(object.AccessDenied, "Only a provider key may call this API, without a session.")
	}
	rest, hasPrefix := strings.CutPrefix(strings.TrimSuffix(c.Path, "/"), accountsPath)
	accountID := ""
	if segments := strings.SplitN(rest, "/", 3); len(segments) > 1 {
		accountID, segments[1] = segments[1], "ID"
		rest = strings.Join(segments, "/")
	}
	operation, isKnown := providerOperations[c.Method+" "+rest]
	if !hasPrefix || !isKnown {
		return object.NewError(object.NoSuchEntity, "The provider API has no call %.16s %.128q.", c.Method, c.Path)
	}
	c.response.CallName = operation.name
	for index, parameter := range c.Query {
		if !slices.Contains(operation.parameters, parameter.Name) || c.Query[:index].HasField(parameter.Name) {
			return object.NewError(object.InvalidArgument, "The query parameter %.64q is unknown or repeated.", parameter.Name)
		}
	}
	if c.Method != http.MethodGet {
		c.targetAccountID = accountID
	}
	output, err := operation.handle(c, accountID)
	if err != nil {
		return err
	}
	c.response.ContentType = jsonContentType
	c.response.Body, err = json.Marshal(output)
	return err
}

// decodeBody fills input from a JSON object that has only the named members. An empty body has none.
func (c *call) decodeBody(input any, names ...string) error {
	if len(bytes.TrimSpace(c.Body)) == 0 {
		return nil
	}
	value, err := policy.DecodeJSON(c.Body)
	members, isObject := value.(map[string]any)
	if !isObject {
		return object.NewError(object.InvalidArgument, "The body must be a JSON object: %v.", cmp.Or[any](err, "it has another type"))
	}
	for name, member := range members {
		if !slices.Contains(names, name) || member == nil {
			return object.NewError(object.InvalidArgument, "The field %.64q is unknown or null; supported: %s.", name, strings.Join(names, ", "))
		}
	}
	normalized, _ := json.Marshal(members) // What was decoded encodes.
	if err := json.Unmarshal(normalized, input); err != nil {
		return object.NewError(object.InvalidArgument, "A field has an invalid value: %v.", err)
	}
	return nil
}

type accountJSON struct {
	ID               string  `json:"id"`
	Name             string  `json:"name"`
	QuotaBytes       *int64  `json:"quota_bytes"`
	MaxBuckets       *uint32 `json:"max_buckets"`
	MinRetentionDays *uint32 `json:"min_retention_days"`
	MaxRetentionDays *uint32 `json:"max_retention_days"`
	IsSuspended      *bool   `json:"suspended"`
}

var settingNames = []string{"quota_bytes", "max_buckets", "min_retention_days", "max_retention_days", "suspended"}

func (a *accountJSON) getSettings() *pb.AccountSettings {
	return &pb.AccountSettings{QuotaBytes: a.QuotaBytes, MaxBuckets: a.MaxBuckets, MinRetentionDays: a.MinRetentionDays,
		MaxRetentionDays: a.MaxRetentionDays, IsSuspended: a.IsSuspended}
}

func describeAccount(account *pb.Account) accountJSON {
	s := cmp.Or(account.GetSettings(), &pb.AccountSettings{})
	return accountJSON{account.GetId(), account.GetName(), s.QuotaBytes, s.MaxBuckets, s.MinRetentionDays, s.MaxRetentionDays, s.IsSuspended}
}

func (c *call) createAccount(string) (any, error) {
	var input accountJSON
	if err := c.decodeBody(&input, append([]string{"name"}, settingNames...)...); err != nil {
		return nil, err
	}
	if err := systemstate.ValidateAccountName(input.Name); err != nil {
		return nil, err
	}
	created := &pb.Account{Name: input.Name, Settings: input.getSettings()}
	id := strconv.FormatInt(minAccountID+rand.Int64N(9*minAccountID), 10)
	account, err := c.changeAccount(&pb.AccountChange{AccountId: id, Change: &pb.AccountChange_Create{Create: created}},
		"name", input.Name, "settings", created.Settings)
	return describeAccount(account), err
}

func (c *call) listAccounts(string) (any, error) {
	page := &pb.NamePage{AfterName: c.Query.Get("after"), Limit: maxPageSize}
	records, err := c.service.store.QueryAccount(c.ctx, &pb.AccountQuery{Query: &pb.AccountQuery_ListAccounts{ListAccounts: page}})
	accounts := []accountJSON{}
	for _, account := range records.GetAccounts() {
		accounts = append(accounts, describeAccount(account))
	}
	return map[string]any{"accounts": accounts}, err
}

func (c *call) getAccount(id string) (any, error) {
	records, err := c.service.store.QueryAccount(c.ctx, &pb.AccountQuery{AccountId: id})
	return describeAccount(records.GetAccount()), err
}

func (c *call) updateAccount(id string) (any, error) {
	var input accountJSON
	if err := c.decodeBody(&input, settingNames...); err != nil {
		return nil, err
	}
	update := input.getSettings()
	account, err := c.changeAccount(&pb.AccountChange{AccountId: id, Change: &pb.AccountChange_UpdateSettings{UpdateSettings: update}}, "settings", update)
	return describeAccount(account), err
}

func (c *call) deleteAccount(id string) (any, error) {
	account, err := c.changeAccount(&pb.AccountChange{AccountId: id, Change: &pb.AccountChange_Delete{Delete: true}})
	return describeAccount(account), err
}

type keyJSON struct {
	AccessKey *string `json:"access_key"`
	SecretKey *string `json:"secret_key"`
	User      *string `json:"user,omitempty"`
}

func (c *call) createAccountKey(id string) (any, error) {
	var input keyJSON
	if err := c.decodeBody(&input, "access_key", "secret_key", "user"); err != nil {
		return nil, err
	}
	key, userName := systemstate.NewAccessKey(""), *cmp.Or(input.User, new(string))
	switch {
	case (input.AccessKey == nil) != (input.SecretKey == nil):
		return nil, object.NewError(object.InvalidArgument, "An imported key needs both access_key and secret_key.")
	case input.User != nil && userName == "":
		return nil, object.NewError(object.InvalidArgument, "The field user is empty; omit it for a root key.")
	case input.AccessKey != nil:
		key.Id, key.Secret = *input.AccessKey, *input.SecretKey
	}
	owner, err := c.findOwner(id, userName)
	if owner == nil {
		return nil, cmp.Or(err, newMissingUserError(userName))
	}
	return keyJSON{&key.Id, &key.Secret, input.User}, c.addKey(owner, key)
}

type usageJSON struct {
	Date        string `json:"date"`
	StoredBytes int64  `json:"stored_bytes"`
	// ByteHours can exceed 64 bits.
	ByteHours     json.Number `json:"byte_hours"`
	RequestCount  uint64      `json:"request_count"`
	ReceivedBytes uint64      `json:"received_bytes"`
	SentBytes     uint64      `json:"sent_bytes"`
}

// parseDay returns defaultDay without the query parameter.
func (c *call) parseDay(name string, defaultDay uint32) (uint32, error) {
	text, found := c.Query.Lookup(name)
	if !found {
		return defaultDay, nil
	}
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, object.NewError(object.InvalidArgument, "The query parameter %s is %.32q, expected a date such as 2030-01-31.", name, text)
	}
	return object.GetDay(date.UnixMicro()), nil
}

func (c *call) getUsage(id string) (any, error) {
	first, firstErr := c.parseDay("from", 0)
	last, lastErr := c.parseDay("to", math.MaxUint32)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return nil, err
	} else if first > last {
		return nil, object.NewError(object.InvalidArgument, "The date from is after the date to.")
	}
	query := &pb.AccountQuery{AccountId: id, Query: &pb.AccountQuery_ListUsage{ListUsage: &pb.DateRange{First: first, Last: last}}}
	records, err := c.service.store.QueryAccount(c.ctx, query)
	days := []usageJSON{}
	for _, day := range records.GetUsageDays() {
		date := time.UnixMicro(object.GetDayStart(day.Day)).UTC().Format(time.DateOnly)
		days = append(days, usageJSON{date, day.StoredBytes, json.Number(fmt.Sprintf("%.0f", day.ByteHours)), day.RequestCount, day.ReceivedBytes, day.SentBytes})
	}
	return map[string]any{"days": days}, err
}
