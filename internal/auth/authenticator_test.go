package auth

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The credentials and date are those of the examples in the S3 API reference.
var (
	testCredentials = aws.Credentials{AccessKeyID: "AKIAIOSFODNN7EXAMPLE", SecretAccessKey: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}
	testTime        = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
)

type testKeyStore map[string]string

func (s testKeyStore) GetPrincipal(_ context.Context, id, _ string) (*authorization.Principal, error) {
	if secret, found := s[id]; found {
		return &authorization.Principal{Key: &pb.AccessKey{Id: id, Secret: secret}}, nil
	}
	return nil, object.NotFound
}

func newTestKeyStore() testKeyStore {
	return testKeyStore{testCredentials.AccessKeyID: testCredentials.SecretAccessKey}
}

func newSDKSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

func newHTTPRequest(t testing.TB, target string) *http.Request {
	request, err := http.NewRequest(http.MethodPut, "http://store.test"+target, nil)
	require.NoError(t, err)
	return request
}

func signRequest(t testing.TB, request *http.Request, region string) *http.Request {
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	require.NoError(t, newSDKSigner().SignHTTP(t.Context(), testCredentials, request, unsignedPayload, "s3", region, testTime))
	return request
}

func convertRequest(request *http.Request) *Request {
	converted := &Request{DecodedPath: request.URL.Path, Request: &httpserver.Request{
		Context: context.Background(), Method: request.Method, Path: request.URL.EscapedPath(), RawQuery: request.URL.RawQuery,
		Header: httpserver.Fields{{Name: "host", Value: request.Host}}, Body: strings.NewReader(""),
	}}
	converted.Query, _ = httpserver.AppendQuery(nil, request.URL.RawQuery)
	for name, values := range request.Header {
		for _, value := range values {
			converted.Header = append(converted.Header, httpserver.Field{Name: strings.ToLower(name), Value: value})
		}
	}
	return converted
}

func authenticateAt(request *http.Request, now time.Time) error {
	return NewAuthenticator(newTestKeyStore(), nil).Authenticate(convertRequest(request), now, new(Identity))
}

func TestSDKSignaturesAreAccepted(t *testing.T) {
	for _, target := range []string{
		"/", "/bucket/?uploads=", "/bucket//a/../b", "/bucket/a%20b%2B%C3%BC", "/bucket/a=b&c", "/bucket/a%2Fb",
		"/bucket?prefix=a%20b%2F&list-type=2&delimiter=", "/bucket/key?uploadId=2&partNumber=1&x-id=UploadPart",
	} {
		for _, region := range []string{"us-east-1", "US"} {
			request := newHTTPRequest(t, target)
			request.Header["X-Amz-Meta-List"] = []string{"b   c", "a"}
			require.NoError(t, authenticateAt(signRequest(t, request, region), testTime), target)
			request.Header.Set("Authorization", strings.ReplaceAll(request.Header.Get("Authorization"), ", ", ","))
			require.NoError(t, authenticateAt(request, testTime), target)
		}
	}
}

func TestProxyMayRemoveSignedExpect(t *testing.T) {
	// The SDK's signer skips the header only under its canonical name.
	request := newHTTPRequest(t, "/bucket/key")
	request.Header["expect"] = []string{"100-continue"}
	require.Contains(t, signRequest(t, request, "us-east-1").Header.Get("Authorization"), "expect;")
	require.NoError(t, authenticateAt(request, testTime))
	request.Header["expect"] = []string{""}
	require.ErrorIs(t, authenticateAt(request, testTime), SignatureDoesNotMatch)
	delete(request.Header, "expect")
	require.NoError(t, authenticateAt(request, testTime))
}

func TestChangedRequestsAreRefused(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		change   func(*http.Request)
		expected object.Code
	}{
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, SignatureDoesNotMatch},
		"path":            {func(r *http.Request) { r.URL.Path += "x" }, SignatureDoesNotMatch},
		"query":           {func(r *http.Request) { r.URL.RawQuery += "&acl" }, SignatureDoesNotMatch},
		"host":            {func(r *http.Request) { r.Host = "other.test" }, SignatureDoesNotMatch},
		"signed header":   {func(r *http.Request) { r.Header.Add("X-Amz-Meta-A", "2") }, SignatureDoesNotMatch},
		"payload hash":    {func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", emptySHA256) }, SignatureDoesNotMatch},
		"date":            {func(r *http.Request) { r.Header.Set("X-Amz-Date", "20130524T000001Z") }, SignatureDoesNotMatch},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, object.AccessDenied},
		"no signature":    {func(r *http.Request) { r.Header.Del("Authorization") }, object.AccessDenied},
		"no date":         {func(r *http.Request) { r.Header.Del("X-Amz-Date") }, object.AccessDenied},
		"no payload hash": {func(r *http.Request) { r.Header.Del("X-Amz-Content-Sha256") }, object.InvalidRequest},
		"two signatures":  {func(r *http.Request) { r.URL.RawQuery = "X-Amz-Algorithm=x" }, object.InvalidArgument},
		"unsigned host":   {replaceInAuthorization("host;", ""), object.AccessDenied},
		"unknown key":     {replaceInAuthorization("AKIA", "NONE"), InvalidAccessKeyID},
		"scope date":      {replaceInAuthorization("20130524", "20130525"), AuthorizationHeaderMalformed},
		"scope service":   {replaceInAuthorization("/s3/", "/ec2/"), AuthorizationHeaderMalformed},
		"other service":   {replaceInAuthorization("/s3/", "/iam/"), SignatureDoesNotMatch},
		"algorithm":       {replaceInAuthorization("AWS4-HMAC-SHA256", "AWS"), object.InvalidRequest},
	} {
		request := newHTTPRequest(t, "/bucket/key?versionId=1")
		request.Header.Set("X-Amz-Meta-A", "1")
		test.change(signRequest(t, request, "us-east-1"))
		err := authenticateAt(request, testTime)
		require.ErrorIs(t, err, test.expected, name)
		require.NotContains(t, err.Error(), testCredentials.SecretAccessKey)
	}
}

