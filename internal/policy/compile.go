package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// S3ResourcePrefix precedes the bucket name in an ARN.
const S3ResourcePrefix = "arn:aws:s3:::"

// maxSearchCost bounds the part of a document's evaluation that is quadratic.
const maxSearchCost = 1 << 10

// ErrPublicAccess marks a bucket policy that allows every caller.
var ErrPublicAccess = errors.New(`the Principal "*" is accepted only with Deny, because public access is blocked`)

// UserResolver returns the ID of the user that a Principal element names.
type UserResolver func(arn string) (userID string, err error)

// CompileIdentityPolicy compiles the policy of a user or a session.
func CompileIdentityPolicy(document []byte) (*Policy, error) {
	return (&compiler{}).compileDocument(document)
}

// CompileBucketPolicy compiles the policy of the named bucket.
func CompileBucketPolicy(document []byte, bucket string, resolveUser UserResolver) (*Policy, error) {
	return (&compiler{bucket: bucket, resolveUser: resolveUser}).compileDocument(document)
}

// CheckNewIdentityPolicy is CompileIdentityPolicy for a document that a client sends. It also refuses malformed ARNs.
func CheckNewIdentityPolicy(document []byte) error {
	_, err := (&compiler{isNew: true}).compileDocument(document)
	return err
}

// CheckNewBucketPolicy is CompileBucketPolicy for a document that a client sends. It also refuses statements that cannot match.
func CheckNewBucketPolicy(document []byte, bucket string, resolveUser UserResolver) error {
	_, err := (&compiler{isNew: true, bucket: bucket, resolveUser: resolveUser}).compileDocument(document)
	return err
}

type compiler struct {
	isNew bool
	// bucket is empty for an identity policy.
	bucket       string
	resolveUser  UserResolver
	statementIDs []string
	searchCost   int
}

