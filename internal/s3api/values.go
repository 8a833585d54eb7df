package s3api

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"math"
	"net/http"
	"net/mail"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// parseISOTime returns microseconds since the epoch. It rounds up, so a retention is never shorter than requested.
// A time without a zone is in UTC.
func parseISOTime(text string) (int64, bool) {
	for _, layout := range []string{
		time.RFC3339, "2006-01-02T15:04:05Z0700", "20060102T150405Z0700", "2006-01-02T15:04:05", "20060102T150405", time.DateOnly,
	} {
		if parsed, err := time.Parse(layout, strings.ToUpper(text)); err == nil {
			parsed = parsed.Add(time.Microsecond - 1).UTC()
			return parsed.UnixMicro(), parsed.Year() <= 9999
		}
	}
	return 0, false
}

// formatRetentionTime keeps microseconds, so that a client can send the value back without shortening it.
func formatRetentionTime(microseconds int64) string {
	layout := "2006-01-02T15:04:05.000Z"
	if microseconds%1000 != 0 {
		layout = "2006-01-02T15:04:05.000000Z"
	}
	return time.UnixMicro(microseconds).UTC().Format(layout)
}

// parseHTTPTime returns 0 for an absent or invalid date, which HTTP requires a server to ignore.
func parseHTTPTime(text string) int64 {
	if text == "" {
		return 0
	}
	parsed, err := http.ParseTime(text)
	if err != nil {
		if parsed, err = mail.ParseDate(text); err != nil {
			return 0
		}
	}
	return max(parsed.UnixMicro(), 1)
}

// appendHTTPTime appends http.TimeFormat, several times faster than time.AppendFormat.
func appendHTTPTime(destination []byte, value time.Time) []byte {
	value = value.UTC()
	year, month, day := value.Date()
	hour, minute, second := value.Clock()
	digit := func(number int) byte { return '0' + byte(number%10) }
	destination = append(append(destination, value.Weekday().String()[:3]...), ',', ' ', digit(day/10), digit(day), ' ')
	return append(append(destination, month.String()[:3]...), ' ', digit(year/1000), digit(year/100), digit(year/10), digit(year), ' ',
		digit(hour/10), digit(hour), ':', digit(minute/10), digit(minute), ':', digit(second/10), digit(second), ' ', 'G', 'M', 'T')
}

func appendQuotedETag(destination, digest []byte, partCount uint32) []byte {
	return append(object.AppendETag(append(destination, '"'), digest, partCount), '"')
}

func formatVersionETag(version *pb.Version) string {
	return string(appendQuotedETag(make([]byte, 0, 48), version.GetEtag().GetDigest(), version.GetEtag().GetPartCount()))
}

// etagComparison is a comparison function of RFC 9110, section 8.8.3.2.
type etagComparison int

const (
	// strongComparison is that of If-Match: a weak ETag matches nothing.
	strongComparison etagComparison = iota
	// weakComparison is that of If-None-Match: the prefix W/ is ignored.
	weakComparison
)

// maxVerbatimETagCount is the length up to which a list keeps all entries, and so the fingerprint that it has in the third release.
const maxVerbatimETagCount = 16

// parseETags splits a list of ETags, with or without quotes. An empty text gives one ETag that matches nothing,
// and so does an ETag that keeps its prefix W/. In a long list, entries after the first that are too short to match are
// dropped, so that the result is no larger than text.
func parseETags(text string, comparison etagComparison) (etags []string) {
	hasWildcard, isVerbatim := false, strings.Count(text, ",") < maxVerbatimETagCount
	for start, end, isQuoted := 0, 0, false; end <= len(text); end++ {
		if end < len(text) && (isQuoted || text[end] != ',') {
			isQuoted = isQuoted != (text[end] == '"')
			continue
		}
		etag := strings.ToLower(strings.TrimSpace(text[start:end]))
		if opaque, isWeak := strings.CutPrefix(etag, "w/"); isWeak && comparison == weakComparison && strings.Trim(opaque, `"`) != "*" {
			etag = opaque
		}
		etag, start = strings.Trim(etag, `"`), end+1
		if isVerbatim || len(etags) == 0 || len(etag) >= hex.EncodedLen(md5.Size) || etag == "*" && !hasWildcard {
			etags, hasWildcard = append(etags, etag), hasWildcard || etag == "*"
		}
	}
	return etags
}

