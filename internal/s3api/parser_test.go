package s3api

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const testETag = "d41d8cd98f00b204e9800998ecf8427e"

func listCompleteVariants() []string {
	const part = `<Part><PartNumber>7</PartNumber><ETag>"` + testETag + `"</ETag><ChecksumCRC32>AAAAAQ==</ChecksumCRC32></Part>`
	const plain = "<CompleteMultipartUpload>" + part + "</CompleteMultipartUpload>"
	return []string{
		plain,
		strings.ReplaceAll(plain, `"`, ""),
		strings.ReplaceAll(plain, `"`, "&quot;"),
		strings.ReplaceAll(plain, `"`, "&#34;"),
		strings.ReplaceAll(plain, `"`, "&#x22;"),
		strings.ReplaceAll(plain, "><", ">\r\n  <") + "\r\n",
		strings.Replace(plain, ">", xmlNamespace+">", 1),
		strings.Replace(plain, ">7<", ">\n 007 <", 1),
		strings.Replace(plain, testETag, "<![CDATA["+testETag+"]]>", 1),
		strings.Replace(plain, "<Part>", "<!-- first --><Part><ChecksumSHA1/>", 1),
		strings.NewReplacer("</", "</s3:", "<", "<s3:").Replace(strings.Replace(plain, ">", ` xmlns:s3="urn:s3">`, 1)),
		xmlDeclaration + "\n" + plain,
		byteOrderMark + `<?xml version='1.0' encoding='utf-8' standalone='yes'?>` + plain,
	}
}

func TestCompleteBodyVariantsAreEquivalent(t *testing.T) {
	for _, body := range listCompleteVariants() {
		parts, err := parseCompletedParts([]byte(body))
		require.NoError(t, err, body)
		require.Equal(t, []gateway.CompletedPart{{Number: 7, ETag: testETag, Checksum: []byte{0, 0, 0, 1}}}, parts, body)
	}
}

func TestInvalidDocumentsAreRefused(t *testing.T) {
	plain := listCompleteVariants()[0]
	wrap := func(content string) string {
		return "<CompleteMultipartUpload>" + content + "</CompleteMultipartUpload>"
	}
	for body, expected := range map[string]object.Code{
		"":                                       malformedXML,
		wrap(""):                                 malformedXML,
		plain[:len(plain)-1]:                     malformedXML,
		plain + plain:                            malformedXML,
		plain + "text":                           malformedXML,
		"<Delete/>":                              malformedXML,
		`<!DOCTYPE a [<!ENTITY b "c">]>` + plain: malformedXML,
		`<?xml version="1.0" encoding="ISO-8859-1"?><!--é-->` + plain: malformedXML,
		wrap(strings.Repeat("<a>", 16) + strings.Repeat("</a>", 16)):  malformedXML,
		wrap(strings.Repeat("<a/>", maxXMLElementCount)):              malformedXML,
		wrap("<Part><PartNumber>1</PartNumber></Part>"):               malformedXML,
		strings.Replace(plain, "<ETag>", "<ETag>0</ETag><ETag>", 1):   malformedXML,
		strings.Replace(plain, ">7<", ">4294967303<", 1):              object.InvalidArgument,
		strings.Replace(plain, "AAAAAQ==", "AA==", 1):                 object.InvalidPart,
		strings.ReplaceAll(plain, "ChecksumCRC32", "ChecksumSHA3"):    object.NotImplemented,
	} {
		_, err := parseCompletedParts([]byte(body))
		require.ErrorIs(t, err, expected, "%.200s", body)
	}
}

func TestAttributesOfAnElementAreLimited(t *testing.T) {
	_, err := parseXML([]byte("<Key" + strings.Repeat(` a=""`, maxXMLAttributeCount+1) + "/>"))
	require.ErrorIs(t, err, malformedXML)
	_, err = parseXML([]byte(`<Key a="">` + strings.Repeat("=", object.MaxKeySize) + "</Key>"))
	require.NoError(t, err)
}

func TestETagListKeepsOnlyEntriesThatCanMatch(t *testing.T) {
	etag, filler := strings.Repeat("a", 32), strings.Repeat(",", 10_000)
	require.Equal(t, []string{""}, parseETags(filler, strongComparison))
	require.Equal(t, []string{"", etag, "*", etag + "-2"}, parseETags(filler+etag+strings.Repeat(",*,b", 1000)+`, W/"`+etag+`-2"`, weakComparison))
}

func TestShortETagListKeepsTheEntriesOfItsStoredFingerprint(t *testing.T) {
	require.Equal(t, []string{"a", "b", "*", "*"}, parseETags(`"a", "b", *, *`, strongComparison))
}

