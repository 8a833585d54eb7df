package s3api

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"encoding/xml"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The servers in this file have no gateway, so a request that reached it would get no response.
// That shows that a refused request changes nothing.

const testSecret = "secret-of-the-test-key"

var testTime = time.Date(2040, 1, 2, 3, 4, 5, 0, time.UTC)

// testCluster has the key "root", which may do anything, and gives any other key no grant.
type testCluster struct{ now time.Time }

func (testCluster) GetPrincipal(_ context.Context, id, _ string) (*authorization.Principal, error) {
	key := &pb.AccessKey{Id: id, Secret: testSecret}
	if id == "root" {
		key.Grants = []*pb.Grant{{Bucket: "*", Actions: []string{"*"}}}
	}
	return &authorization.Principal{Key: key}, nil
}

func (testCluster) ConfirmAccessRecords(context.Context) error { return nil }

func (testCluster) ConfirmTime(context.Context) error { return nil }

func (testCluster) GetAccessTracker() *accesscache.Tracker { return &accesscache.Tracker{} }

func (c testCluster) GetTime() *pb.CommandTime { return &pb.CommandTime{WallUs: c.now.UnixMicro()} }
func (c testCluster) GetWall() (int64, bool)   { return c.now.UnixMicro(), true }
func (testCluster) GetClusterVersion() uint32  { return clusterversion.Latest }
func (testCluster) GetSettings() *pb.Settings  { return &pb.Settings{} }

func (c testCluster) GetConfirmedWall() int64 { return c.now.UnixMicro() }

// GetTimeSample returns the sample of a system range that has not committed for a minute.
func (c testCluster) GetTimeSample() *pb.TimeSample {
	return &pb.TimeSample{WallUs: c.now.Add(-time.Minute).UnixMicro()}
}

type testServer struct {
	*Server
	t       *testing.T
	address string
	now     time.Time
}

// emptyMetadata answers every lookup of a bucket with NoSuchBucket.
type emptyMetadata struct{ gateway.Metadata }

func (emptyMetadata) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return nil, object.NewError(object.NoSuchBucket, "the test cluster has no bucket")
}

// singleBucketMetadata finds the same bucket for every name.
type singleBucketMetadata struct{ gateway.Metadata }

func (singleBucketMetadata) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return &pb.SystemResult{Buckets: []*pb.Bucket{{Id: 1, Name: "bucket"}}}, nil
}

func startServer(t *testing.T, options Options) *testServer {
	if options.Gateway == nil {
		options.Gateway = gateway.New(gateway.Options{Metadata: emptyMetadata{}})
	}
	if options.Cluster == nil {
		options.Cluster = testCluster{testTime}
	}
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	options.GetKey = func() *clusterkey.Key {
		secret := clusterkey.Secret{}
		key, _ := secret.UnwrapKey(secret.CreateWrappedKey())
		return key
	}
	server, err := NewServer(options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return &testServer{server, t, listener.Addr().String(), testTime}
}

type errorResponse struct {
	status                                    int
	header                                    http.Header
	Code, Message, BucketName, Key, RequestId string //nolint:revive // S3 spells it so.
}

// sendRequest sends "METHOD TARGET" with headers in the form "name: value".
func (s *testServer) sendRequest(accessKeyID, requestLine string, body io.Reader, headers ...string) errorResponse {
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, "http://"+s.address+target, body)
	require.NoError(s.t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "host" {
			request.Host = value
		} else {
			request.Header.Set(name, value)
		}
	}
	require.NoError(s.t, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(s.t.Context(),
		aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: testSecret}, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", s.now))
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(s.t, err, requestLine)
	defer response.Body.Close()
	result := errorResponse{status: response.StatusCode, header: response.Header}
	if method != http.MethodHead {
		require.NoError(s.t, xml.NewDecoder(response.Body).Decode(&result), requestLine)
		require.Equal(s.t, response.Header.Get("X-Amz-Request-Id"), result.RequestId)
	}
	return result
}

func TestEveryOperationIsDeniedWithoutAGrant(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startServer(t, Options{Metrics: registry, AuditLogger: slog.New(slog.DiscardHandler)})
	var expectedNames, deniedNames []string
	for _, candidate := range listOperations() {
		if candidate.action == authorization.AnyKey {
			continue
		}
		var headers []string
		if candidate.isCopy {
			headers = []string{"x-amz-copy-source: bucket/source"}
		}
		require.Equal(t, http.StatusForbidden, server.sendRequest("ungranted", candidate.route, nil, headers...).status, candidate.name)
		expectedNames = append(expectedNames, candidate.name)
	}
	// The metrics show that each route selected its own operation.
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, series := range family.Metric {
			if labels := series.Label; len(labels) == 2 && labels[1].GetValue() == "AccessDenied" && series.Counter.GetValue() == 1 {
				deniedNames = append(deniedNames, labels[0].GetValue())
			}
		}
	}
	require.ElementsMatch(t, expectedNames, deniedNames)
}

