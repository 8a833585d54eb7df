package s3source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

const (
	digestText = "01010101010101010101010101010101"
	dateText   = "<LastModified>1970-01-01T00:00:01.234567Z</LastModified>"
)

var multipartVersion = importscan.Version{Key: "a/../b c+%", ID: "id/+", Size: 10, ETag: digestText + "-3", LastModifiedMs: 1234}

// mockService answers a request by its subresource, or else by its method. It opens no socket.
type mockService map[string]http.HandlerFunc

func (m mockService) Do(request *http.Request) (*http.Response, error) {
	name := request.Method
	for subresource := range m {
		if request.URL.Query().Has(subresource) {
			name = subresource
		}
	}
	isOfVersion := request.URL.Path == "/bucket/"+multipartVersion.Key && request.URL.Query().Get("versionId") == multipartVersion.ID
	if m[name] == nil || request.Method != http.MethodGet && request.Method != http.MethodHead || request.URL.Path != "/bucket" && !isOfVersion {
		panic(fmt.Sprintf("unexpected request %s %s", request.Method, request.URL))
	}
	recorder := httptest.NewRecorder()
	m[name](recorder, request)
	return recorder.Result(), nil
}

// sendResponse takes pairs of header names and values.
func sendResponse(status int, body string, headers ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		for index := 0; index < len(headers); index += 2 {
			writer.Header().Add(headers[index], headers[index+1])
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func sendDocument(body string) http.HandlerFunc { return sendResponse(http.StatusOK, body) }

func sendError(status int, code string) http.HandlerFunc {
	return sendResponse(status, "<Error><Code>"+code+"</Code></Error>")
}

func sendListing(children string) http.HandlerFunc {
	return sendDocument(`<ListVersionsResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Name>bucket</Name>` + children + "</ListVersionsResult>")
}

func sendHead(headers ...string) http.HandlerFunc {
	return sendResponse(http.StatusOK, "", append(headers, "ETag", quoteETag(multipartVersion), "Content-Length", "10")...)
}

func newMockService() mockService {
	return mockService{
		"versioning":  sendDocument("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
		"object-lock": sendDocument("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"),
		"tagging":     sendDocument("<Tagging><TagSet/></Tagging>"),
		"retention":   sendError(http.StatusBadRequest, noLockCode),
		"legal-hold":  sendError(http.StatusNotFound, noLockCode),
		"HEAD":        sendHead(),
		"GET": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", quoteETag(multipartVersion))
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("0123456789"))
		},
	}
}

func makeConfig(service mockService) Config {
	return Config{
		Endpoint: "http://127.0.0.1", Region: "us-east-1", Bucket: "bucket", HTTPClient: service,
		Credentials: credentials.NewStaticCredentialsProvider("access", "secret", ""),
	}
}

// openMock opens a source whose handler of one name is replaced.
func openMock(t *testing.T, name string, handler http.HandlerFunc) (*Source, mockService) {
	service := newMockService()
	service[name] = handler
	source, err := OpenSource(t.Context(), makeConfig(service))
	require.NoError(t, err)
	return source, service
}

func TestOpenSourceNeedsAnEndpointAndTheLockConfiguration(t *testing.T) {
	t.Parallel()
	service := newMockService()
	service["object-lock"] = sendError(http.StatusForbidden, "AccessDenied")
	config := makeConfig(service)
	_, err := OpenSource(t.Context(), config)
	require.ErrorContains(t, err, "AccessDenied")
	service["object-lock"] = sendDocument("")
	_, err = OpenSource(t.Context(), config)
	require.ErrorIs(t, err, errEmptyResponse)
	config.Endpoint = ""
	_, err = OpenSource(t.Context(), config)
	require.EqualError(t, err, `endpoint "" is not an http or https URL`)

	source, service := openMock(t, "object-lock", sendError(http.StatusNotFound, "ObjectLockConfigurationNotFoundError"))
	require.EqualValues(t, "Enabled", source.Versioning)
	service["retention"], service["legal-hold"] = nil, nil
	_, err = source.DescribeVersion(t.Context(), multipartVersion)
	require.NoError(t, err)
}

func TestListingKeepsDocumentOrderAndDecodesKeys(t *testing.T) {
	t.Parallel()
	entries := `<Version><Key>a+%2B%01</Key><VersionId>3</VersionId><ETag>&quot;e&quot;</ETag><Size>5</Size>` + dateText + `</Version>
		<DeleteMarker><Key>a+%2B%01</Key><VersionId>2</VersionId><ETag>ignored</ETag>` + dateText + `</DeleteMarker>
		<Version><Key>a+%2B%01</Key><ETag>f</ETag>` + dateText + `</Version>
		<IsTruncated>true</IsTruncated><NextKeyMarker>a+%5Bcache%5D</NextKeyMarker><NextVersionIdMarker>x+y</NextVersionIdMarker>`
	for encoding, expected := range map[string][2]string{"url": {"a +\x01", "a [cache]"}, "": {"a+%2B%01", "a+%5Bcache%5D"}} {
		source, _ := openMock(t, "versions", func(writer http.ResponseWriter, request *http.Request) {
			require.Equal(t, "encoding-type=url&key-marker=a+b&max-keys=7&version-id-marker=4&versions=", request.URL.Query().Encode())
			sendListing(entries+"<EncodingType>"+encoding+"</EncodingType>")(writer, request)
		})
		page, err := source.ListVersions(t.Context(), importscan.Marker{Key: "a b", VersionID: "4"}, 7)
		require.NoError(t, err)
		require.Equal(t, importscan.Page{Next: &importscan.Marker{Key: expected[1], VersionID: "x+y"}, Versions: []importscan.Version{
			{Key: expected[0], ID: "3", Size: 5, ETag: "e", LastModifiedMs: 1234},
			{Key: expected[0], ID: "2", IsDeleteMarker: true, LastModifiedMs: 1234},
			{Key: expected[0], ID: "null", ETag: "f", LastModifiedMs: 1234},
		}}, page)
	}
}

func TestListingRetriesThrottlingAndIncompleteResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		responses, requestCount := []http.HandlerFunc{
			sendError(http.StatusServiceUnavailable, "SlowDown"), sendResponse(http.StatusTooManyRequests, ""), sendDocument(""),
			sendError(http.StatusOK, "InternalError"), sendDocument("<ListVersionsResult><Version><Key>a</Key>" + dateText + "</Version>"),
			sendListing("<IsTruncated>true</IsTruncated><NextKeyMarker>b</NextKeyMarker>"),
		}, 0
		source, _ := openMock(t, "versions", func(writer http.ResponseWriter, request *http.Request) {
			responses[requestCount%len(responses)](writer, request)
			requestCount++
		})
		// These retries exceed the SDK's default quota.
		for range 50 {
			start := time.Now()
			page, err := source.ListVersions(t.Context(), importscan.Marker{}, 1000)
			require.NoError(t, err)
			require.Equal(t, importscan.Page{Next: &importscan.Marker{Key: "b"}}, page)
			require.Positive(t, time.Since(start))
		}
	})
}

func TestListingRejectsInvalidResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			handler http.HandlerFunc
			message string
		}{
			{sendDocument(""), "decode a listing"},
			{sendListing(""), "lacks IsTruncated"},
			{sendListing("<IsTruncated>true</IsTruncated>"), "does not continue it"},
			{sendListing("<IsTruncated>true</IsTruncated><NextKeyMarker>a</NextKeyMarker>"), "does not continue it"},
			{sendListing("<EncodingType>url</EncodingType><Version><Key>%</Key>" + dateText + "</Version>"), `Key "%"`},
			{sendListing("<Version><Key>b</Key></Version>"), `Key "b"`},
			{sendError(http.StatusBadRequest, "ExpiredToken"), "ExpiredToken"},
		} {
			source, _ := openMock(t, "versions", test.handler)
			_, err := source.ListVersions(t.Context(), importscan.Marker{Key: "a"}, 1000)
			require.ErrorContains(t, err, test.message)
		}
	})
}

func TestDescribeVersion(t *testing.T) {
	t.Parallel()
	source, service := openMock(t, "HEAD", sendHead("X-Amz-Meta-Camel", "x", "X-Amz-Meta-Camel", "y", "Expires", "never", "Content-Encoding", "gzip",
		"Server", "mock", "X-Amz-Checksum-Crc32", "AQIDBA==-3", "X-Amz-Storage-Class", "STANDARD_IA"))
	service["tagging"] = sendDocument("<Tagging><TagSet><Tag><Key>b</Key><Value>1</Value></Tag><Tag><Key>a</Key><Value/></Tag></TagSet></Tagging>")
	service["retention"] = sendDocument("<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1970-01-01T00:00:02.5Z</RetainUntilDate></Retention>")
	service["legal-hold"] = sendDocument("<LegalHold><Status>ON</Status></LegalHold>")
	description, err := source.DescribeVersion(t.Context(), multipartVersion)
	require.NoError(t, err)
	change, err := MakeAddition(importscan.SequencedVersion{Version: multipartVersion, Sequence: 5})
	require.NoError(t, err)
	require.Equal(t, multipartVersion, MakeListedVersion(change))
	version := description.CompleteVersion(change.Version)
	expected := &pb.Version{
		Id:   &pb.VersionID{Sequence: 5, Tag: version.Id.Tag, ForeignId: []byte(multipartVersion.ID)},
		Size: 10, LastModifiedUs: 1_234_000, PartCount: 3, Etag: &pb.ETag{Digest: bytes.Repeat([]byte{1}, 16), PartCount: 3},
		Checksum: &pb.Checksum{Algorithm: checksum.CRC32, Value: []byte{1, 2, 3, 4}, IsComposite: true},
		Attributes: &pb.ObjectAttributes{
			Headers: []*pb.Attribute{
				{Name: "content-encoding", Value: []byte("gzip")}, {Name: "expires", Value: []byte("never")}, {Name: "x-amz-meta-camel", Value: []byte("x,y")},
			},
			Tags:      []*pb.Attribute{{Name: "a"}, {Name: "b", Value: []byte("1")}},
			Retention: &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: 2_500_000},
			LegalHold: pb.LegalHold_LEGAL_HOLD_ON, StorageClass: pb.StorageClass_STORAGE_CLASS_STANDARD_IA,
		},
	}
	require.True(t, expected.EqualVT(version), "version: %v", version)

	marker := importscan.Version{Key: "other", ID: "null", IsDeleteMarker: true, LastModifiedMs: 1}
	change, err = MakeAddition(importscan.SequencedVersion{Version: marker, Sequence: 5})
	require.NoError(t, err)
	require.Equal(t, marker, MakeListedVersion(change))
	expected = &pb.Version{Id: &pb.VersionID{Sequence: 5, IsNull: true}, IsDeleteMarker: true, LastModifiedUs: 1000}
	require.True(t, expected.EqualVT(change.Version), "version: %v", change.Version)
}

