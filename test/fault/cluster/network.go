package cluster

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

const (
	relayBufferSize = 32 << 10
	// maxSmallSize lets a TLS handshake pass a node that drops large packets, which makes that fault harder to detect.
	maxSmallSize = 4 << 10
	// maxDelayedSegmentCount bounds the reads in flight on one direction of a delayed connection.
	maxDelayedSegmentCount = 1024
)

// link is a direction of traffic. A nil node is a process outside the cluster, such as an admin command.
type link struct{ sender, receiver *Node }

// Network is a TCP proxy on the advertised address of each node. A blocked link
// stalls: its connections stay open, and its bytes arrive after RemovePartitions.
type Network struct {
	nodes     []*Node
	listeners []net.Listener

	mutex       sync.Mutex
	blocked     map[link]bool
	delays      map[*Node]time.Duration
	dropsLarge  map[*Node]bool
	changed     chan struct{} // closed and replaced when links are unblocked
	connections map[*connection]bool

	// identifyMutex serializes the scans of /proc.
	identifyMutex sync.Mutex
}

// connection is one proxied connection. Identifying its dialer is slow, so that is deferred until a link is blocked or delayed.
type connection struct {
	inbound          net.Conn
	dialer, acceptor *Node
	isIdentified     bool
}

func newNetwork() *Network {
	return &Network{blocked: map[link]bool{}, delays: map[*Node]time.Duration{}, dropsLarge: map[*Node]bool{},
		changed: make(chan struct{}), connections: map[*connection]bool{}}
}

func (n *Network) startProxy(node *Node) error {
	listener, err := net.Listen("tcp", node.proxyAddress)
	if err != nil {
		return fmt.Errorf("start proxy of %s: %w", node.Name, err)
	}
	n.identifyMutex.Lock()
	defer n.identifyMutex.Unlock()
	n.nodes, n.listeners = append(n.nodes, node), append(n.listeners, listener)
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(&connection{inbound: inbound, acceptor: node})
		}
	}()
	return nil
}

func (n *Network) closeProxies() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.RemovePartitions()
}

// Block stalls everything that senders send to receivers, whichever side opened the connection.
func (n *Network) Block(senders, receivers []*Node) {
	n.identifyDialers() // before the links change, so that no other traffic waits for the scan
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				n.blocked[link{sender, receiver}] = true
			}
		}
	}
}

// Partition blocks both directions between two sets of nodes.
func (n *Network) Partition(left, right []*Node) {
	n.Block(left, right)
	n.Block(right, left)
}

// Delay adds delay to everything that sender sends to any process.
func (n *Network) Delay(sender *Node, delay time.Duration) {
	n.identifyDialers()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays[sender] = delay
}

// DropLargePackets stalls each connection at the first read of over maxSmallSize bytes from sender, as a path with too small an MTU does.
func (n *Network) DropLargePackets(sender *Node) {
	n.identifyDialers()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dropsLarge[sender] = true
}

// RemovePartitions unblocks all links and ends all delays and drops.
func (n *Network) RemovePartitions() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	clear(n.delays)
	clear(n.dropsLarge)
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *Network) serveConnection(c *connection) {
	defer c.inbound.Close()
	outbound, err := net.Dial("tcp", c.acceptor.listenAddress)
	if err != nil {
		return
	}
	n.mutex.Lock()
	n.connections[c] = true
	n.mutex.Unlock()
	go n.relayBytes(c, outbound, c.inbound, false)
	n.relayBytes(c, c.inbound, outbound, true)
	n.mutex.Lock()
	delete(n.connections, c)
	n.mutex.Unlock()
}

func (n *Network) relayBytes(c *connection, source, destination net.Conn, isFromDialer bool) {
	defer destination.Close()
	buffer := make([]byte, relayBufferSize)
	for {
		count, readError := source.Read(buffer)
		if delay := n.waitUntilOpen(c, isFromDialer, count); delay > 0 {
			n.relayDelayedBytes(c, source, destination, isFromDialer, segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)})
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}

// segment is the result of one read.
type segment struct {
	data  []byte
	dueAt time.Time
}

// relayDelayedBytes keeps reading while earlier segments wait, so that a delay does not limit the bandwidth.
func (n *Network) relayDelayedBytes(c *connection, source, destination net.Conn, isFromDialer bool, first segment) {
	segments := make(chan segment, maxDelayedSegmentCount)
	segments <- first
	go func() {
		defer close(segments)
		buffer := make([]byte, relayBufferSize)
		for readError := error(nil); readError == nil; {
			var count int
			count, readError = source.Read(buffer)
			delay := n.waitUntilOpen(c, isFromDialer, count)
			segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.dueAt))
		if _, err := destination.Write(next.data); err != nil {
			// The opposite direction then closes source, which ends the reads.
			destination.Close()
		}
	}
}

// waitUntilOpen returns the delay of the direction once it is not blocked for size bytes.
func (n *Network) waitUntilOpen(c *connection, isFromDialer bool, size int) time.Duration {
	for {
		n.mutex.Lock()
		direction := link{c.acceptor, c.dialer}
		if isFromDialer {
			direction = link{c.dialer, c.acceptor}
		}
		needsDialer := len(n.blocked)+len(n.delays)+len(n.dropsLarge) > 0 && !c.isIdentified && n.connections[c]
		isBlocked, changed := n.blocked[direction] || size > maxSmallSize && n.dropsLarge[direction.sender], n.changed
		delay := n.delays[direction.sender]
		n.mutex.Unlock()
		switch {
		case needsDialer:
			n.identifyDialers()
		case isBlocked:
			<-changed
		default:
			return delay
		}
	}
}

// identifyDialers finds the node that owns the other end of each new connection.
func (n *Network) identifyDialers() {
	n.identifyMutex.Lock()
	defer n.identifyMutex.Unlock()
	inodes := map[*connection]string{}
	n.mutex.Lock()
	for c := range n.connections {
		if !c.isIdentified {
			inodes[c] = ""
		}
	}
	n.mutex.Unlock()
	if len(inodes) == 0 {
		return
	}
	for c := range inodes {
		inodes[c], _ = lookUpDialerInode(c.inbound) // The dialer may have closed it. The network's unit test fails if no lookup works.
	}
	owners := n.findSocketOwners()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c, inode := range inodes {
		c.dialer, c.isIdentified = owners["socket:["+inode+"]"], true
	}
}

// findSocketOwners maps the target of each file descriptor of the running nodes to its node.
func (n *Network) findSocketOwners() map[string]*Node {
	owners := map[string]*Node{}
	for _, node := range n.nodes {
		directory := fmt.Sprintf("/proc/%d/fd/", node.getProcessID())
		descriptors, _ := os.ReadDir(directory) // a stopped node has none
		for _, descriptor := range descriptors {
			if target, err := os.Readlink(directory + descriptor.Name()); err == nil {
				owners[target] = node
			}
		}
	}
	return owners
}