func TestUnsupportedAndInvalidRequestsAreRefused(t *testing.T) {
	server := startServer(t, Options{AuditLogger: slog.New(slog.DiscardHandler)})
	const versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	for _, test := range []struct {
		status                          int
		code, requestLine, header, body string
	}{
		{501, "NotImplemented", "PUT /bucket?website", "", ""},
		{501, "NotImplemented", "DELETE /bucket?requestPayment", "", ""},
		{501, "NotImplemented", "PUT /bucket/key?renameObject", "", ""},
		{501, "NotImplemented", "DELETE /bucket/key?retention", "", ""},
		{501, "NotImplemented", "PUT /bucket/key?partNumber=1", "", ""},
		{501, "NotImplemented", "POST /bucket/key?restore", "", ""},
		{501, "NotImplemented", "PUT /bucket/key", "x-amz-server-side-encryption: aws:kms", ""},
		{400, "InvalidArgument", "GET /bucket/key", "x-amz-server-side-encryption: AES256", ""},
		{501, "NotImplemented", "PUT /bucket/key?x-amz-acl=public-read", "", ""},
		{501, "NotImplemented", "PUT /bucket/key", "x-amz-grant-read: id=other", ""},
		{501, "NotImplemented", "PUT /bucket/key", "x-amz-storage-class: GLACIER", ""},
		{501, "NotImplemented", "PUT /bucket/key", "x-amz-object-lock-event-hold: ON", ""},
		{501, "NotImplemented", "PUT /bucket/key", "x-amz-checksum-sha3: AAAA", ""},
		{501, "NotImplemented", "POST /bucket/key?uploadId=1", "x-amz-object-lock-mode: COMPLIANCE", ""},
		{501, "NotImplemented", "DELETE /bucket/key", "x-amz-if-match-size: 1", ""},
		{501, "NotImplemented", "PUT /bucket/key?retention", "", "<Retention><EventHold>ON</EventHold></Retention>"},
		{501, "NotImplemented", "PUT /bucket/key?acl", "", "<AccessControlPolicy><AccessControlList/></AccessControlPolicy>"},
		{501, "NotImplemented", "PUT /bucket/key?futureSubresource", "", ""},
		{501, "NotImplemented", "DELETE /bucket?futureSubresource=&job=1", "", ""},
		{501, "NotImplemented", "DELETE /bucket?logging=true", "", ""},
		{501, "NotImplemented", "DELETE /bucket/key?versionid=1", "", ""},
		{501, "NotImplemented", "GET /bucket/key?torrent", "", ""},
		{400, "InvalidToken", "PUT /bucket/key", "x-amz-security-token: token", ""},
		{501, "NotImplemented", "PUT /bucket", "x-amz-bucket-namespace: account-regional", ""},
		{501, "NotImplemented", "DELETE /bucket/key", "x-amz-version-id: 1", ""},
		{501, "NotImplemented", "PUT /bucket?requestPayment", "", "<RequestPaymentConfiguration><Payer>Requester</Payer></RequestPaymentConfiguration>"},
		{501, "NotImplemented", "PUT /bucket?publicAccessBlock", "", "<PublicAccessBlockConfiguration/>"},
		{501, "NotImplemented", "PUT /bucket?logging", "", "<BucketLoggingStatus><LoggingEnabled/></BucketLoggingStatus>"},
		{400, "InvalidStorageClass", "PUT /bucket/key", "x-amz-storage-class: STANDART", ""},
		{400, "InvalidArgument", "PUT /bucket/key", "x-amz-acl: privat", ""},
		{400, "InvalidArgument", "PUT /bucket/key", "x-amz-server-side-encryption: AES", ""},
		{400, "InvalidArgument", "PUT /bucket", "x-amz-object-ownership: nobody", ""},
		{400, "InvalidRequest", "PUT /bucket/key", "x-amz-checksum-algorithm: CRC", ""},
		{403, "AccessDenied", "DELETE /bucket/key", "x-amz-expected-bucket-owner: 111122223333", ""},
		{403, "AccessDenied", "PUT /bucket/key", "x-amz-source-expected-bucket-owner: 111122223333", ""},
		{501, "NotImplemented", "POST /bucket?delete", "if-match: *", ""},
		{501, "NotImplemented", "PUT /bucket/key?tagging", "if-match: *", ""},
		{501, "NotImplemented", "DELETE /bucket/key?tagging", "if-none-match: *", ""},
		{501, "NotImplemented", "PUT /bucket/key?retention", "if-match: *", ""},
		{501, "NotImplemented", "PUT /bucket/key?legal-hold", "if-unmodified-since: Mon, 02 Jan 2040 03:04:05 GMT", ""},
		{501, "NotImplemented", "PUT /bucket/key?uploadId=1&partNumber=1", "if-match: *", ""},
		{501, "NotImplemented", "DELETE /bucket", "if-match: *", ""},
		{501, "NotImplemented", "GET /bucket/key?tagging", "if-match: *", ""},
		{404, "NoSuchBucket", "GET /bucket/key?tagging", "if-none-match: *", ""},
		{501, "NotImplemented", "POST /bucket/key?uploads", "x-amz-checksum-crc32: AAAAAA==", ""},
		{501, "NotImplemented", "PUT /bucket/key?x-amz-copy-source=a/b", "x-amz-checksum-crc32: AAAAAA==", ""},
		{501, "NotImplemented", "PUT /bucket/key?x-amz-copy-source=a/b&uploadId=1&partNumber=1", "x-amz-checksum-crc32: AAAAAA==", ""},
		{501, "NotImplemented", "POST /bucket/key?uploadId=1", "x-amz-meta-host: db-1", ""},
		{400, "BadDigest", "PUT /bucket/key?x-amz-copy-source=a/b", "content-md5: AAAAAAAAAAAAAAAAAAAAAA==", ""},
		{400, "InvalidRequest", "PUT /bucket/key", "content-range: bytes 0-3/100", "four"},
		{400, "InvalidRequest", "PUT /bucket/key?uploadId=1&partNumber=1", "content-range: bytes 0-3/100", "four"},
		{400, "InvalidRequest", "PUT /bucket/key", "x-amz-decoded-content-length: 1", "1\r\na\r\n0\r\n\r\n"},
		{400, "InvalidRequest", "DELETE /bucket/key?x-id=AbortMultipartUpload", "", ""},
		{400, "InvalidRequest", "PUT /bucket/key?x-id=CopyObject", "", ""},
		{400, "InvalidRequest", "DELETE /bucket/?x-id=DeleteObject", "", ""},
		{404, "NoSuchBucket", "GET /bucket/key?x-id=job-17", "", ""},
		{405, "MethodNotAllowed", "PATCH /bucket/key", "", ""},
		{400, "InvalidBucketName", "PUT /Bucket", "", ""},
		{400, "InvalidBucketName", "PUT /10.0.0.1", "", ""},
		{400, "InvalidURI", "GET /bucket/%ff", "", ""},
		{400, "KeyTooLongError", "PUT /bucket/" + strings.Repeat("k", 1025), "", ""},
		{400, "MetadataTooLarge", "PUT /bucket/key", "x-amz-meta-a: " + strings.Repeat("v", 2048), ""},
		{400, "RequestHeaderSectionTooLarge", "GET /", "padding: " + strings.Repeat("v", 32<<10), ""},
		{400, "InvalidArgument", "PUT /bucket/key?x-amz-meta-a%0D%0Ab=c", "", ""},
		{400, "InvalidArgument", "PUT /bucket/key?uploadId=1&partNumber=10001", "", ""},
		{400, "InvalidArgument", "PUT /bucket/key", "x-amz-object-lock-mode: COMPLIANCE", ""},
		{400, "InvalidArgument", "PUT /bucket/key", "x-amz-client-token: " + strings.Repeat("t", 65), ""},
		{400, "InvalidArgument", "DELETE /bucket/key?versionId=", "", ""},
		{400, "InvalidArgument", "GET /bucket?prefix=a&prefix=b", "", ""},
		{400, "InvalidArgument", "GET /bucket?max-keys=-1", "", ""},
		{400, "InvalidDigest", "PUT /bucket/key", "content-md5: AAAA", ""},
		{400, "InvalidTag", "PUT /bucket/key", "x-amz-tagging: a=1&a=2", ""},
		{400, "BadDigest", "PUT /bucket?versioning", "content-md5: 1B2M2Y8AsgTpgAmY7PhCfg==", versioning},
		{400, "BadDigest", "PUT /bucket?versioning", "x-amz-checksum-crc32: AAAAAA==", versioning},
		{400, "XAmzContentSHA256Mismatch", "PUT /bucket?versioning", "x-amz-content-sha256: " + strings.Repeat("0", 64), versioning},
		{400, "MaxMessageLengthExceeded", "PUT /bucket?versioning", "", versioning + strings.Repeat(" ", maxDocumentSize)},
		{400, "MalformedXML", "POST /bucket?delete", "", "<Delete>" + strings.Repeat("<Object><Key>k</Key></Object>", 1001) + "</Delete>"},
	} {
		var headers []string
		if test.header != "" {
			headers = []string{test.header}
		}
		response := server.sendRequest("root", test.requestLine, strings.NewReader(test.body), headers...)
		require.Equal(t, []any{test.status, test.code}, []any{response.status, response.Code}, "%.80s, %.80s: %s", test.requestLine, test.header, response.Message)
	}
}