// FuzzCompleteBody checks that the fast path agrees with the general parser on all that it accepts.
func FuzzCompleteBody(f *testing.F) {
	for _, body := range listCompleteVariants() {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		expected, err := decodeCompletedParts([]byte(body))
		if parts, ok := scanCompletedParts(body); ok && len(parts) > 0 {
			require.NoError(t, err)
			require.Equal(t, expected, parts)
		}
	})
}

func parseLifecycleText(text string) ([]*pb.LifecycleRule, error) {
	root, err := parseXML([]byte(text), "LifecycleConfiguration")
	if err != nil {
		return nil, err
	}
	return parseLifecycle(root)
}

func formatLifecycleRule(content string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + content + "</Rule></LifecycleConfiguration>"
}

const (
	testExpiration = "<Expiration><Days>30</Days></Expiration>"
	testAbort      = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	testTag        = "<Tag><Key>k</Key><Value>v&amp;</Value></Tag>"
	testFullRule   = "<Filter><And><Prefix> a/</Prefix>" + testTag + "<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>" +
		"<Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays><NewerNoncurrentVersions>4</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
)

func TestLifecycleRulesAreParsed(t *testing.T) {
	rules, err := parseLifecycleText(formatLifecycleRule(testFullRule))
	require.NoError(t, err)
	require.Equal(t, []*pb.LifecycleRule{{
		Id: "rule-1", IsEnabled: true, Prefix: new(" a/"), Tags: []*pb.Attribute{{Name: "k", Value: []byte("v&")}},
		SizeGreaterThan: new(int64(0)), SizeLessThan: new(int64(9)), NoncurrentDays: 3, NewerNoncurrentVersions: 4,
		ExpirationDateUs: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(),
	}}, rules)

	for content, expected := range map[string]object.Code{
		"": object.InvalidRequest,
		"<Expiration><Days>0</Days></Expiration>":                                                            object.InvalidArgument,
		"<Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>":                                         object.InvalidArgument,
		"<Expiration><Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>": malformedXML,
		"<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>":                        object.NotImplemented,
		"<Filter>" + testTag + "</Filter>" + testAbort:                                                       object.InvalidRequest,
		// Each of these would expire the whole bucket if its filter were ignored.
		"<Filter><prefix>a</prefix></Filter>" + testExpiration:                object.NotImplemented,
		"<Filter>logs/</Filter>" + testExpiration:                             malformedXML,
		"<Filter><Prefix>a</Prefix>" + testTag + "</Filter>" + testExpiration: malformedXML,
		"<Prefix/><Filter><Prefix>a</Prefix></Filter>" + testExpiration:       malformedXML,
	} {
		_, err := parseLifecycleText(formatLifecycleRule(content))
		require.ErrorIs(t, err, expected, content)
	}
}

// FuzzLifecycle checks that a configuration that was accepted means the same after a GET and a PUT.
func FuzzLifecycle(f *testing.F) {
	for _, content := range []string{
		testFullRule, "<Prefix/>" + testExpiration + testAbort, "<ID>a</ID><Filter>" + testTag + "</Filter>" + testExpiration,
		"<Filter/><Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>",
	} {
		f.Add(formatLifecycleRule(content))
	}
	f.Fuzz(func(t *testing.T, text string) {
		rules, err := parseLifecycleText(text)
		if err != nil {
			require.NotEqual(t, object.InternalError, getClientCode(err))
			return
		}
		var w xmlWriter
		w.startDocument("LifecycleConfiguration")
		for _, rule := range rules {
			w.writeLifecycleRule(rule)
		}
		reparsed, err := parseLifecycleText(string(w.finishDocument()))
		require.NoError(t, err)
		require.Equal(t, rules, reparsed)
	})
}

func TestRetentionTimeIsNeverShortened(t *testing.T) {
	for text, expected := range map[string]string{
		"2034-01-02T03:04:05Z":           "2034-01-02T03:04:05.000Z",
		"2034-01-02t04:04:05.25+01:00":   "2034-01-02T03:04:05.250Z",
		"2034-01-02T03:04:05+0000":       "2034-01-02T03:04:05.000Z",
		"2034-01-02T03:04:05.123456Z":    "2034-01-02T03:04:05.123456Z",
		"2034-01-02T03:04:05.1234561Z":   "2034-01-02T03:04:05.123457Z",
		"9999-12-31T23:59:59.9999999Z":   "",
		"2034-01-02T03:04:05":            "2034-01-02T03:04:05.000Z",
		"Mon, 02 Jan 2034 03:04:05 CEST": "",
	} {
		microseconds, ok := parseISOTime(text)
		if require.Equal(t, expected != "", ok, text); ok {
			require.Equal(t, expected, formatRetentionTime(microseconds))
		}
	}
}