func TestDescribeVersionClassifiesFailures(t *testing.T) {
	t.Parallel()
	denied := sendError(http.StatusForbidden, "AccessDenied")
	for index, test := range []struct {
		name    string
		handler http.HandlerFunc
		// expected is nil for a failure that must stop the pass.
		expected error
	}{
		{"tagging", denied, nil}, {"retention", denied, nil}, {"legal-hold", denied, nil},
		{"retention", sendDocument(""), nil}, {"legal-hold", sendDocument(""), nil},
		{"tagging", sendError(http.StatusNotFound, "NoSuchBucket"), nil},
		{"tagging", sendError(http.StatusBadRequest, "ExpiredToken"), nil},
		{"tagging", sendError(http.StatusNotFound, "NoSuchVersion"), ErrVersionGone},
		{"HEAD", sendResponse(http.StatusNotFound, ""), ErrVersionGone},
		{"HEAD", sendResponse(http.StatusMethodNotAllowed, ""), ErrVersionGone},
		{"HEAD", sendHead("ETag", "other"), ErrVersionGone},
		{"HEAD", sendResponse(http.StatusBadRequest, ""), ErrUnsupported},
		{"HEAD", sendHead("X-Amz-Missing-Meta", "1"), ErrUnsupported},
		{"HEAD", sendHead("X-Amz-Checksum-Sha256", "AQID"), ErrUnsupported},
		{"retention", sendDocument("<Retention><Mode>OTHER</Mode></Retention>"), ErrUnsupported},
		{"legal-hold", sendDocument("<LegalHold><Status>OTHER</Status></LegalHold>"), ErrUnsupported},
	} {
		source, _ := openMock(t, test.name, test.handler)
		_, err := source.DescribeVersion(t.Context(), multipartVersion)
		require.ErrorContains(t, err, `version id/+ of key "a/../b c+%"`, "case %d", index)
		for _, class := range []error{ErrVersionGone, ErrUnsupported} {
			require.Equal(t, errors.Is(test.expected, class), errors.Is(err, class), "case %d: %v", index, err)
		}
	}
	for _, text := range []string{"", "0x8D", digestText + "0", digestText + "-", digestText + "-0", digestText + "-10001", strings.Repeat("A", 32)} {
		_, err := parseETag(text)
		require.ErrorIs(t, err, ErrUnsupported, text)
	}
}