func TestStalledBodyGetsRequestTimeout(t *testing.T) {
	server := startServer(t, Options{Timeouts: httpserver.Timeouts{Upload: time.Second}})
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() { _, _ = writer.Write([]byte("<Tagging>")) }()
	require.Equal(t, "RequestTimeout", server.sendRequest("root", "PUT /bucket?tagging", reader).Code)
}

func TestSkewErrorCarriesTheClusterTime(t *testing.T) {
	server := startServer(t, Options{})
	server.now = server.now.Add(time.Hour)
	response := server.sendRequest("root", "GET /", nil)
	require.Equal(t, []string{"RequestTimeTooSkewed", "Mon, 02 Jan 2040 03:04:05 GMT"}, []string{response.Code, response.header.Get("Date")})
}

// unconfirmedCluster has had its last heartbeat lag ago.
type unconfirmedCluster struct {
	testCluster
	lag time.Duration
}

func (c unconfirmedCluster) GetConfirmedWall() int64 { return c.now.Add(-c.lag).UnixMicro() }

func (c unconfirmedCluster) GetTimeSample() *pb.TimeSample {
	return &pb.TimeSample{WallUs: c.GetConfirmedWall()}
}

func TestDateIsNotAheadOfTheConfirmedTime(t *testing.T) {
	for lag, expectedErrorLag := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, time.Minute: 0} {
		objects := gateway.New(gateway.Options{Metadata: singleBucketMetadata{}})
		server := startServer(t, Options{Gateway: objects, Cluster: unconfirmedCluster{testCluster{testTime}, lag}})
		require.Equal(t, testTime.Add(-lag).Format(http.TimeFormat), server.sendRequest("root", "HEAD /bucket", nil).header.Get("Date"))
		require.Equal(t, testTime.Add(-expectedErrorLag).Format(http.TimeFormat), server.sendRequest("other", "HEAD /bucket", nil).header.Get("Date"))
	}
}