func formatRange(byteRange *pb.ByteRange) string {
	if byteRange == nil {
		return ""
	}
	formatBound := func(bound *int64) string {
		if bound == nil {
			return ""
		}
		return fmt.Sprint(*bound)
	}
	return "bytes=" + formatBound(byteRange.First) + "-" + formatBound(byteRange.Last)
}

func TestParseRange(t *testing.T) {
	for text, expected := range map[string]string{
		"bytes=0-0": "bytes=0-0", "Bytes= 5 -": "bytes=5-", "bytes=-5": "bytes=-5", "bytes=1-99999999999999999999": "bytes=1-4611686018427387903",
		"": "", "bytes=-": "", "bytes=2-1": "", "bytes=0-1,3-4": "", "bytes=+1-2": "", "bytes=--1": "", "items=0-1": "", "bytes=1x1-": "",
	} {
		require.Equal(t, expected, formatRange(parseRange(text)), text)
	}
}

func FuzzParseRange(f *testing.F) {
	for _, text := range []string{"bytes=0-9", "bytes=-9", "bytes=9223372036854775808-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed := parseRange(text)
		require.Equal(t, parsed, parseRange(formatRange(parsed)))
		require.GreaterOrEqual(t, min(parsed.GetFirst(), parsed.GetLast()), int64(0))
	})
}

func TestParseSourceName(t *testing.T) {
	name, err := parseSourceName("/bucket/a+b%2Bc=&%3F//../d?versionId=null")
	require.NoError(t, err)
	require.Equal(t, []string{"bucket", "a b+c=&?//../d", "null"}, []string{name.Bucket, name.Key, name.VersionID})
	for _, text := range []string{"", "bucket", "bucket/", "bucket/%zz", "bucket/key?versionId=", "bucket/key?acl"} {
		_, err := parseSourceName(text)
		require.ErrorIs(t, err, object.InvalidArgument, text)
	}
}

// FuzzWriteText checks that any text stays text for a strict XML parser.
func FuzzWriteText(f *testing.F) {
	for _, text := range []string{"</a>&amp;]]>", "line\r\n\t", "ü日本💾\uFFFD", "\x01\xff\uFFFF"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var w xmlWriter
		var decoded string
		w.writeText("a", replaceControlCharacters(text))
		require.NoError(t, xml.Unmarshal(w.bytes, &decoded))
		require.Equal(t, replaceControlCharacters(text), decoded)
		require.True(t, utf8.Valid(appendEscaped(nil, text)))
	})
}

func TestWriteTimeMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w xmlWriter
	for microseconds := int64(0); microseconds < 3e15; microseconds += random.Int64N(2e11) {
		w.bytes = w.bytes[:0]
		w.writeTime("a", microseconds)
		require.Equal(t, time.UnixMicro(microseconds).UTC().Format("<a>2006-01-02T15:04:05.000Z</a>"), string(w.bytes))
	}
}

func TestHTTPTimeMatchesTheStandardLibrary(t *testing.T) {
	for value := time.Unix(0, 0).In(time.FixedZone("", 3600)); value.Year() < 9999; value = value.Add(10007*time.Hour + 61*time.Second) {
		require.Equal(t, value.UTC().Format(http.TimeFormat), string(appendHTTPTime(nil, value)))
	}
}

func BenchmarkParseCompleteBody(b *testing.B) {
	var parts strings.Builder
	for number := range object.MaxPartCount {
		fmt.Fprintf(&parts, "<Part><ETag>&#34;%s&#34;</ETag><PartNumber>%d</PartNumber></Part>", testETag, number+1)
	}
	body := []byte("<CompleteMultipartUpload>" + parts.String() + "</CompleteMultipartUpload>")
	for name, parse := range map[string]func([]byte) ([]gateway.CompletedPart, error){"fast": parseCompletedParts, "general": decodeCompletedParts} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := parse(body)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkWriteListPage(b *testing.B) {
	entries := make([]*pb.ListEntry, gateway.MaxPageSize)
	for index := range entries {
		entries[index] = &pb.ListEntry{
			Key: fmt.Appendf(nil, "images/agent-0001/2027-01-07/image-%06d", index), Size: 5 << 30,
			EtagDigest: make([]byte, 16), EtagPartCount: 640, LastModifiedUs: 1.8e15 + int64(index)*1e7,
		}
	}
	w := listWriter{new(xmlWriter), true}
	b.ReportAllocs()
	for b.Loop() {
		w.startDocument("ListBucketResult")
		w.writeObjects(entries, false)
	}
}