func TestClockSkewIsLimited(t *testing.T) {
	request := signRequest(t, newHTTPRequest(t, "/"), "us-east-1")
	for _, direction := range []time.Duration{1, -1} {
		require.NoError(t, authenticateAt(request, testTime.Add(direction*MaxClockSkew)))
		require.ErrorIs(t, authenticateAt(request, testTime.Add(direction*(MaxClockSkew+time.Second))), RequestTimeTooSkewed)
		require.ErrorIs(t, authenticateAt(request, testTime.AddDate(int(direction)*1000, 0, 0)), RequestTimeTooSkewed)
	}
}

func TestCachedSigningKeyDoesNotOutliveItsSecret(t *testing.T) {
	keys, request := newTestKeyStore(), signRequest(t, newHTTPRequest(t, "/"), "us-east-1")
	authenticator := NewAuthenticator(keys, nil)
	require.NoError(t, authenticator.Authenticate(convertRequest(request), testTime, new(Identity)))
	keys[testCredentials.AccessKeyID] = "replaced"
	require.ErrorIs(t, authenticator.Authenticate(convertRequest(request), testTime, new(Identity)), SignatureDoesNotMatch)
	clear(keys)
	require.ErrorIs(t, authenticator.Authenticate(convertRequest(request), testTime, new(Identity)), InvalidAccessKeyID)
}

func presignRequest(t *testing.T, lifetimeSeconds int) *http.Request {
	request := newHTTPRequest(t, "/bucket/a%20b?X-Amz-Meta-Color=red&X-Amz-Expires="+strconv.Itoa(lifetimeSeconds))
	address, _, err := newSDKSigner().PresignHTTP(t.Context(), testCredentials, request, unsignedPayload, "s3", "us-east-1", testTime)
	require.NoError(t, err)
	return newHTTPRequest(t, strings.TrimPrefix(address, "http://store.test"))
}

func TestPresignedURL(t *testing.T) {
	const week = 604800
	request := convertRequest(presignRequest(t, week))
	require.NoError(t, NewAuthenticator(newTestKeyStore(), nil).Authenticate(request, testTime.Add(MaxPresignedLifetime), new(Identity)))
	require.Empty(t, request.Query)
	require.Equal(t, "red", request.Header.Get("x-amz-meta-color"))

	require.ErrorIs(t, authenticateAt(presignRequest(t, 60), testTime.Add(61*time.Second)), object.AccessDenied)
	require.ErrorIs(t, authenticateAt(presignRequest(t, 60), testTime.Add(-time.Hour)), object.AccessDenied)
	require.ErrorIs(t, authenticateAt(presignRequest(t, -1), testTime), object.AccessDenied)
	require.ErrorIs(t, authenticateAt(presignRequest(t, week+1), testTime), AuthorizationQueryParametersError)
	extended := presignRequest(t, 60)
	extended.URL.RawQuery = strings.Replace(extended.URL.RawQuery, "Expires=60", "Expires=61", 1)
	require.ErrorIs(t, authenticateAt(extended, testTime), SignatureDoesNotMatch)
	locking := presignRequest(t, 60)
	locking.Header.Set("X-Amz-Object-Lock-Legal-Hold", "ON")
	require.ErrorIs(t, authenticateAt(locking, testTime), object.AccessDenied)
}

func TestUserOfURLMayDeclareThePayload(t *testing.T) {
	for _, test := range []struct {
		payloadHash, body, expectedContent string
		expectedError                      error
	}{
		{unsignedPayload, "aa", "aa", nil},
		{hashedBody.payloadHash, "aaa", "aaa", nil},
		{hashedBody.payloadHash, "aa", "", ContentSHA256Mismatch},
	} {
		request, identity := convertRequest(presignRequest(t, 60)), new(Identity)
		request.Header = append(request.Header, httpserver.Field{Name: "x-amz-content-sha256", Value: test.payloadHash})
		request.Body, request.ContentLength = strings.NewReader(test.body), int64(len(test.body))
		require.NoError(t, NewAuthenticator(newTestKeyStore(), nil).Authenticate(request, testTime, identity))
		content, err := io.ReadAll(&identity.Payload)
		require.ErrorIs(t, err, test.expectedError)
		require.Equal(t, test.expectedContent, string(content))
	}
}