func TestDateOfASuccessIsRetiredByAStopDespiteAStalledSystemRange(t *testing.T) {
	server := startServer(t, Options{Gateway: gateway.New(gateway.Options{Metadata: singleBucketMetadata{}})})
	response := server.sendRequest("root", "HEAD /bucket", nil)
	require.Equal(t, http.StatusOK, response.status)
	date, err := http.ParseTime(response.header.Get("Date"))
	require.NoError(t, err)

	sample := server.cluster.GetTimeSample()
	sample.Epoch, sample.PeriodStartWallUs = clustertime.FirstBoundedEpoch, sample.WallUs
	clustertime.StartLedger(sample)
	clustertime.ResumeAfterStop(sample, sample.WallUs)
	require.True(t, clustertime.MayHaveIssued(sample.Dates.Retired, date.UnixMicro(), clustertime.AnyUptime), date)
}

func TestHostSelectsBucket(t *testing.T) {
	server := startServer(t, Options{Domains: []string{"store.test", "s3.store.test"}})
	for host, expected := range map[string][]string{
		"acme.store.test":           {"acme", "a/<b>"},
		"my.acme.S3.store.test:443": {"my.acme", "a/<b>"},
		"acme.store.test.":          {"acme", "a/<b>"},
		"acme.store.test.:9000":     {"acme", "a/<b>"},
		"s3.store.test.":            {"a", "<b>"},
		"s3.store.test":             {"a", "<b>"},
		"acmestore.test":            {"a", "<b>"},
		"[::1]:9000":                {"a", "<b>"},
	} {
		response := server.sendRequest("ungranted", "GET /a/%3Cb%3E", nil, "host: "+host)
		require.Equal(t, expected, []string{response.BucketName, response.Key}, host)
	}
}