func parseETagHeader(header httpserver.Fields, name string, comparison etagComparison) []string {
	if !header.HasField(name) {
		return nil
	}
	return parseETags(header.Join(name), comparison)
}

// parsePrecondition returns the conditions of a write, or nil.
func (c *call) parsePrecondition() (*pb.Precondition, error) {
	if c.Header.HasField("if-unmodified-since") {
		return nil, object.NewError(object.NotImplemented, "If-Unmodified-Since is not implemented for %s; use If-Match.", c.operation.name)
	}
	ifMatch := parseETagHeader(c.Header, "if-match", strongComparison)
	ifNoneMatch := parseETagHeader(c.Header, "if-none-match", weakComparison)
	if ifMatch == nil && ifNoneMatch == nil {
		return nil, nil
	}
	return &pb.Precondition{IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}, nil
}

// parseReadConditions reads the four conditional headers whose names start with prefix.
func (c *call) parseReadConditions(prefix string) gateway.ReadConditions {
	var conditions gateway.ReadConditions
	for _, field := range c.Header {
		switch name, hasPrefix := strings.CutPrefix(field.Name, prefix); {
		case !hasPrefix:
		case name == "if-match":
			conditions.IfMatch = append(conditions.IfMatch, parseETags(field.Value, strongComparison)...)
		case name == "if-none-match":
			conditions.IfNoneMatch = append(conditions.IfNoneMatch, parseETags(field.Value, weakComparison)...)
		case name == "if-modified-since":
			conditions.IfModifiedSince = parseHTTPTime(field.Value)
		case name == "if-unmodified-since":
			conditions.IfUnmodifiedSince = parseHTTPTime(field.Value)
		}
	}
	return conditions
}

// parseRange returns nil unless text is a single valid byte range.
func parseRange(text string) *pb.ByteRange {
	unit, bounds, _ := strings.Cut(text, "=")
	firstText, lastText, hasHyphen := strings.Cut(bounds, "-")
	if !hasHyphen || !strings.EqualFold(strings.TrimSpace(unit), "bytes") {
		return nil
	}
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	if !isFirstValid || !isLastValid || first == nil && last == nil || first != nil && last != nil && *first > *last {
		return nil
	}
	return &pb.ByteRange{First: first, Last: last}
}

func parseRangeBound(text string) (bound *int64, isValid bool) {
	if text = strings.TrimSpace(text); text == "" {
		return nil, true
	}
	if strings.Trim(text, "0123456789") != "" {
		return nil, false
	}
	// A bound that overflows is past the end of every object; ParseUint then returns its maximum.
	value, _ := strconv.ParseUint(text, 10, 62)
	return new(int64(value)), true
}

// parseCount returns the value of name, at most maximum, or defaultValue if it is absent or empty.
func parseCount(fields httpserver.Fields, name string, defaultValue, maximum int) (int, error) {
	text := fields.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		return 0, object.NewError(object.InvalidArgument, "%s must be a non-negative integer, not %.32q.", name, text)
	}
	return int(min(value, uint64(maximum))), nil
}

func (c *call) parsePartNumber() (uint32, error) {
	number, err := parseCount(c.Query, "partNumber", 0, math.MaxInt32)
	if err != nil || number < 1 || number > object.MaxPartCount {
		return 0, object.NewError(object.InvalidArgument, "partNumber must be an integer from 1 to %d, not %.32q.", object.MaxPartCount, c.Query.Get("partNumber"))
	}
	return uint32(number), nil
}
