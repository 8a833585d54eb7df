package accountapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
	// maxQueryRecordCount exceeds defaultPageSize, so that a default page needs one query.
	maxQueryRecordCount = 128
)

// queryOperation is one call of the query protocol, which IAM and STS use.
type queryOperation struct {
	// parameters are separated by spaces. An optional one ends with "?".
	parameters string
	// handle authorizes the call, and returns its result, or nil if it has none.
	handle func(*queryCall) (elements, error)
}

// queryCall is a call whose parameters are all known and well-formed.
type queryCall struct {
	*call
	action     policy.Action
	parameters map[string]string
}

var (
	namePattern = regexp.MustCompile(`^[\w+=,.@-]+$`)
	pathPattern = regexp.MustCompile(`^/([!-~]{1,510}/)?$`)
)

func matchName(minSize, maxSize int) func(string) bool {
	return func(text string) bool {
		return len(text) >= minSize && len(text) <= maxSize && namePattern.MatchString(text)
	}
}

func matchChoice(choices ...string) func(string) bool {
	return func(text string) bool { return slices.Contains(choices, text) }
}

// parameterForms holds the parameters that not every text is valid for.
var parameterForms = map[string]struct {
	description string
	isValid     func(string) bool
}{
	"UserName":        {"1 to 64 letters, digits and characters of _+=,.@-", matchName(1, 64)},
	"PolicyName":      {"1 to 128 letters, digits and characters of _+=,.@-", matchName(1, 128)},
	"RoleSessionName": {"2 to 64 letters, digits and characters of _+=,.@-", matchName(2, 64)},
	"Path":            {"at most 512 printable ASCII characters that begin and end with /", pathPattern.MatchString},
	"PathPrefix":      {"at most 512 bytes", func(text string) bool { return len(text) <= 512 }},
	"Description":     {"at most 1,000 bytes", func(text string) bool { return len(text) <= 1000 }},
	"Status":          {"Active or Inactive", matchChoice("Active", "Inactive")},
	"Scope":           {"All, AWS or Local", matchChoice("All", "AWS", "Local")},
	"SetAsDefault":    {"true or false", matchChoice("true", "false")},
	"OnlyAttached":    {"true or false", matchChoice("true", "false")},
	"MaxItems": {"1 to 1,000", func(text string) bool {
		count, err := strconv.Atoi(text)
		return err == nil && count >= 1 && count <= maxPageSize
	}},
}

func (c *call) executeQueryCall() error {
	parameters, err := c.parseParameters()
	if err != nil {
		return err
	}
	name, operations := parameters["Action"], iamOperations
	if c.Service == auth.ServiceSTS {
		operations = stsOperations
	}
	operation, isKnown := operations[name]
	if !isKnown || c.Method != http.MethodPost && c.Method != http.MethodGet {
		return object.NewError(object.NotImplemented, "The %s call %.64q is not implemented for the method %.16s.", strings.ToUpper(string(c.Service)), name, c.Method)
	}
	// Otherwise a session could create a key that outlives it.
	isOwnSession := c.Principal.Session != nil && c.Principal.Session.Role != authorization.ProviderRole
	if c.response.CallName = name; c.Service == auth.ServiceIAM && (c.Principal.Account == nil || isOwnSession) {
		return object.NewError(object.AccessDenied, "Only the keys of an account, and sessions of the role provider, may call IAM.")
	}
	if err := operation.checkParameters(name, parameters); err != nil {
		return err
	}
	if !strings.HasPrefix(name, "Get") && !strings.HasPrefix(name, "List") {
		c.targetAccountID = c.Principal.GetAccountID()
	}
	result, err := operation.handle(&queryCall{c, policy.MustFindAction(string(c.Service) + ":" + name), parameters})
	if err != nil {
		return err
	}
	content := elements{"ResponseMetadata", elements{"RequestId", c.ID}}
	if result != nil {
		content = append(elements{name + "Result", result}, content...)
	}
	c.response.ContentType, c.response.Body = xmlContentType, formatDocument(c.Service, name+"Response", content)
	return nil
}

// parseParameters refuses a repeated name, of which a proxy or a log might take the other value.
func (c *call) parseParameters() (map[string]string, error) {
	values, err := url.ParseQuery(string(c.Body))
	if err != nil {
		return nil, object.NewError(ValidationError, "The body is not a URL-encoded form: %v.", err)
	}
	for _, field := range c.Query {
		values.Add(field.Name, field.Value)
	}
	parameters := map[string]string{}
	for name, texts := range values {
		if parameters[name] = texts[0]; len(texts) > 1 {
			return nil, object.NewError(ValidationError, "The parameter %.64q is repeated.", name)
		}
	}
	return parameters, nil
}