func (c *compiler) compileDocument(document []byte) (*Policy, error) {
	if len(document) > MaxSize {
		return nil, fmt.Errorf("the policy has %d bytes; the limit is %d", len(document), MaxSize)
	}
	value, err := DecodeJSON(document)
	if err != nil {
		return nil, err
	}
	members, err := getMembers(value, "the policy", "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	// The two versions differ only in variables.
	if version, found := members["Version"]; found && version != "2012-10-17" && version != "2008-10-17" {
		return nil, fmt.Errorf("the Version is %.32q, expected 2012-10-17", fmt.Sprint(version))
	}
	if _, err := getOptionalText(members, "Id"); err != nil {
		return nil, err
	}
	compiled := &Policy{}
	for index, element := range getElements(members["Statement"]) {
		s, err := c.compileStatement(element)
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
		compiled.statements = append(compiled.statements, s)
	}
	if len(compiled.statements) == 0 {
		return nil, errors.New("the policy has no Statement")
	}
	if c.searchCost > maxSearchCost {
		return nil, fmt.Errorf("the patterns have %d bytes in parts that follow a * and contain a ?; the limit is %d", c.searchCost, maxSearchCost)
	}
	compiled.measureStatements(len(document))
	return compiled, nil
}

func (c *compiler) compileStatement(value any) (s statement, _ error) {
	names := []string{"Sid", "Effect", "Action", "Resource", "Condition"}
	if c.bucket != "" {
		names = append(names, "Principal")
	}
	members, err := getMembers(value, "the statement", names...)
	if err != nil {
		return s, err
	}
	id, err := getOptionalText(members, "Sid")
	if err != nil {
		return s, err
	}
	if id != "" && slices.Contains(c.statementIDs, id) {
		return s, fmt.Errorf("the Sid %.64q is repeated", id)
	}
	c.statementIDs = append(c.statementIDs, id)
	switch members["Effect"] {
	case "Allow":
		s.effect = Allow
	case "Deny":
		s.effect = Deny
	default:
		return s, errors.New("the Effect must be Allow or Deny")
	}
	for _, compileElement := range []func(*statement, map[string]any) error{c.addActions, c.addResources, c.addConditions, c.addUsers, c.checkApplicability} {
		if err := compileElement(&s, members); err != nil {
			return s, err
		}
	}
	return s, nil
}

func (c *compiler) addActions(s *statement, members map[string]any) error {
	servicePrefix := ""
	if c.bucket != "" {
		servicePrefix = "s3:"
	}
	texts, err := getTexts(members["Action"], "Action")
	for _, text := range texts {
		if !s.actions.addMatches(text, servicePrefix) {
			return fmt.Errorf("the Action %.64q matches no implemented action", text)
		}
	}
	return err
}

func (c *compiler) addResources(s *statement, members map[string]any) error {
	texts, err := getTexts(members["Resource"], "Resource")
	for _, text := range texts {
		if text != "*" && (!strings.HasPrefix(text, "arn:") || strings.Count(text, ":") < 5) {
			return fmt.Errorf(`the Resource %.128q is neither an ARN nor "*"`, text)
		}
		if err := checkARN(text); err != nil && c.isNew {
			return err
		}
		// Otherwise a mistyped name would disable a Deny.
		if bucketPart, _, _ := strings.Cut(text, "/"); c.bucket != "" && !compilePattern(bucketPart).matchesText([]byte(S3ResourcePrefix+c.bucket)) {
			return fmt.Errorf("the Resource %.128q is outside %s%s", text, S3ResourcePrefix, c.bucket)
		}
		compiled := compilePattern(text)
		s.resources, c.searchCost = append(s.resources, compiled), c.searchCost+compiled.getSearchCost()
	}
	return err
}

func (c *compiler) addConditions(s *statement, members map[string]any) error {
	value, found := members["Condition"]
	if !found {
		return nil
	}
	keysByOperator, isObject := value.(map[string]any)
	if !isObject {
		return errors.New("the Condition must be a JSON object")
	}
	for _, operatorName := range slices.Sorted(maps.Keys(keysByOperator)) {
		valuesByKey, _ := keysByOperator[operatorName].(map[string]any)
		if len(valuesByKey) == 0 {
			return fmt.Errorf("the condition operator %.64q needs a JSON object with a key", operatorName)
		}
		for _, keyName := range slices.Sorted(maps.Keys(valuesByKey)) {
			values, err := getTexts(valuesByKey[keyName], "condition value")
			if err != nil {
				return err
			}
			compiled, err := compileCondition(operatorName, keyName, values)
			if err != nil {
				return err
			}
			for _, valuePattern := range compiled.patterns {
				c.searchCost += valuePattern.getSearchCost()
			}
			s.conditions = append(s.conditions, compiled)
		}
	}
	return nil
}

func (c *compiler) addUsers(s *statement, members map[string]any) error {
	if c.bucket == "" {
		return nil
	}
	value := members["Principal"]
	if value != "*" {
		principals, err := getMembers(value, "the Principal", "AWS")
		if err != nil {
			return err
		}
		value = principals["AWS"]
	}
	arns, err := getTexts(value, "Principal")
	if slices.Contains(arns, "*") {
		if s.effect == Allow {
			return ErrPublicAccess
		}
		return nil
	}
	for _, arn := range arns {
		userID, err := c.resolveUser(arn)
		if err != nil {
			return err
		}
		s.userIDs = append(s.userIDs, userID)
	}
	return err
}

func getMembers(value any, description string, allowedNames ...string) (map[string]any, error) {
	members, isObject := value.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("%s must be a JSON object", description)
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if !slices.Contains(allowedNames, name) {
			return nil, fmt.Errorf("the element %.64q of %s is not implemented; supported: %s", name, description, strings.Join(allowedNames, ", "))
		}
	}
	return members, nil
}

func getOptionalText(members map[string]any, name string) (string, error) {
	value, found := members[name]
	text, isText := value.(string)
	if found && !isText {
		return "", fmt.Errorf("the %s must be a string", name)
	}
	return text, nil
}

// getElements treats a single value as an array of one.
func getElements(value any) []any {
	if elements, isArray := value.([]any); isArray || value == nil {
		return elements
	}
	return []any{value}
}

// getTexts returns at least one text, or an error.
func getTexts(value any, name string) (texts []string, _ error) {
	for _, element := range getElements(value) {
		switch element := element.(type) {
		case string:
			if strings.Contains(element, "${") {
				return nil, fmt.Errorf("the %s %.64q has a variable, which is not implemented", name, element)
			}
			texts = append(texts, element)
		case json.Number:
			texts = append(texts, element.String())
		case bool:
			texts = append(texts, strconv.FormatBool(element))
		default:
			return nil, fmt.Errorf("the %s must be a string or an array of strings", name)
		}
	}
	if len(texts) == 0 {
		return nil, fmt.Errorf("the %s is missing or empty", name)
	}
	return texts, nil
}
