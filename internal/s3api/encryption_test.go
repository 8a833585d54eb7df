package s3api

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
)

func TestInvalidEncryptionHeadersAreRefusedWithoutQuotingTheKey(t *testing.T) {
	server := startServer(t, Options{AuditLogger: slog.New(slog.DiscardHandler)})
	const key, keyMD5 = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "cLyPS3KoaSFGi/joRB3OUQ=="
	for _, test := range []struct{ header, code, message string }{
		{customerKeyPrefix + "algorithm: ", "InvalidArgument", "algorithm: AES256"},
		{customerKeyPrefix + "algorithm: " + key, "InvalidEncryptionAlgorithmError", "must be AES256"},
		{customerKeyPrefix + "key: ", "InvalidArgument", "32 bytes"},
		{customerKeyPrefix + "key: " + key[4:], "InvalidArgument", "32 bytes"},
		{customerKeyPrefix + "key: " + key + "!", "InvalidArgument", "32 bytes"},
		{customerKeyPrefix + "key-md5: ", "InvalidArgument", "MD5 of the decoded key"},
		{customerKeyPrefix + "key-md5: " + key, "InvalidArgument", "MD5 of the decoded key"},
		{encryptionHeader + ": AES256", "InvalidArgument", "both"},
		{kmsKeyHeader + ": name", "InvalidArgument", "KMS"},
		{"x-forwarded-proto: http", "InvalidArgument", "requires HTTPS"},
	} {
		response := server.sendRequest("root", "PUT /bucket/key", nil,
			customerKeyPrefix+"algorithm: AES256", customerKeyPrefix+"key: "+key, customerKeyPrefix+"key-md5: "+keyMD5, test.header)
		require.Equal(t, test.code, response.Code, test.header)
		require.Equal(t, 400, response.status)
		require.Contains(t, response.Message, test.message)
		require.NotContains(t, response.Message, key[:16])
	}
}

func TestCustomerKeyNeedsTLSOrALocalClient(t *testing.T) {
	const remoteAddress = "192.0.2.1:5000"
	require.False(t, isConfidential("http", nil, remoteAddress))
	require.True(t, isConfidential("https", nil, remoteAddress))
	require.True(t, isConfidential("http", nil, "[::1]:5000"))
	require.True(t, isConfidential("http", httpserver.Fields{{Name: "x-forwarded-proto", Value: "HTTPS, http"}}, remoteAddress))
	require.False(t, isConfidential("https", httpserver.Fields{{Name: "x-forwarded-proto", Value: "http"}}, remoteAddress))
}
