package auth

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
)

func appendLines(text []byte, lines ...string) []byte {
	for _, line := range lines {
		text = append(append(text, line...), '\n')
	}
	return text
}

func appendCanonicalRequest(text []byte, request *Request, signature *signatureV4, path string) []byte {
	text = appendLines(text, request.Method, path)
	text = append(appendCanonicalQuery(text, request.Query, signature.isPresigned), '\n')
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		value := request.Header.Join(name)
		if value == "" && name == "expect" && !request.Header.HasField(name) {
			// A proxy that answers the expectation itself removes the header, for which HTTP defines only this value.
			value = "100-continue"
		}
		text = append(appendCollapsed(append(append(text, name...), ':'), value), '\n')
	}
	return append(appendLines(text, "", signature.signedHeaders), signature.payloadHash...)
}

func appendCanonicalQuery(text []byte, query httpserver.Fields, isPresigned bool) []byte {
	var storage [8]httpserver.Field
	encoded := storage[:0]
	for _, parameter := range query {
		if !isPresigned || parameter.Name != "X-Amz-Signature" {
			encoded = append(encoded, httpserver.Field{Name: encodeURI(parameter.Name, false), Value: encodeURI(parameter.Value, false)})
		}
	}
	for index := 1; index < len(encoded); index++ {
		// Most clients send the parameters in order.
		if encoded[index-1].Name >= encoded[index].Name {
			slices.SortFunc(encoded, compareFields)
			break
		}
	}
	for index, parameter := range encoded {
		if index > 0 {
			text = append(text, '&')
		}
		text = append(append(append(text, parameter.Name...), '='), parameter.Value...)
	}
	return text
}

func compareFields(left, right httpserver.Field) int {
	return cmp.Or(strings.Compare(left.Name, right.Name), strings.Compare(left.Value, right.Value))
}

// appendCollapsed appends value with each run of spaces and tabs reduced to one space.
func appendCollapsed(text []byte, value string) []byte {
	if !strings.Contains(value, "  ") && !strings.Contains(value, "\t") {
		return append(text, value...)
	}
	words := strings.FieldsFunc(value, func(character rune) bool { return character == ' ' || character == '\t' })
	return append(text, strings.Join(words, " ")...)
}

// EncodePath percent-encodes every byte of path but "/" and the unreserved characters of RFC 3986.
func EncodePath(path string) string { return encodeURI(path, true) }

// AppendEncodedPath appends the result of EncodePath.
func AppendEncodedPath[Text string | []byte](destination []byte, path Text) []byte {
	return appendEncoded(destination, path, true)
}

func encodeURI(text string, keepsSlash bool) string {
	if countLiterals(text, keepsSlash) == len(text) {
		return text
	}
	return string(appendEncoded(make([]byte, 0, 256), text, keepsSlash))
}

func appendEncoded[Text string | []byte](destination []byte, text Text, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for {
		count := countLiterals(text, keepsSlash)
		if destination = append(destination, text[:count]...); count == len(text) {
			return destination
		}
		destination, text = append(destination, '%', digits[text[count]>>4], digits[text[count]&15]), text[count+1:]
	}
}

// countLiterals returns the length of the prefix that needs no encoding.
func countLiterals[Text string | []byte](text Text, keepsSlash bool) (count int) {
	isLiteral := &isQueryLiteral
	if keepsSlash {
		isLiteral = &isPathLiteral
	}
	for count < len(text) && isLiteral[text[count]] {
		count++
	}
	return count
}

const unreservedCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_.~"

var isQueryLiteral, isPathLiteral = makeCharacterSet(unreservedCharacters), makeCharacterSet(unreservedCharacters + "/")

func makeCharacterSet(characters string) (isMember [256]bool) {
	for _, character := range []byte(characters) {
		isMember[character] = true
	}
	return isMember
}
