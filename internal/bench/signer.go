package bench

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strconv"
	"strings"
	"time"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// header has a lower-case name, and a value without surrounding or repeated spaces.
type header struct{ name, value string }

// signer encodes and signs (SigV4) the requests of one worker in reused memory.
type signer struct {
	options *Options
	// scope and mac belong to the day of the last request.
	scope string
	mac   hash.Hash

	headers               []header
	signedNames, hashText []byte
}

// appendRequestHead appends the request line and headers of r. Every header but Content-Length is signed.
func (s *signer) appendRequestHead(head []byte, r *request, host string, now time.Time) []byte {
	timestamp := now.UTC().Format("20060102T150405Z")
	if day := timestamp[:8]; !strings.HasPrefix(s.scope, day) {
		s.deriveKey(day)
	}
	s.headers = append(append(s.headers[:0], r.headers...),
		header{"host", host}, header{"x-amz-content-sha256", unsignedPayload}, header{"x-amz-date", timestamp})
	slices.SortFunc(s.headers, func(left, right header) int { return strings.Compare(left.name, right.name) })

	head = appendTexts(head, r.method, " /", r.bucket, "/", r.key)
	if r.query != "" {
		head = appendTexts(head, "?", r.query)
	}
	head = strconv.AppendInt(append(head, " HTTP/1.1\r\ncontent-length: "...), int64(len(r.body)), 10)
	canonical, names := appendTexts(s.hashText[:0], r.method, "\n/", r.bucket, "/", r.key, "\n", r.query, "\n"), s.signedNames[:0]
	for _, field := range s.headers {
		head = appendTexts(head, "\r\n", field.name, ": ", field.value)
		canonical = appendTexts(canonical, field.name, ":", field.value, "\n")
		names = appendTexts(names, ";", field.name)
	}
	canonical = appendTexts(append(append(canonical, '\n'), names[1:]...), "\n", unsignedPayload)
	digest := sha256.Sum256(canonical)
	s.signedNames, s.hashText = names, hex.AppendEncode(appendTexts(canonical[:0], "AWS4-HMAC-SHA256\n", timestamp, "\n", s.scope, "\n"), digest[:])
	s.mac.Reset()
	s.mac.Write(s.hashText)

	head = append(appendTexts(head, "\r\nauthorization: AWS4-HMAC-SHA256 Credential=", s.options.AccessKey, "/", s.scope, ", SignedHeaders="), names[1:]...)
	return append(hex.AppendEncode(append(head, ", Signature="...), s.mac.Sum(s.hashText[:0])), "\r\n\r\n"...)
}

func (s *signer) deriveKey(day string) {
	elements := []string{day, s.options.Region, "s3", "aws4_request"}
	s.scope, s.mac = strings.Join(elements, "/"), hmac.New(sha256.New, []byte("AWS4"+s.options.SecretKey))
	for _, element := range elements {
		s.mac.Write([]byte(element))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

func appendTexts(destination []byte, texts ...string) []byte {
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}
