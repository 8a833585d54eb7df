package slownode

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// saturatedCPUShare is the share of GOMAXPROCS from which a process counts as saturated.
	saturatedCPUShare = 0.85
	minCPUInterval    = 400 * time.Millisecond
)

var methodProbe = rpc.NewMethod[pb.Empty, pb.ProbeResponse](215, rpc.LaneCommand)

// ProbeAddress returns the boot ID of the process at address, or 0 if its release lacks cluster version 5.
func ProbeAddress(ctx context.Context, client *rpc.Client, address string) (bootID uint64, _ error) {
	response, err := methodProbe.Call(ctx, client, address, &pb.Empty{})
	return response.GetBootId(), err
}

// Monitor is a node's side of the detection. MakeReport and HandleResponse belong to the heartbeat goroutine.
type Monitor struct {
	client              *rpc.Client
	address             string
	exclusions          atomic.Pointer[Set]
	listeners           []func(*Set)
	isLeaderUnreachable atomic.Bool

	version        uint64
	roundTrip      time.Duration
	cpuTime        time.Duration
	cpuSampledAt   time.Time
	isCPUSaturated bool

	mutex  sync.Mutex
	probes map[string]*probe
	links  map[string]*link
}

type probe struct {
	// startedAt is zero unless a call is in flight. roundTrip is 0 unless the last call has succeeded.
	startedAt time.Time
	roundTrip time.Duration
}

// NewMonitor answers probes on server, which is nil on a gateway.
func NewMonitor(client *rpc.Client, server *rpc.Server, address string, bootID uint64) *Monitor {
	if server != nil {
		methodProbe.HandleAsync(server, func(_ *pb.Empty, payload buffer.Slice, reply rpc.Reply[*pb.ProbeResponse]) {
			payload.Release()
			reply.Send(&pb.ProbeResponse{BootId: bootID}, nil)
		})
	}
	return &Monitor{client: client, address: address, probes: map[string]*probe{}, links: map[string]*link{}}
}

// AddListener has listen called with the current exclusions and with each change. listen must not block.
func (m *Monitor) AddListener(listen func(*Set)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.listeners = append(m.listeners, listen)
	listen(m.exclusions.Load())
}

// HasSlowNetwork reports whether this node is excluded for its round trips.
func (m *Monitor) HasSlowNetwork() bool {
	return slices.ContainsFunc(m.exclusions.Load().ListExclusions(m.address), func(exclusion *pb.Exclusion) bool {
		return exclusion.Cause == pb.ExclusionCause_EXCLUSION_CAUSE_NETWORK
	})
}

// HasSlowDisk reports whether a disk of this node is excluded for its sync latency.
func (m *Monitor) HasSlowDisk(diskID uint64) bool {
	return slices.ContainsFunc(m.exclusions.Load().ListExclusions(m.address), func(exclusion *pb.Exclusion) bool {
		return exclusion.Cause == pb.ExclusionCause_EXCLUSION_CAUSE_DISK && exclusion.DiskId == diskID
	})
}

// MakeReport returns the measurements for the next heartbeat.
func (m *Monitor) MakeReport() *pb.LatencyReport {
	m.sampleCPU()
	report := &pb.LatencyReport{HeartbeatUs: m.roundTrip.Microseconds(), IsCpuSaturated: m.isCPUSaturated,
		ExclusionVersion: m.version, OwnExclusions: m.exclusions.Load().ListExclusions(m.address)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report.UnreachableAddresses = m.listUnreachableAddresses(time.Now())
	for address, p := range m.probes {
		roundTrip := p.roundTrip
		if !p.startedAt.IsZero() {
			roundTrip = max(roundTrip, time.Since(p.startedAt))
		}
		if roundTrip > 0 {
			report.Peers = append(report.Peers, &pb.PeerLatency{Address: address, RoundTripUs: roundTrip.Microseconds()})
		}
	}
	return report
}

func (m *Monitor) sampleCPU() {
	var usage syscall.Rusage
	elapsed := time.Since(m.cpuSampledAt)
	if elapsed < minCPUInterval || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return
	}
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	m.isCPUSaturated = (cpuTime - m.cpuTime).Seconds() >= saturatedCPUShare*elapsed.Seconds()*float64(runtime.GOMAXPROCS(0))
	m.cpuTime, m.cpuSampledAt = cpuTime, time.Now()
}

// HandleResponse takes the response to a heartbeat whose call lasted for duration.
func (m *Monitor) HandleResponse(response *pb.HeartbeatResponse, duration time.Duration) {
	m.roundTrip = max(time.Microsecond, duration-clock.ConvertMicroseconds(response.HandlingUs))
	m.isLeaderUnreachable.Store(response.IsLeaderUnreachable)
	m.mutex.Lock()
	if list := response.Exclusions; list != nil {
		m.version = list.Version
		m.exclusions.Store(NewSet(list.Exclusions))
		for _, listen := range m.listeners {
			listen(m.exclusions.Load())
		}
	}
	maps.DeleteFunc(m.probes, func(address string, _ *probe) bool { return !slices.Contains(response.ProbeAddresses, address) })
	m.mutex.Unlock()
	for _, address := range response.ProbeAddresses {
		m.startProbe(address)
	}
}

// startProbe does nothing while a probe of address is in flight.
func (m *Monitor) startProbe(address string) {
	m.mutex.Lock()
	if m.probes[address] == nil {
		m.probes[address] = &probe{}
	}
	p := m.probes[address]
	isIdle := p.startedAt.IsZero()
	if isIdle {
		p.startedAt = time.Now()
	}
	m.mutex.Unlock()
	if !isIdle {
		return
	}
	methodProbe.Start(m.client, address, &pb.Empty{}, buffer.Slice{}, func(_ *pb.ProbeResponse, _ buffer.Slice, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if p.roundTrip = 0; err == nil {
			p.roundTrip = max(time.Microsecond, time.Since(p.startedAt))
		}
		p.startedAt = time.Time{}
	})
}
