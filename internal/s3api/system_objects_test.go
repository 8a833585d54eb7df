package s3api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeleteObjectsRefusesOnlyTheGeneratedObjects(t *testing.T) {
	server := newLocalServer(t, Options{})
	response := serveLocalRequest(t.Context(), t, server, "root", "POST /bucket?delete", makeDeleteDocument(systemInfoKey, "key", capacityInfoKey))
	require.Equal(t, http.StatusOK, response.status, response.body.String())
	require.Equal(t, 2, strings.Count(response.body.String(), "<Code>AccessDenied</Code>"), response.body.String())
	require.Equal(t, 1, strings.Count(response.body.String(), "<DeleteMarker>true</DeleteMarker>"), response.body.String())
}
