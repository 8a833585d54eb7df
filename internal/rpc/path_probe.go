package rpc

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// stallIntervals is the silence after which a connection's ping is overdue.
	stallIntervals = 3
	// probeRoundIntervals is the time from the failure of a call to the stall of its probe. A stall that appears so soon after a
	// round of probes has a cause that the round has already met.
	probeRoundIntervals = 2 * stallIntervals
	// pathProbeSize exceeds a jumbo frame.
	pathProbeSize = 32 << 10
)

// methodEcho answers with the payload of its request. A node of cluster version 4 answers with an error, which counts too.
var methodEcho = NewMethod[pb.Empty, pb.Empty](217, laneProbe)

var pathProbePayload [pathProbeSize]byte

// pathProbe finds a peer that real calls cannot reach although small messages can, as behind a switch that drops large packets.
//
// A stalled connection starts a probe, which is large in both directions and has a connection of its own. The peer is stalled from
// the stall of that connection until a probe ends otherwise. So the verdict outlasts the calls, which then go elsewhere.
type pathProbe struct {
	isInFlight, isStalled atomic.Bool
}

func echoPayload(_ *pb.Empty, payload buffer.Slice, reply Reply[*pb.Empty]) {
	reply.SendWithPayload(&pb.Empty{}, payload)
	payload.Release()
}

// IsStalled reports whether calls to address have stopped, and large probes get no answer. It is false for a peer that refuses connections.
func (c *Client) IsStalled(address string) bool {
	target, found := c.peers.Load(address)
	return found && target.(*peer).path.isStalled.Load()
}

// ListStalledAddresses returns those for which IsStalled holds.
func (c *Client) ListStalledAddresses() (addresses []string) {
	for address, target := range c.peers.Range {
		if target.(*peer).path.isStalled.Load() {
			addresses = append(addresses, address.(string))
		}
	}
	slices.Sort(addresses)
	return addresses
}

// ProbePath sends address a large probe although no call has stalled. It does not block.
func (c *Client) ProbePath(address string) {
	if target, found := c.peers.Load(address); found {
		c.startPathProbe(address, &target.(*peer).path)
	}
}

// checkPaths follows checkLiveness. A new stall has every peer probed: if this node is the cause, all then stall together,
// and none seems better than the others.
func (c *Client) checkPaths() {
	hasNewStall := false
	for address, target := range c.peers.Range {
		p := target.(*peer)
		isInUse, hasStalledCalls, hasStalledProbe := p.inspectConnections()
		if isInUse && hasStalledProbe {
			hasNewStall = !p.path.isStalled.Swap(true) || hasNewStall
		} else if !isInUse && !p.path.isInFlight.Load() {
			p.path.isStalled.Store(false)
		}
		if hasStalledCalls || isInUse && p.path.isStalled.Load() {
			c.startPathProbe(address.(string), &p.path)
		}
	}
	if c.probeRoundDelay = max(0, c.probeRoundDelay-1); !hasNewStall || c.probeRoundDelay > 0 {
		return
	}
	c.probeRoundDelay = probeRoundIntervals
	for address, target := range c.peers.Range {
		if isInUse, _, _ := target.(*peer).inspectConnections(); isInUse {
			c.startPathProbe(address.(string), &target.(*peer).path)
		}
	}
}

// inspectConnections belongs to the monitor. isInUse ignores the probes.
func (p *peer) inspectConnections() (isInUse, hasStalledCalls, hasStalledProbe bool) {
	const probeIndex = int(admission.ClassSystem)*slotsPerClass + int(laneProbe)
	for index := range p.connections {
		if connection := p.connections[index].Load(); connection == nil {
			continue
		} else if isStalled := connection.silentIntervals >= stallIntervals; index == probeIndex {
			hasStalledProbe = isStalled && connection.calls.callCount.Load() > 0
		} else {
			isInUse, hasStalledCalls = isInUse || connection.idleIntervals < maxSilentIntervals, hasStalledCalls || isStalled
		}
	}
	return isInUse, hasStalledCalls, hasStalledProbe
}

func (c *Client) startPathProbe(address string, path *pathProbe) {
	if !path.isInFlight.CompareAndSwap(false, true) {
		return
	}
	methodEcho.Start(c, address, &pb.Empty{}, buffer.Slice{Bytes: pathProbePayload[:]}, func(_ *pb.Empty, payload buffer.Slice, err error) {
		if payload.Release(); !errors.Is(err, errSilentPeer) {
			path.isStalled.Store(false)
		}
		path.isInFlight.Store(false)
	})
}
