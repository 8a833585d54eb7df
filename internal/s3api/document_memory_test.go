package s3api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

func makeCallWithResponse(t *testing.T, server *Server, method, tenant string, size int) *call {
	c := &call{server: server, Context: admission.WithRequest(t.Context(), admission.MakeOwner(tenant, "bucket"), admission.ClassInteractive)}
	c.Request.Request, c.document.bytes = &httpserver.Request{Method: method}, make([]byte, size)
	return c
}

func TestUnreadResponsesFillOnlyTheirTenantsShare(t *testing.T) {
	const size = 4 << 20
	server := new(Server)
	var calls []*call
	for {
		c := makeCallWithResponse(t, server, http.MethodGet, "slow", size)
		if c.chargeResponse() != nil {
			require.ErrorIs(t, makeCallWithResponse(t, server, http.MethodGet, "slow", size).sendDocument(), object.SlowDown)
			break
		}
		calls, c.document.bytes = append(calls, c), nil
		require.Less(t, len(calls)*size, documentMemorySize)
	}
	for _, c := range []*call{
		makeCallWithResponse(t, server, http.MethodGet, "other", size),
		makeCallWithResponse(t, server, http.MethodGet, "slow", maxUnchargedSize),
		makeCallWithResponse(t, server, http.MethodPost, "slow", size),
	} {
		require.NoError(t, c.chargeResponse())
		calls = append(calls, c)
	}
	require.EqualValues(t, (len(calls)-1)*size, server.documentMemory.GetSize())
	for _, c := range calls {
		c.releaseCall()
	}
	require.Zero(t, server.documentMemory.GetSize())
}

func TestTenantBeyondItsShareSendsNoFurtherDocument(t *testing.T) {
	server := startServer(t, Options{})
	server.documentMemory.AddSize(admission.MakeOwner("root", "bucket"), documentMemorySize)
	for requestLine, size := range map[string]int{"POST /bucket?delete": 1, "PUT /bucket?tagging": maxUnchargedSize + 1} {
		require.Equal(t, "SlowDown", server.sendRequest("root", requestLine, strings.NewReader(strings.Repeat(" ", size))).Code, requestLine)
	}
	require.Equal(t, "MalformedXML", server.sendRequest("root", "PUT /bucket?tagging", strings.NewReader(" ")).Code)
}

func TestDeleteObjectsIsRefusedIfOnlyItsBodyFitsTheShare(t *testing.T) {
	server, owner := startServer(t, Options{}), admission.MakeOwner("other", "other")
	body := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat("k", 1000)+"</Key></Object>", maxDeleteCount) + "</Delete>"
	// A large body may take half of what is free. The rest suffices for the results or for the goroutines, but not for both.
	server.documentMemory.AddSize(owner, documentMemorySize-2*estimateParsedSize([]byte(body))-int64(2*len(body)))
	require.Equal(t, "MalformedXML", server.sendRequest("root", "POST /bucket?delete", strings.NewReader(body[:len(body)-1])).Code)
	require.Equal(t, "SlowDown", server.sendRequest("root", "POST /bucket?delete", strings.NewReader(body)).Code)
}