func (o queryOperation) checkParameters(callName string, parameters map[string]string) error {
	known := strings.Fields("Action Version? " + o.parameters)
	for _, name := range known {
		if _, isPresent := parameters[name]; !isPresent && !strings.HasSuffix(name, "?") {
			return object.NewError(ValidationError, "%s requires the parameter %s.", callName, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		// SDKs send an empty list as its name with an empty value.
		isEmptyList := parameters[name] == "" && (name == "Tags" || name == "PolicyArns" || name == "TransitiveTagKeys")
		if !isEmptyList && (strings.HasSuffix(name, "?") || !slices.Contains(known, name) && !slices.Contains(known, name+"?")) {
			return object.NewError(object.NotImplemented, "The parameter %.64q of %s is not implemented.", name, callName)
		}
		if form, hasForm := parameterForms[name]; hasForm && !form.isValid(parameters[name]) {
			return object.NewError(ValidationError, "%s is %.130q, expected %s.", name, parameters[name], form.description)
		}
	}
	return nil
}

func (q *queryCall) getAccountID() string { return q.Principal.GetAccountID() }

// evaluateResource decides the call's action on the resource with this ARN.
func (q *queryCall) evaluateResource(arn string) (authorization.Decision, error) {
	evaluate := func() authorization.Decision {
		return authorization.EvaluateManagementRequest(q.Principal, q.action, arn, q.Conditions)
	}
	if authorization.IsCostly(q.Principal, nil, len(arn), q.Conditions) {
		return q.Evaluations.RunEvaluation(q.ctx, q.Principal, evaluate)
	}
	return evaluate(), nil
}

// authorizeResource checks the call's action on the resource with this ARN.
func (q *queryCall) authorizeResource(arn string) error {
	decision, err := q.evaluateResource(arn)
	if err == nil && !decision.IsAllowed() {
		return q.newDenialError(arn, decision)
	}
	return err
}

func (q *queryCall) newDenialError(arn string, decision authorization.Decision) error {
	return object.NewError(object.AccessDenied, "The action %s on %s is denied, because %s.", q.action, arn, decision.DescribeCause())
}

// authorizeListing checks the action on every resource of a kind, such as "user", under the PathPrefix parameter.
func (q *queryCall) authorizeListing(kind string) error {
	return q.authorizeResource(authorization.FormatARN(q.getAccountID(), kind+q.getPath("PathPrefix")))
}

func (q *queryCall) getPath(parameter string) string {
	if path := q.parameters[parameter]; path != "" {
		return path
	}
	return "/"
}

func (q *queryCall) queryAccount(query *pb.AccountQuery) (*pb.AccountRecords, error) {
	query.AccountId = q.getAccountID()
	return q.service.store.QueryAccount(q.ctx, query)
}

// changeIdentities audits the parameters, none of which is secret.
func (q *queryCall) changeIdentities(change *pb.IdentityChange) error {
	_, err := q.changeAccount(&pb.AccountChange{AccountId: q.getAccountID(), Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: change}},
		"parameters", q.parameters)
	return err
}

// compileDocument returns the parameter with this name, if it is a valid policy.
func (q *queryCall) compileDocument(parameter string) ([]byte, error) {
	document := []byte(q.parameters[parameter])
	var refusal error
	if err := q.Evaluations.RunWork(q.ctx, admission.GetOwner(q.ctx), func() { refusal = policy.CheckNewIdentityPolicy(document) }); err != nil {
		return nil, err
	} else if refusal != nil {
		return nil, object.NewError(MalformedPolicyDocument, "The policy is refused: %v.", refusal)
	}
	return document, nil
}

// encodeDocument percent-encodes a policy for a response, as AWS does.
func encodeDocument(document []byte) string {
	return strings.ReplaceAll(url.QueryEscape(string(document)), "+", "%20")
}

// makePage returns the page of items that Marker and MaxItems select. getKey orders the items, ignoring letter case.
func makePage[Item any](q *queryCall, listName string, items []Item, getKey func(Item) string, describe func(Item) any) elements {
	getLowerKey := func(item Item) string { return strings.ToLower(getKey(item)) }
	items = slices.DeleteFunc(items, func(item Item) bool { return getLowerKey(item) <= q.parameters["Marker"] })
	slices.SortFunc(items, func(left, right Item) int { return strings.Compare(getLowerKey(left), getLowerKey(right)) })
	return formatPage(q, listName, items, getKey, describe)
}

// formatPage returns the page that begins with the first of items. It is truncated only if items has more than a page.
func formatPage[Item any](q *queryCall, listName string, items []Item, getKey func(Item) string, describe func(Item) any) elements {
	pageSize, marker := q.getPageSize(), ""
	if len(items) > pageSize {
		items, marker = items[:pageSize], strings.ToLower(getKey(items[pageSize-1]))
	}
	return elements{listName, makeMembers(items, describe), "IsTruncated", marker != "", "Marker", omitEmpty(marker)}
}

func (q *queryCall) getPageSize() int {
	pageSize, _ := strconv.Atoi(q.parameters["MaxItems"]) // It is valid or absent.
	return cmp.Or(pageSize, defaultPageSize)
}

// admitRecordListing is authorizeListing for users or policies. It also reserves the memory of a page and of one query.
func (q *queryCall) admitRecordListing(kind string) error {
	// listedRecordSize is the memory of the largest record with its description.
	const listedRecordSize = 4 << 10
	if err := q.authorizeListing(kind); err != nil || q.ReserveMemory == nil {
		return err
	}
	return q.ReserveMemory(int64(q.getPageSize()+maxQueryRecordCount) * listedRecordSize)
}

// visitRecords calls visit with the records whose names follow afterName, until it returns false. Each query reads at most
// maxQueryRecordCount of them, so that neither a result nor a reader's turn in the system range grows with the account.
func visitRecords[Record interface{ GetName() string }](afterName string, readPage func(*pb.NamePage) ([]Record, error), visit func(Record) bool) error {
	for {
		records, err := readPage(&pb.NamePage{AfterName: afterName, Limit: maxQueryRecordCount})
		for _, record := range records {
			if afterName = record.GetName(); !visit(record) {
				return err
			}
		}
		if err != nil || len(records) < maxQueryRecordCount {
			return err
		}
	}
}
