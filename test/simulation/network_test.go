package simulation

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	maxShortDelay = 20 * time.Millisecond
	// maxLongDelay exceeds the timeouts for hedging and elections.
	maxLongDelay = time.Second
	// maxDuplicateDelay lets a duplicate arrive after its write has been reclaimed.
	maxDuplicateDelay = 3 * commitFloor
)

// link is one direction between two internal addresses.
type link struct{ source, target string }

// network decides what happens to each request between nodes.
type network struct {
	// blockedMethod, unless it is 0, is a method whose requests are all lost.
	blockedMethod atomic.Uint32

	mutex  sync.Mutex
	random *rand.Rand
	// faultProbability applies to each kind of message fault.
	faultProbability float64
	blockedLinks     map[link]bool
	faultCount       int
}

func (n *network) chooseFault(source, target string) (fault rpc.Fault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isSelected := func(weight float64) bool { return n.random.Float64() < weight*n.faultProbability }
	if isSelected(2) {
		fault.Delay = selectDuration(n.random, 0, maxShortDelay)
	} else if isSelected(0.1) {
		fault.Delay = selectDuration(n.random, 0, maxLongDelay)
	}
	if isSelected(1) {
		fault.DuplicateDelay = selectDuration(n.random, 1, selectOne(n.random, time.Millisecond, maxLongDelay, maxDuplicateDelay))
	}
	fault.DropRequest, fault.DropResponse = isSelected(0.5), isSelected(0.5)
	if fault != (rpc.Fault{}) {
		n.faultCount++
	}
	if n.blockedLinks[link{source, target}] {
		return rpc.Fault{DropRequest: true, Delay: maxLongDelay}
	}
	fault.DropResponse = fault.DropResponse || n.blockedLinks[link{target, source}]
	return fault
}

func (n *network) setFaultProbability(probability float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faultProbability = probability
}

func (n *network) getFaultCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.faultCount
}

// blockLinks drops the requests and responses that sources send to targets.
func (n *network) blockLinks(sources, targets []*machine) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range sources {
		for _, target := range targets {
			n.blockedLinks[link{source.address, target.address}] = true
		}
	}
}

func (n *network) unblockLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blockedLinks)
}

// port keeps a loopback address bound across the boots of a machine, so that no other process can take it.
type port struct {
	net.Listener
	mutex   sync.Mutex
	current *bootListener
}

func openPort() (*port, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &port{Listener: listener}
	go func() {
		for connection, err := p.Accept(); err == nil; connection, err = p.Accept() {
			p.deliverConnection(connection)
		}
	}()
	return p, nil
}

func (p *port) deliverConnection(connection net.Conn) {
	p.mutex.Lock()
	listener := p.current
	if listener != nil {
		listener.connections = append(listener.connections, connection)
	}
	p.mutex.Unlock()
	if listener != nil {
		select {
		case listener.accepted <- connection:
			return
		case <-listener.closed:
		}
	}
	_ = connection.Close()
}

// openListener returns the listener of a new boot.
func (p *port) openListener() net.Listener {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = &bootListener{address: p.Addr(), accepted: make(chan net.Conn), closed: make(chan struct{})}
	return p.current
}

// disconnectPeers closes the connections of the current boot, and refuses new ones.
func (p *port) disconnectPeers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		for _, connection := range p.current.connections {
			_ = connection.Close()
		}
	}
	p.current = nil
}

type bootListener struct {
	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
	// connections is guarded by the port's mutex.
	connections []net.Conn
}

func (l *bootListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *bootListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *bootListener) Addr() net.Addr { return l.address }

// SyscallConn withholds the port's descriptor, so during a backlog new connections wait for Accept.
func (l *bootListener) SyscallConn() (syscall.RawConn, error) { return nil, syscall.ENOTSUP }