func TestRefusedDeletionIsAudited(t *testing.T) {
	var log bytes.Buffer
	server := startServer(t, Options{AuditLogger: slog.New(slog.NewTextHandler(&log, nil))})
	server.sendRequest("root", "GET /bucket?tagging", nil)
	response := server.sendRequest("ungranted", "DELETE /bucket/line%0Abreak?versionId=7", nil)
	require.NoError(t, server.Shutdown(t.Context()))
	require.Regexp(t, `^[^\n]*msg=DeleteObject request_id=`+response.RequestId+
		` access_key=ungranted .* bucket=bucket key="line\\nbreak" version_id=7 source_address=127.0.0.1 actor=ungranted account="" bypass_governance=false result=AccessDenied .*\n$`, log.String())
	require.NotContains(t, log.String(), testSecret)
}

func TestCertificateIsReloaded(t *testing.T) {
	file := filepath.Join(t.TempDir(), "certificate-and-key.pem")
	writeCertificate := func(serialNumber int64) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
		certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
		require.NoError(t, err)
		key, err := x509.MarshalPKCS8PrivateKey(privateKey)
		require.NoError(t, err)
		content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
		require.NoError(t, os.WriteFile(file, append([]byte(byteOrderMark), content...), 0o600))
	}
	writeCertificate(1)
	server := startServer(t, Options{CertificateFile: file, KeyFile: file})
	getSerialNumber := func() int64 {
		time.Sleep(certificateReloadInterval)
		connection, err := tls.Dial("tcp", server.address, &tls.Config{InsecureSkipVerify: true})
		require.NoError(t, err)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
	}
	require.NoError(t, os.WriteFile(file, []byte("incomplete"), 0o600))
	require.EqualValues(t, 1, getSerialNumber())
	writeCertificate(2)
	require.EqualValues(t, 2, getSerialNumber())
	require.Contains(t, server.sendRequest("root", "GET /", nil).Message, "requires HTTPS")
}

func TestHungCertificateFileBlocksNoHandshake(t *testing.T) {
	// Opening a pipe without a writer blocks.
	file := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(file, 0o600))
	source, expected := &certificateSource{certificateFile: file, logger: slog.New(slog.DiscardHandler)}, new(tls.Certificate)
	source.current.Store(expected)
	for range 2 {
		actual, err := source.getCurrent(nil)
		require.NoError(t, err)
		require.Same(t, expected, actual)
	}
	require.NoError(t, os.WriteFile(file, nil, 0))
}

