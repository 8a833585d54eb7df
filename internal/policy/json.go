package policy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"
)

// maxDepth is that of a value in a condition.
const maxDepth = 7

// DecodeJSON returns the one value in content, as map[string]any, []any, string, json.Number, bool or nil. Unlike
// json.Unmarshal it refuses a repeated member, of which another reader might take the other value.
func DecodeJSON(content []byte) (any, error) {
	if !utf8.Valid(content) {
		return nil, errors.New("the text is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	decoder.UseNumber()
	value, err := decodeValue(decoder, 0)
	if err != nil {
		return nil, fmt.Errorf("the text is not valid JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the text continues after its JSON value")
	}
	return value, nil
}

func decodeValue(decoder *json.Decoder, depth int) (value any, err error) {
	token, err := decoder.Token()
	delimiter, isNested := token.(json.Delim)
	switch {
	case !isNested:
		return token, err
	case depth == maxDepth:
		return nil, fmt.Errorf("it has more than %d levels", maxDepth)
	case delimiter == '[':
		value, err = decodeElements(decoder, depth+1)
	default:
		value, err = decodeMembers(decoder, depth+1)
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return value, err
}

func decodeElements(decoder *json.Decoder, depth int) ([]any, error) {
	elements := []any{}
	for decoder.More() {
		element, err := decodeValue(decoder, depth)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}

func decodeMembers(decoder *json.Decoder, depth int) (map[string]any, error) {
	members := map[string]any{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		name, _ := token.(string)
		if _, isRepeated := members[name]; isRepeated {
			return nil, fmt.Errorf("the member %.64q is repeated", name)
		}
		if members[name], err = decodeValue(decoder, depth); err != nil {
			return nil, err
		}
	}
	return members, nil
}
