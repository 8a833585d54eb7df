package httpserver

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admission"
)

// A FIN does not show whether the client has gone or has closed only its sending side. A write does: a closed socket
// answers it with a reset. The probe is the first byte of every response, sent early.
const (
	probeText = "H"
	// One interval passes before the probe, and one before the check for a reset.
	probeInterval = admission.DisconnectDelay / 2
)

// probeState orders a probe and the writes of the handler.
type probeState struct {
	mutex sync.Mutex
	// isAllowed means that the next byte on the connection starts a response, and isSent that the probe was that byte.
	isAllowed, isSent bool
}

func (p *probeState) allowProbe() {
	p.mutex.Lock()
	p.isAllowed = true
	p.mutex.Unlock()
}

// forbidProbe precedes a write, and reports whether that must omit probeText.
func (p *probeState) forbidProbe() (wasSent bool) {
	p.mutex.Lock()
	wasSent, p.isAllowed, p.isSent = p.isSent, false, false
	p.mutex.Unlock()
	return wasSent
}

func (c *connection) scheduleProbe() {
	c.hasInputEnded.Store(true)
	time.AfterFunc(probeInterval, c.probeClient)
}

// probeClient repeats until the connection ends, and cancels the request after a reset.
func (c *connection) probeClient() {
	events := pollSocket(c.socket, unix.POLLOUT)
	if events&unix.POLLHUP != 0 || c.request.Context.Err() != nil {
		c.cancel()
		return
	}
	c.probe.mutex.Lock()
	defer c.probe.mutex.Unlock()
	// If the socket is not writable, its queued bytes serve as the probe.
	if c.probe.isAllowed && !c.probe.isSent && events&unix.POLLOUT != 0 {
		count, _ := c.stream.Write([]byte(probeText))
		c.probe.isSent = count > 0
	}
	c.scheduleProbe()
}

// probeAcceptedSocket serves a socket whose input ended before its first read only if its client still receives.
func (s *Server) probeAcceptedSocket(socket net.Conn, disconnects *disconnectWatcher) {
	if s.options.TLS != nil {
		// The client cannot complete the handshake.
		_ = socket.Close()
		return
	}
	_, err := socket.Write([]byte(probeText))
	time.AfterFunc(probeInterval, func() {
		if err != nil || pollSocket(socket, 0)&unix.POLLHUP != 0 {
			_ = socket.Close()
			return
		}
		c := newConnection(s, socket)
		c.probe.isSent = true
		s.startConnection(c, disconnects)
	})
}
