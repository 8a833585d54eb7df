package s3api

import (
	"io"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/httpserver"
)

const (
	// keepAliveDelay is how long a copy may be silent: just below the common read timeouts of 30 and 60 s, because an early
	// header can have neither an error status nor x-amz-version-id.
	keepAliveDelay    = 25 * time.Second
	keepAliveInterval = time.Second
)

// keepAlive sends status 200, the XML declaration and then white space during a long copy, so that neither the client nor a
// proxy times out. It owns the call's response from startSending to stopSending.
type keepAlive struct {
	call *call
	// root is the root element of the result.
	root string
	// dueAt is the earliest time of the header.
	dueAt             time.Time
	stopping, stopped chan struct{}
}

func (c *call) newKeepAlive(root string) *keepAlive {
	return &keepAlive{call: c, root: root, dueAt: time.Now().Add(keepAliveDelay)}
}

func (k *keepAlive) startSending(sourceVersionID string) {
	k.stopping, k.stopped = make(chan struct{}), make(chan struct{})
	go func() {
		defer close(k.stopped)
		c, text := k.call, xmlDeclaration+"\n"
		if c.IsHTTP10 {
			// A TCP proxy turns the reset of an aborted response into its end, and some SDKs take a declaration alone for a success.
			// Even lenient parsers refuse an open comment. It follows the start tag, which s3cmd expects after the declaration.
			text += "<" + k.root + xmlNamespace + "><!--"
		}
		var writtenAt time.Time
		for delay := time.Until(k.dueAt); ; delay, text = httpserver.ProbeInterval, " " {
			select {
			case <-k.stopping:
				return
			case <-time.After(delay):
			}
			// After a FIN, the white space probes the client.
			if c.hasStartedDocument && time.Since(writtenAt) < keepAliveInterval && !admission.IsAbandoned(c.Context) {
				continue
			}
			if writtenAt = time.Now(); !c.hasStartedDocument {
				c.addOptionalHeader("x-amz-copy-source-version-id", sourceVersionID)
				c.addEncryptionHeaders()
				c.response.AddHeader("Content-Type", "application/xml")
				c.writeHeader(http.StatusOK, httpserver.UnknownLength)
				c.hasStartedDocument = true
			}
			// If the client is gone, the copy continues for its retry.
			_, _ = io.WriteString(c.response, text)
		}
	}()
}

// stopSending may be called again, so that it can also be deferred for a panic.
func (k *keepAlive) stopSending() {
	if k.stopping != nil {
		close(k.stopping)
		<-k.stopped
		k.stopping = nil
	}
}
