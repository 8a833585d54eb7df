package s3api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheOwnerCanBeGrantedFullControl(t *testing.T) {
	server := newLocalServer(t, Options{})
	require.Contains(t, serveLocalRequest(t.Context(), t, server, "root", "GET /bucket?acl", "").body.String(), "<ID>"+bucketAccountID+"</ID>")
	owner := `id="` + bucketAccountID + `"`
	for header, expected := range map[string]int{
		"x-amz-acl: bucket-owner-full-control":                http.StatusOK,
		fullControlHeader + ": " + owner:                      http.StatusOK,
		fullControlHeader + ": ID=" + bucketAccountID:         http.StatusOK,
		fullControlHeader + ": " + owner + ", " + owner:       http.StatusOK,
		fullControlHeader + ": " + owner + `, id="other"`:     http.StatusNotImplemented,
		fullControlHeader + `: uri="` + bucketAccountID + `"`: http.StatusNotImplemented,
		"x-amz-grant-read: " + owner:                          http.StatusNotImplemented,
	} {
		require.Equal(t, expected, serveLocalRequest(t.Context(), t, server, "root", "POST /bucket/key?uploads", "", header).status, header)
	}
}
