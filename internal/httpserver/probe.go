package httpserver

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admission"
)

// A FIN does not show whether the client has gone or has closed only its sending side. A write does: a closed socket
// answers it with a reset. The probes are the first bytes of every response, sent early and one at a time.
//
// A TCP proxy forwards the FIN but not the reset. The first probe draws the client's reset, the second makes the proxy
// close its socket, and the third draws the proxy's reset.
const (
	probeText = "HTTP/1.1 "
	// ProbeInterval passes before each probe, and before the check for a reset.
	ProbeInterval = admission.DisconnectDelay / 2
	// proxyProbeCount is the number of probes that detect a closed connection behind a TCP proxy.
	proxyProbeCount = 3
)

// probeSchedule has the number of intervals from the FIN to each probe. The later ones allow for a long round trip
// between a proxy and its client. The rest of probeText is for ConfirmClient.
var probeSchedule = [...]int{1, 2, 3, 5, 9}

// probeState orders the probes and the writes of the handler.
type probeState struct {
	mutex sync.Mutex
	// isAllowed means that the connection has sent only sentSize bytes of the next response.
	isAllowed               bool
	sentSize, intervalCount int
}

func (p *probeState) allowProbe() {
	p.mutex.Lock()
	p.isAllowed = true
	p.mutex.Unlock()
}

// forbidProbe precedes a write, and returns the number of its first bytes that probes have sent.
func (p *probeState) forbidProbe() (sentSize int) {
	p.mutex.Lock()
	sentSize, p.isAllowed, p.sentSize, p.intervalCount = p.sentSize, false, 0, 0
	p.mutex.Unlock()
	return sentSize
}

func (c *connection) scheduleProbe() {
	c.hasInputEnded.Store(true)
	time.AfterFunc(ProbeInterval, c.probeClient)
}

// probeClient repeats until the connection ends.
func (c *connection) probeClient() {
	if c.cancelIfReset() {
		return
	}
	p := &c.probe
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isAllowed {
		if p.intervalCount++; p.sentSize < len(probeSchedule) && p.intervalCount >= probeSchedule[p.sentSize] {
			c.sendProbe()
		}
	}
	c.scheduleProbe()
}

// cancelIfReset cancels the request after a reset, and reports whether it has ended.
func (c *connection) cancelIfReset() (hasEnded bool) {
	if pollSocket(c.socket, 0)&unix.POLLHUP != 0 {
		c.cancel()
	}
	return c.request.Context.Err() != nil
}

// sendProbe requires c.probe.mutex. If the socket is not writable, its queued bytes serve as the probe.
func (c *connection) sendProbe() {
	if p := &c.probe; p.isAllowed && p.sentSize < len(probeText) && pollSocket(c.socket, unix.POLLOUT)&unix.POLLOUT != 0 {
		count, _ := c.stream.Write([]byte{probeText[p.sentSize]})
		p.sentSize += count
	}
}

func (r *response) ConfirmClient() {
	c := r.connection
	if pollSocket(c.socket, unix.POLLRDHUP) == 0 {
		return
	}
	for remainingCount := len(probeText) - len(probeSchedule); !c.cancelIfReset() && remainingCount > 0; remainingCount-- {
		c.probe.mutex.Lock()
		c.sendProbe()
		c.probe.mutex.Unlock()
		time.Sleep(ProbeInterval)
	}
}

// probeAcceptedSocket serves a socket whose input ended before its first read only if its client still receives.
// sentSize counts the earlier probes.
func (s *Server) probeAcceptedSocket(socket net.Conn, sentSize int, disconnects *disconnectWatcher) {
	// With TLS, the client cannot complete the handshake.
	if s.options.TLS != nil || pollSocket(socket, 0)&unix.POLLHUP != 0 {
		_ = socket.Close()
	} else if sentSize == proxyProbeCount {
		c := newConnection(s, socket)
		c.probe.sentSize = sentSize
		s.startConnection(c, disconnects)
	} else if _, err := socket.Write([]byte{probeText[sentSize]}); err != nil {
		_ = socket.Close()
	} else {
		time.AfterFunc(ProbeInterval, func() { s.probeAcceptedSocket(socket, sentSize+1, disconnects) })
	}
}
