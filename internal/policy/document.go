package policy

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// The functions of this file take bucket policies that compile. An empty document has no statements.

func decodeStatements(document []byte) (members map[string]any, statements []map[string]any) {
	value, _ := DecodeJSON(document)
	members, _ = value.(map[string]any)
	for _, element := range getElements(members["Statement"]) {
		if statement, isObject := element.(map[string]any); isObject {
			statements = append(statements, statement)
		}
	}
	return members, statements
}

func encodeStatements(members map[string]any, statements []map[string]any) []byte {
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)
	members["Statement"] = statements
	_ = encoder.Encode(members) // What was decoded encodes.
	return bytes.TrimSpace(document.Bytes())
}

// listMissingStatements returns the statements that others lacks. It ignores and removes each Sid, which could be repeated.
func listMissingStatements(statements, others []map[string]any) (missing []map[string]any) {
	removeID := func(statement map[string]any) map[string]any {
		statement = maps.Clone(statement)
		delete(statement, "Sid")
		return statement
	}
	var present []map[string]any
	for _, other := range others {
		present = append(present, removeID(other))
	}
	for _, statement := range statements {
		statement = removeID(statement)
		if !slices.ContainsFunc(present, func(other map[string]any) bool { return reflect.DeepEqual(statement, other) }) {
			missing = append(missing, statement)
		}
	}
	return missing
}

func isAllow(statement map[string]any) bool { return statement["Effect"] == "Allow" }

// getPrincipals returns the elements of the statement's Principal.
func getPrincipals(statement map[string]any) []any {
	if principals, isObject := statement["Principal"].(map[string]any); isObject {
		return getElements(principals["AWS"])
	}
	return getElements(statement["Principal"])
}

// AppendDenials returns a document with the statements of document and the Deny statements of other. If possible it is one of the two.
func AppendDenials(document, other []byte) []byte {
	members, statements := decodeStatements(document)
	otherMembers, others := decodeStatements(other)
	missing := listMissingStatements(others, statements)
	hasMissingAllow := slices.ContainsFunc(missing, isAllow)
	if missing = slices.DeleteFunc(missing, isAllow); len(missing) == 0 {
		return document
	}
	if !hasMissingAllow && len(listMissingStatements(statements, others)) == 0 {
		return other
	}
	if members == nil {
		members = otherMembers
	}
	return encodeStatements(members, append(statements, missing...))
}

// HasFurtherGeneralDenial reports whether document has a Deny for every caller that other lacks.
func HasFurtherGeneralDenial(document, other []byte) bool {
	_, statements := decodeStatements(document)
	_, others := decodeStatements(other)
	return slices.ContainsFunc(listMissingStatements(statements, others), func(statement map[string]any) bool {
		return slices.Contains(getPrincipals(statement), any("*"))
	})
}

// ReplacePrincipals returns document with each principal that is a key of replacements replaced by its value.
func ReplacePrincipals(document []byte, replacements map[string]string) []byte {
	members, statements := decodeStatements(document)
	for _, statement := range statements {
		principals, isChanged := getPrincipals(statement), false
		for index, principal := range principals {
			arn, _ := principal.(string)
			if replacement, found := replacements[arn]; found {
				principals[index], isChanged = replacement, true
			}
		}
		if isChanged && len(principals) == 1 {
			statement["Principal"] = map[string]any{"AWS": principals[0]}
		} else if isChanged {
			statement["Principal"] = map[string]any{"AWS": principals}
		}
	}
	return encodeStatements(members, statements)
}
