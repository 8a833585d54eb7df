package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func resolveTestUser(arn string) (string, error) {
	if name, found := strings.CutPrefix(arn, "arn:aws:iam::1:user/"); found {
		return "id-" + name, nil
	}
	return "", errors.New("no such user")
}

func makeDocument(statements ...string) []byte {
	return []byte(`{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, ",") + `]}`)
}

func TestUnenforceableDocumentIsRefused(t *testing.T) {
	const allow = `"Effect": "Allow", "Action": "s3:*", "Resource": "*"`
	for statement, expected := range map[string]string{
		``:                                                              "no Statement",
		`{"Action": "s3:*", "Resource": "*"}`:                           "Effect",
		`{"Effect": "Allow", "Resource": "*"}`:                          "Action is missing",
		`{"Effect": "Allow", "Action": "s3:*"}`:                         "Resource is missing",
		`{` + allow + `, "Effect": "Deny"}`:                             "repeated",
		`{` + allow + `, "NotAction": "s3:*"}`:                          "NotAction",
		`{` + allow + `, "Principal": "*"}`:                             "Principal",
		`{` + allow + `, "Sid": "a"}, {` + allow + `, "Sid": "a"}`:      "Sid",
		`{"Effect": "Deny", "Action": "s3:GetObjekt", "Resource": "*"}`: "no implemented action",
		`{"Effect": "Deny", "Action": "s3:*", "Resource": "bucket/*"}`:  "neither an ARN",
		`{"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::${aws:username}"}`:  "variable",
		`{` + allow + `, "Condition": {"DateLessThan": {"aws:CurrentTime": "2030-01-01"}}}`: "operator",
		`{` + allow + `, "Condition": {"NullIfExists": {"s3:prefix": true}}}`:               "operator",
		`{` + allow + `, "Condition": {"StringEquals": {"aws:Referer": "a"}}}`:              "condition key",
		`{` + allow + `, "Condition": {"StringEquals": {"aws:SourceIp": "10.0.0.1"}}}`:      "does not apply",
		`{` + allow + `, "Condition": {"StringEquals": {"s3:object-lock-mode": "strict"}}}`: "not a valid value",
		`{` + allow + `, "Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/33"}}}`:      "not a valid value",
		`{` + allow + `, "Condition": {"IpAddress": {"aws:SourceIp": []}}}`:                 "empty",
		`{` + allow + `, "Condition": {"IpAddress": {}}}`:                                   "needs a JSON object",
		`{` + allow + `, "Condition": {"Bool": {"aws:SecureTransport": "yes"}}}`:            "not a valid value",
		`{` + allow + `, "Sid": "` + strings.Repeat("a", MaxSize) + `"}`:                    "the limit is",
		strings.Repeat("[", 5000): "levels",
		`{"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::*` + strings.Repeat("?", 2000) + `"}`: "the limit is",
	} {
		_, err := CompileIdentityPolicy(makeDocument(statement))
		require.ErrorContains(t, err, expected, statement)
	}
	for statement, expected := range map[string]string{
		`{` + allow + `}`:                   "Principal",
		`{` + allow + `, "Principal": "*"}`: ErrPublicAccess.Error(),
		`{` + allow + `, "Principal": {"AWS": ["arn:aws:iam::1:user/a", "*"]}}`:                  ErrPublicAccess.Error(),
		`{` + allow + `, "Principal": {"AWS": "arn:aws:iam::2:root"}}`:                           "no such user",
		`{` + allow + `, "Principal": {"Service": "a"}}`:                                         "Service",
		`{"Effect": "Deny", "Principal": "*", "Action": "iam:*", "Resource": "*"}`:               "no implemented action",
		`{"Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "arn:aws:s3:::acne/*"}`: "outside",
	} {
		_, err := CompileBucketPolicy(makeDocument(statement), "acme", resolveTestUser)
		require.ErrorContains(t, err, expected, statement)
	}
}

func TestOrdinaryVariantsOfADocumentCompile(t *testing.T) {
	compiled, err := CompileIdentityPolicy([]byte("\uFEFF{\r\n" + `"Statement": {"Effect": "Allow", "Action": "S3:getobject", "Resource": "*",
		"Condition": {"Bool": {"AWS:securetransport": true}, "IpAddress": {"aws:SourceIp": "10.1.2.3/8"}}}}` + "\r\n"))
	require.NoError(t, err)
	conditions := &Conditions{IsSecure: true, SourceAddress: netip.MustParseAddr("10.9.9.9")}
	require.Equal(t, Allow, compiled.Evaluate(Request{Action: MustFindAction("s3:GetObject"), Conditions: conditions}, []byte("arn")))
}

type naiveStatement struct {
	Effect    string
	Principal map[string][]string
	Action    []string
	Resource  []string
	Condition map[string]map[string][]string
}

func matchesNaively(pattern, text string) bool {
	expression := strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern))
	return regexp.MustCompile("(?s)^" + expression + "$").MatchString(text)
}

func comparesNaively(operator, expected, actual string) bool {
	left, _ := strconv.ParseFloat(actual, 64)
	right, _ := strconv.ParseFloat(expected, 64)
	if operator == "IpAddress" {
		return netip.MustParsePrefix(expected).Contains(netip.MustParseAddr(actual))
	}
	return map[string]bool{
		"Bool": expected == actual, "StringEquals": expected == actual, "StringLike": matchesNaively(expected, actual),
		"NumericEquals": left == right, "NumericLessThan": left < right, "NumericLessThanEquals": left <= right,
		"NumericGreaterThan": left > right, "NumericGreaterThanEquals": left >= right,
	}[operator]
}

func (s *naiveStatement) matchesRequest(action, resource, user string, values map[string]string, isLockChecked bool) bool {
	isMatch := slices.ContainsFunc(s.Action, func(text string) bool { return matchesNaively(strings.ToLower(text), strings.ToLower(action)) }) &&
		slices.ContainsFunc(s.Resource, func(text string) bool { return matchesNaively(text, resource) }) &&
		(s.Principal["AWS"][0] == "*" || s.Principal["AWS"][0] == "arn:aws:iam::1:user/"+user)
	for operator, expectedByKey := range s.Condition {
		for key, expected := range expectedByKey {
			actual, isPresent := values[key]
			base, isOptional := strings.CutSuffix(operator, "IfExists")
			positive := strings.Replace(base, "Not", "", 1)
			switch {
			case isLockChecked && strings.Contains(key, "object-lock"):
				isMatch = isMatch && s.Effect == "Allow"
			case operator == "Null":
				isMatch = isMatch && slices.Contains(expected, strconv.FormatBool(!isPresent))
			case !isPresent:
				isMatch = isMatch && (isOptional || positive != base)
			default:
				hasMatch := slices.ContainsFunc(expected, func(value string) bool { return comparesNaively(positive, value, actual) })
				isMatch = isMatch && hasMatch == (positive == base)
			}
		}
	}
	return isMatch
}

type generator struct{ *rand.Rand }

func (g generator) selectText(candidates ...string) string {
	return candidates[g.IntN(len(candidates))]
}

func (g generator) generateText(alphabet ...string) (text string) {
	for range g.IntN(5) {
		text += g.selectText(alphabet...)
	}
	return text
}

func (g generator) generateStatement() naiveStatement {
	generatePattern := func() string { return g.generateText("a", "é", "/", "*", "*", "?") }
	s := naiveStatement{
		Effect: g.selectText("Allow", "Allow", "Deny"), Principal: map[string][]string{"AWS": {"arn:aws:iam::1:user/" + g.selectText("a", "a", "b")}},
		Action:    []string{g.selectText("*", "s3:Get*", "s3:?utobject", "s3:*Object"), "s3:ListBucket"},
		Resource:  []string{"arn:aws:s3:::acme/" + generatePattern(), "arn:aws:s3:::ac?e/" + generatePattern()},
		Condition: map[string]map[string][]string{},
	}
	if s.Effect == "Deny" && g.IntN(2) == 0 {
		s.Principal["AWS"][0] = "*"
	}
	for range g.IntN(3) {
		suffix := g.selectText("", "", "IfExists")
		switch g.IntN(6) {
		case 0:
			s.Condition["Null"] = map[string][]string{g.selectText(conditionKeyNames[:]...): {g.selectText("true", "false")}}
		case 1:
			s.Condition[g.selectText("IpAddress", "NotIpAddress")+suffix] = map[string][]string{"aws:SourceIp": {"10.0.0.0/8", g.selectText("::/0", "192.0.2.0/24")}}
		case 2:
			s.Condition["Bool"+suffix] = map[string][]string{"aws:SecureTransport": {g.selectText("true", "false")}}
		case 3:
			s.Condition["String"+g.selectText("Equals", "NotEquals", "Like", "NotLike")+suffix] = map[string][]string{
				g.selectText("s3:prefix", "s3:delimiter"): {generatePattern(), generatePattern()}}
		case 4:
			s.Condition["String"+g.selectText("Equals", "NotEquals")+suffix] = map[string][]string{"s3:object-lock-mode": {"COMPLIANCE"}}
		default:
			operator := "Numeric" + g.selectText("Equals", "NotEquals", "LessThan", "LessThanEquals", "GreaterThan", "GreaterThanEquals")
			s.Condition[operator+suffix] = map[string][]string{conditionKeyNames[remainingDaysKey]: {strconv.Itoa(g.IntN(4)), strconv.Itoa(g.IntN(4))}}
		}
	}
	return s
}

func (g generator) generateConditions() (*Conditions, map[string]string) {
	conditions := &Conditions{IsSecure: g.IntN(2) == 0, LockMode: g.selectText("", "COMPLIANCE", "GOVERNANCE"), RemainingDays: g.Int64N(4),
		IsLockCheckedElsewhere: g.IntN(5) == 0}
	values := map[string]string{"aws:SecureTransport": strconv.FormatBool(conditions.IsSecure)}
	if address := g.selectText("", "10.1.1.1", "192.0.2.7", "2001:db8::1"); address != "" {
		conditions.SourceAddress, values["aws:SourceIp"] = netip.MustParseAddr(address), address
	}
	if g.IntN(3) > 0 {
		values["s3:prefix"] = g.generateText("a", "é", "/", "*")
		conditions.Prefix = OptionalText{values["s3:prefix"], true}
	}
	if g.IntN(2) > 0 {
		conditions.Delimiter, values["s3:delimiter"] = OptionalText{"/", true}, "/"
	}
	if conditions.LockMode != "" {
		values["s3:object-lock-mode"], values[conditionKeyNames[remainingDaysKey]] = conditions.LockMode, fmt.Sprint(conditions.RemainingDays)
	}
	return conditions, values
}

func TestEvaluationEqualsANaiveInterpreter(t *testing.T) {
	g, effectCounts := generator{rand.New(rand.NewPCG(1, 2))}, map[Effect]int{}
	for range 600 {
		statements := []naiveStatement{g.generateStatement(), g.generateStatement(), g.generateStatement()}
		document, err := json.Marshal(map[string]any{"Statement": statements})
		require.NoError(t, err)
		compiled, err := CompileBucketPolicy(document, "acme", resolveTestUser)
		require.NoError(t, err, string(document))
		for range 15 {
			action, resource := g.selectText("s3:GetObject", "s3:PutObject", "s3:ListBucket", "s3:GetBucketAcl"), "arn:aws:s3:::acme/"+g.generateText("a", "é", "/")
			conditions, values := g.generateConditions()
			expected := NoEffect
			for _, s := range statements {
				if s.matchesRequest(action, resource, "a", values, conditions.IsLockCheckedElsewhere) {
					expected = max(expected, map[string]Effect{"Allow": Allow, "Deny": Deny}[s.Effect])
				}
			}
			actual := compiled.Evaluate(Request{Action: MustFindAction(action), UserID: "id-a", Conditions: conditions}, []byte(resource))
			require.Equal(t, expected, actual, "%s on %s with %+v: %s", action, resource, conditions, document)
			effectCounts[actual]++
		}
	}
	require.Greater(t, min(effectCounts[NoEffect], effectCounts[Allow], effectCounts[Deny]), 500)
}

func FuzzCompilePolicy(f *testing.F) {
	g := generator{rand.New(rand.NewPCG(3, 4))}
	for range 20 {
		document, err := json.Marshal(map[string]any{"Statement": g.generateStatement()})
		require.NoError(f, err)
		f.Add(document, "arn:aws:s3:::acme/key")
	}
	f.Fuzz(func(t *testing.T, document []byte, resource string) {
		compiled, err := CompileBucketPolicy(document, "acme", resolveTestUser)
		if err != nil {
			return
		}
		require.True(t, json.Valid([]byte(strings.TrimPrefix(string(document), "\uFEFF"))))
		for action := range actionNames {
			// No accepted bucket policy allows a caller that is not a user.
			require.NotEqual(t, Allow, compiled.Evaluate(Request{Action: Action(action), Conditions: &Conditions{}}, []byte(resource)))
		}
	})
}
