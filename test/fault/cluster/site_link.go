package cluster

import (
	"bytes"
	"net"
	"strings"
	"sync"
	"time"
)

// SiteLink is a TCP proxy in front of each S3 endpoint of a cluster, with the delay of a long-distance link.
type SiteLink struct {
	// Endpoints are the URLs of the proxies.
	Endpoints []string
	delay     time.Duration
	listeners []net.Listener
	// open is held for writing while the link is cut.
	open sync.RWMutex

	mutex sync.Mutex
	// bytesPerSecond is 0 for no limit. idleAt is when the link will have sent the segments so far.
	bytesPerSecond float64
	idleAt         time.Time
}

// StartSiteLink returns a link that delays each direction by half of roundTrip. The caller must call Close.
func (c *Cluster) StartSiteLink(roundTrip time.Duration) (*SiteLink, error) {
	link := &SiteLink{delay: roundTrip / 2}
	for _, endpoint := range c.ListEndpoints() {
		listener, err := net.Listen("tcp", c.allocateAddress())
		if err != nil {
			link.Close()
			return nil, err
		}
		link.Endpoints, link.listeners = append(link.Endpoints, "http://"+listener.Addr().String()), append(link.listeners, listener)
		go link.acceptConnections(listener, strings.TrimPrefix(endpoint, "http://"))
	}
	return link, nil
}

func (l *SiteLink) acceptConnections(listener net.Listener, target string) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			// This stands for the round trip of the handshake.
			time.Sleep(2 * l.delay)
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				return
			}
			go l.relayBytes(outbound, inbound)
			l.relayBytes(inbound, outbound)
		}()
	}
}

// relayBytes keeps reading while earlier segments wait, so that the delay does not limit the bandwidth.
func (l *SiteLink) relayBytes(source, destination net.Conn) {
	defer destination.Close()
	segments := make(chan segment, maxDelayedSegmentCount)
	go func() {
		defer close(segments)
		buffer := make([]byte, relayBufferSize)
		for err := error(nil); err == nil; {
			var count int
			count, err = source.Read(buffer)
			segments <- segment{bytes.Clone(buffer[:count]), l.scheduleSegment(count).Add(l.delay)}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.dueAt))
		l.open.RLock()
		l.open.RUnlock() //nolint:staticcheck // The lock is only a barrier.
		if _, err := destination.Write(next.data); err != nil {
			// The opposite direction then closes source, which ends the reads.
			destination.Close()
		}
	}
}

// LimitRate makes all connections and both directions share bytesPerSecond, or with 0 removes the limit.
func (l *SiteLink) LimitRate(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

// scheduleSegment returns the time at which the last of size bytes enters the link.
func (l *SiteLink) scheduleSegment(size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); l.idleAt.Before(now) {
		l.idleAt = now
	}
	if l.bytesPerSecond > 0 {
		l.idleAt = l.idleAt.Add(time.Duration(float64(size) / l.bytesPerSecond * float64(time.Second)))
	}
	return l.idleAt
}

// CutLink stalls every connection until restore is called.
func (l *SiteLink) CutLink() (restore func()) {
	l.open.Lock()
	return l.open.Unlock
}

// Close stops accepting connections.
func (l *SiteLink) Close() {
	for _, listener := range l.listeners {
		listener.Close()
	}
}
