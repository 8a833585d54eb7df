package httpserver

import (
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueOneTenantCanHoldAllConnections(t *testing.T) {
	const connectionCount = 16
	_, dial := startServer(t, Options{MaxConnectionCount: connectionCount, GuessLabel: func(_, _, path string) (admission.Label, bool) {
		return admission.Label{Tenant: admission.GetTenant(path), Class: admission.ClassBulk}, true
	}})
	for range connectionCount {
		slow := dial()
		slow.sendText(formatPut("/slow", 1, "Expect: 100-continue\r\n"))
		slow.readResponse(http.MethodPut)
	}
	other := dial()
	// The write fails if the server has closed the connection already.
	_, _ = io.WriteString(other.socket, formatPut("/other", 0, ""))
	_, err := other.reader.ReadByte()
	knownissue.RequireSymptom(t, errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET),
		"the running requests of one tenant make the server close the new connections of another")
}
