package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestGatewayAcceptsOnlySignedContacts(t *testing.T) {
	endpoint := rpctest.Start(t, "", nil)
	options := Options{Credentials: endpoint.Credentials, Metadata: metadataclient.New(endpoint.Client, nil)}
	server := httptest.NewServer(http.HandlerFunc(options.receiveContacts))
	defer server.Close()
	contacts := &pb.Contacts{ClusterId: 7, MetadataAddresses: []string{server.Listener.Addr().String()}}
	require.NoError(t, SendContacts(t.Context(), server.URL, []byte("another key"), contacts))
	require.Empty(t, options.Metadata.GetContacts().MetadataAddresses)
	require.NoError(t, SendContacts(t.Context(), server.URL, endpoint.Credentials.ListContactsKeys()[0], contacts))
	require.Equal(t, contacts.MetadataAddresses, options.Metadata.GetContacts().MetadataAddresses)
}