func TestPartsAreListedAndRead(t *testing.T) {
	t.Parallel()
	sendParts := func(parts string) http.HandlerFunc {
		return sendDocument("<GetObjectAttributesResponse><ETag>" + multipartVersion.ETag + "</ETag><ObjectParts><IsTruncated>true</IsTruncated>" +
			parts + "</ObjectParts></GetObjectAttributesResponse>")
	}
	sendPagesWithGaps := func(writer http.ResponseWriter, request *http.Request) {
		sendParts(map[string]string{
			"":  "<Part><PartNumber>2</PartNumber><Size>4</Size></Part><Part><PartNumber>5</PartNumber><Size>6</Size></Part>",
			"5": "<Part><PartNumber>9</PartNumber><Size>0</Size></Part>",
		}[request.Header.Get("X-Amz-Part-Number-Marker")])(writer, request)
	}
	sendPartHead := func(writer http.ResponseWriter, request *http.Request) {
		number, _ := strconv.Atoi(request.URL.Query().Get("partNumber"))
		sendResponse(http.StatusPartialContent, "", "Content-Length", []string{"4", "6", "0"}[number-1])(writer, request)
	}
	for _, handlers := range [][2]http.HandlerFunc{
		{sendPagesWithGaps, nil}, {sendParts(""), sendPartHead}, {sendError(http.StatusNotImplemented, "NotImplemented"), sendPartHead},
		{sendParts(strings.Repeat("<Part><PartNumber>1</PartNumber><Size>36</Size></Part>", 3)), sendPartHead},
	} {
		source, service := openMock(t, "attributes", handlers[0])
		service["HEAD"] = handlers[1]
		parts, err := source.ListParts(t.Context(), multipartVersion, 3)
		require.NoError(t, err)
		require.Equal(t, []Part{{0, 4}, {4, 6}, {10, 0}}, parts)
		for index, expected := range []string{"0123", "456789", ""} {
			body, err := source.ReadPart(t.Context(), multipartVersion, parts[index])
			require.NoError(t, err)
			data, err := io.ReadAll(body)
			require.NoError(t, errors.Join(err, body.Close()))
			require.Equal(t, expected, string(data))
		}
	}
	source, _ := openMock(t, "attributes", sendParts(""))
	_, err := source.ListParts(t.Context(), multipartVersion, 3)
	require.ErrorContains(t, err, "its parts have 30 bytes, expected 10")
}

func TestReadPartRejectsOtherBytes(t *testing.T) {
	t.Parallel()
	for message, handler := range map[string]http.HandlerFunc{
		ErrVersionGone.Error():    sendError(http.StatusPreconditionFailed, "PreconditionFailed"),
		"GetObject returns ETag":  sendHead("ETag", "other"),
		"it is archived":          sendError(http.StatusForbidden, "InvalidObjectState"),
		`expected "bytes 4-9/10"`: sendHead("Content-Length", "6", "Content-Range", "bytes 0-5/10"),
		"returns 10 bytes":        sendHead(),
	} {
		source, _ := openMock(t, "GET", handler)
		_, err := source.ReadPart(t.Context(), multipartVersion, Part{4, 6})
		require.ErrorContains(t, err, message)
	}
}

func TestVersionRequestRetriesThrottlingAndMarksAShortBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		responses := []http.HandlerFunc{sendError(http.StatusServiceUnavailable, "SlowDown"), sendResponse(http.StatusTooManyRequests, ""), sendHead()}
		source, service := openMock(t, "GET", func(writer http.ResponseWriter, request *http.Request) {
			require.Contains(t, request.Header.Get("Authorization"), "x-amz-checksum-mode")
			responses[0](writer, request)
			responses = responses[1:]
		})
		_, body, err := source.OpenVersion(t.Context(), multipartVersion, true)
		require.NoError(t, errors.Join(err, body.Close()))
		require.Empty(t, responses)

		service["GET"] = sendError(http.StatusServiceUnavailable, "SlowDown")
		_, _, err = source.OpenVersion(t.Context(), multipartVersion, true)
		require.True(t, IsThrottled(err), err)
		service["tagging"] = sendError(http.StatusOK, "InternalError")
		_, err = source.RereadVersion(t.Context(), multipartVersion)
		require.ErrorContains(t, err, `the document is a "Error", expected a Tagging`)

		_, err = io.ReadAll(markedBody{io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))})
		require.ErrorAs(t, err, &BodyError{})
		require.NotErrorIs(t, err, io.ErrUnexpectedEOF, "the write path would take that for the end of the body")
	})
}