func TestRefusedConnectionGetsRequestIDAndDate(t *testing.T) {
	require.Regexp(t, "^x-amz-request-id: [0-9a-f]{16}\r\nDate: Mon, 02 Jan 2040 03:04:05 GMT\r\n$",
		string(startServer(t, Options{}).appendRefusalFields(nil)))
}

func TestUnreadableKeyFileNamesTheCause(t *testing.T) {
	file := filepath.Join(t.TempDir(), "key.pem")
	for content, expected := range map[string]string{
		string(pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY"})):                                                   "is encrypted",
		string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}})): "is encrypted",
		"\xff\xfe-\x00": "UTF-16",
	} {
		require.NoError(t, os.WriteFile(file, []byte(content), 0o600))
		_, err := readKeyPair(file, file)
		require.ErrorContains(t, err, expected)
	}
}

func TestRefusalsAndAccessesNameTheirKey(t *testing.T) {
	var auditLog, accessLog bytes.Buffer
	server := startServer(t, Options{
		AuditLogger: slog.New(slog.NewTextHandler(&auditLog, nil)), AccessLogger: slog.New(slog.NewTextHandler(&accessLog, nil)),
	})
	server.sendRequest("root", "GET /bucket?tagging", nil)
	for range 150 {
		server.sendRequest("ungranted", "GET /bucket/key", nil)
	}
	server.now = server.now.Add(time.Hour)
	misplacedSecret := strings.Repeat("s", 40)
	server.sendRequest("skewed", "GET /", nil)
	server.sendRequest(misplacedSecret, "GET /", nil)
	require.NoError(t, server.Shutdown(t.Context()))
	require.Equal(t, 153, strings.Count(accessLog.String(), "\n"))
	require.Regexp(t, `msg=GetBucketTagging .* access_key=root .* status=404 result=NoSuchBucket`, accessLog.String())
	require.Regexp(t, `msg=GetObject .* access_key=ungranted authenticated=true .* result=AccessDenied`, auditLog.String())
	require.Regexp(t, `access_key=skewed authenticated=false .* result=RequestTimeTooSkewed`, auditLog.String())
	require.NotContains(t, auditLog.String()+accessLog.String(), misplacedSecret)
}

// BenchmarkAuditRecord measures the record of a locked upload.
func BenchmarkAuditRecord(b *testing.B) {
	writer := auditlog.NewWriter(io.Discard, slog.Default())
	defer writer.Close()
	c := &call{server: &Server{cluster: testCluster{}, auditLogger: writer.NewLogger()}, operation: &operation{name: "CompleteMultipartUpload"}, bucket: "backups"}
	c.Request.Request = &httpserver.Request{Method: http.MethodPost, RemoteAddress: "192.0.2.1:50000"}
	retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: 2e15}
	result := gateway.VersionResult{VersionID: "0000000000000001", Version: &pb.Version{Attributes: &pb.ObjectAttributes{Retention: retention}}}
	for b.Loop() {
		c.writeAuditRecord("hosts/17/2034-01-02/disk-0.image", "", result, nil)
	}
}

type unfinalizedCluster struct{ testCluster }

func (unfinalizedCluster) GetClusterVersion() uint32 { return clusterversion.Version4 }

func TestNewStoredValuesWaitForFinalization(t *testing.T) {
	server := startServer(t, Options{Cluster: unfinalizedCluster{testCluster{testTime}}, AuditLogger: slog.New(slog.DiscardHandler)})
	for _, test := range [][2]string{
		{"PUT /bucket/key", "x-amz-storage-class: STANDARD_IA"},
		{"PUT /bucket/key", "x-amz-checksum-md5: " + emptyContentMD5},
		{"PUT /bucket/key?x-amz-copy-source=a/b", "x-amz-checksum-algorithm: XXHASH3"},
		{"POST /bucket/key?uploads", "x-amz-checksum-algorithm: SHA512"},
		{"POST /bucket/key?uploadId=1", "x-amz-checksum-md5: " + emptyContentMD5},
	} {
		response := server.sendRequest("root", test[0], nil, test[1])
		require.Equal(t, http.StatusNotImplemented, response.status, test)
		require.Contains(t, response.Message, "upgrade finalize", test)
	}
}