func TestSignedHeaderListIsBounded(t *testing.T) {
	var distinctNames string
	for index := range httpserver.MaxFieldCount {
		distinctNames += "name" + strconv.Itoa(index) + ";"
	}
	for _, names := range []string{"host;", "a;b;a;", distinctNames} {
		request := signRequest(t, newHTTPRequest(t, "/bucket/key"), "us-east-1")
		request.Header.Set("Authorization", strings.Replace(request.Header.Get("Authorization"), "SignedHeaders=", "SignedHeaders="+names, 1))
		require.ErrorIs(t, authenticateAt(request, testTime), object.InvalidArgument, "%.20s", names)
	}
}

func TestPresignedURLVersion2(t *testing.T) {
	// botocore 1.43 generated this URL for put_object.
	const target = "/bucket/disk%20%2B%C3%BC?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Signature=E9mXikrLYPl2%2FYksfolUcdwKU4g%3D&x-amz-meta-color=red&Expires=1369357200"
	const expiry = 1369357200
	require.NoError(t, authenticateAt(newHTTPRequest(t, target), time.Unix(expiry, 0)))
	require.ErrorIs(t, authenticateAt(newHTTPRequest(t, target), time.Unix(expiry+1, 0)), object.AccessDenied)
	require.ErrorIs(t, authenticateAt(newHTTPRequest(t, target), testTime.AddDate(0, -1, 0)), AuthorizationQueryParametersError)
	for _, suffix := range []string{"&legal-hold", "&x-amz-copy-source=a/b"} {
		require.ErrorIs(t, authenticateAt(newHTTPRequest(t, target+suffix), testTime), SignatureDoesNotMatch)
	}
	for _, suffix := range []string{"&response-expires=0%26versionId%3D1", "&x-amz-meta-a=b%0Ax-amz-object-lock-legal-hold:ON"} {
		require.ErrorIs(t, authenticateAt(newHTTPRequest(t, target+suffix), testTime), object.InvalidRequest)
	}
}

// FuzzAuthenticate checks that arbitrary input gives an S3 error, and succeeds only with the valid signature.
func FuzzAuthenticate(f *testing.F) {
	authorization := signRequest(f, newHTTPRequest(f, "/bucket/key"), "us-east-1").Header.Get("Authorization")
	_, signature, _ := strings.Cut(authorization, "Signature=")
	f.Add(authorization, "20130524T000000Z", "")
	f.Add("AWS4-HMAC-SHA256 Credential=a////,SignedHeaders=;,Signature=0", "Fri, 24 May 2013 00:00:00 -0000", "a=%zz")
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=a/20130524/r/s3/aws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=1&X-Amz-SignedHeaders=host&X-Amz-Signature=0")
	f.Add("", "", "AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Expires=1369357200&Signature=0")
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		request := &http.Request{Method: http.MethodPut, Host: "store.test", URL: &url.URL{Path: "/bucket/key", RawQuery: rawQuery},
			Header: http.Header{"X-Amz-Date": {date}, "X-Amz-Content-Sha256": {unsignedPayload}}}
		if authorization != "" {
			request.Header.Set("Authorization", authorization)
		}
		if err := authenticateAt(request, testTime); err != nil {
			require.NotEqual(t, object.InternalError, object.GetCode(err))
		} else {
			require.Contains(t, authorization, signature)
		}
	})
}

type constantKeyStore struct{ principal authorization.Principal }

func (s *constantKeyStore) GetPrincipal(context.Context, string, string) (*authorization.Principal, error) {
	return &s.principal, nil
}

func BenchmarkAuthenticateUploadPart(b *testing.B) {
	outgoing := newHTTPRequest(b, "/bucket/images/agent-0001/image-000001?partNumber=17&uploadId=0123456789abcdef0123456789abcdef")
	outgoing.Header.Set("Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg==")
	request, identity := convertRequest(signRequest(b, outgoing, "us-east-1")), new(Identity)
	authenticator := NewAuthenticator(&constantKeyStore{authorization.Principal{
		Key: &pb.AccessKey{Id: testCredentials.AccessKeyID, Secret: testCredentials.SecretAccessKey}}}, nil)
	b.ReportAllocs()
	for b.Loop() {
		if err := authenticator.Authenticate(request, testTime, identity); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzParseTimestamp(f *testing.F) {
	for _, text := range []string{"20240229T235959Z", "20230229T000000Z", "20240100T000000Z", "20241301T000000Z", "20240001T000000Z",
		"20240101T240000Z", "20240101T006000Z", "20240101T000060Z", "2024010aT000000Z", "20240101T+00000Z", "20240101 000000Z", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var signature signatureV4
		expected, err := time.Parse(timestampLayout, text)
		isValid := err == nil && expected.Format(timestampLayout) == text
		require.Equal(t, isValid, signature.parseTimestamp(text))
		require.True(t, !isValid || expected.Equal(signature.signedAt))
	})
}
