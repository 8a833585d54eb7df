package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// hedgeDelay is the time after which the next nameserver or address is tried beside the previous ones.
	hedgeDelay = 250 * time.Millisecond
	// maxNameserverCount is the limit of resolv.conf.
	maxNameserverCount = 3
	lookupTimeout      = time.Minute
	// maxLookupWait ends a dial before its connection counts as silent, so that the error names the lookup.
	maxLookupWait = (maxSilentIntervals - 2) * livenessInterval
)

// dialer opens TCP connections. A slow nameserver delays one by about hedgeDelay, and a name keeps its addresses while no nameserver answers.
type dialer struct {
	// ctx ends the lookups, which outlive the dials that have started them.
	ctx context.Context
	// dialNetwork connects to nodes and nameservers.
	dialNetwork func(ctx context.Context, network, address string) (net.Conn, error)

	mutex sync.Mutex
	// lookups has the latest lookup of each host.
	lookups map[string]*hostLookup
}

type hostLookup struct {
	startedAt time.Time
	// previousAddresses are the addresses of the preceding lookup.
	previousAddresses []netip.Addr
	// done is closed once addresses and err are set. After a temporary error, addresses is previousAddresses.
	done      chan struct{}
	addresses []netip.Addr
	err       error
}

func newDialer(ctx context.Context) *dialer {
	return &dialer{ctx: ctx, dialNetwork: new(net.Dialer).DialContext, lookups: map[string]*hostLookup{}}
}

func (d *dialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
		return d.dialNetwork(ctx, "tcp", address)
	}
	lookup := d.startLookup(host)
	addresses, err := lookup.waitForAddresses(ctx, host)
	if err != nil {
		return nil, err
	}
	connection, index, err := runHedgedAttempts(ctx, len(addresses), func(ctx context.Context, index int) (net.Conn, error) {
		return d.dialNetwork(ctx, "tcp", net.JoinHostPort(addresses[index].String(), port))
	}, func(unused net.Conn) { _ = unused.Close() })
	if err != nil {
		return nil, err
	}
	go func() {
		// A previous address may belong to another node by now.
		if <-lookup.done; !slices.Contains(lookup.addresses, addresses[index]) {
			_ = connection.Close()
		}
	}()
	return connection, nil
}

// startLookup returns the running lookup of host, or a new one.
func (d *dialer) startLookup(host string) *hostLookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	lookup := &hostLookup{startedAt: time.Now(), done: make(chan struct{})}
	if previous := d.lookups[host]; previous != nil {
		select {
		case <-previous.done:
			lookup.previousAddresses = previous.addresses
		default:
			return previous
		}
	}
	d.lookups[host] = lookup
	go func() {
		defer close(lookup.done)
		if lookup.addresses, lookup.err = d.resolveHost(host); lookup.err != nil && !isHostAbsent(lookup.err) {
			lookup.addresses = lookup.previousAddresses
		}
	}()
	return lookup
}

func isHostAbsent(err error) bool {
	failure, isLookupError := errors.AsType[*net.DNSError](err)
	return isLookupError && failure.IsNotFound
}

// waitForAddresses returns at least one address, or an error.
func (l *hostLookup) waitForAddresses(ctx context.Context, host string) ([]netip.Addr, error) {
	timeout := maxLookupWait
	if len(l.previousAddresses) > 0 {
		timeout = hedgeDelay - time.Since(l.startedAt)
	}
	select {
	case <-l.done:
		if len(l.addresses) == 0 {
			return nil, l.err
		}
		return l.addresses, nil
	case <-time.After(timeout):
		if len(l.previousAddresses) == 0 {
			return nil, fmt.Errorf("the DNS lookup of %q has not finished within %v", host, maxLookupWait)
		}
		return l.previousAddresses, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// resolveHost hedges over the nameservers, because a resolver waits 5 s for each before it asks the next.
func (d *dialer) resolveHost(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(d.ctx, lookupTimeout)
	defer cancel()
	type answer struct {
		addresses []netip.Addr
		err       error
	}
	first, _, err := runHedgedAttempts(ctx, maxNameserverCount, func(ctx context.Context, skippedCount int) (answer, error) {
		addresses, err := d.newResolver(skippedCount).LookupNetIP(ctx, "ip", host)
		// Only the resolver that asks the nameservers in their order may deny that a name exists.
		if skippedCount == 0 && isHostAbsent(err) {
			return answer{err: err}, nil
		}
		return answer{addresses: addresses}, err
	}, func(answer) {})
	for index, address := range first.addresses {
		first.addresses[index] = address.Unmap()
	}
	return first.addresses, errors.Join(err, first.err)
}

// newResolver returns a resolver for which the first skippedCount nameservers fail at once.
func (d *dialer) newResolver(skippedCount int) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, nameserver string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skippedCount && !slices.Contains(skipped, nameserver) {
			skipped = append(skipped, nameserver)
		}
		isSkipped := slices.Contains(skipped, nameserver)
		mutex.Unlock()
		if isSkipped {
			return nil, fmt.Errorf("nameserver %s is skipped", nameserver)
		}
		return d.dialNetwork(ctx, network, nameserver)
	}}
}

// runHedgedAttempts starts each of attemptCount attempts when another has failed, or hedgeDelay after the previous one. It returns the first
// result with its index, and passes later ones to discard. If all attempts fail, it returns the error of index 0.
func runHedgedAttempts[Result any](
	ctx context.Context, attemptCount int, attempt func(ctx context.Context, index int) (Result, error), discard func(Result),
) (result Result, index int, err error) {
	type outcome struct {
		result Result
		index  int
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer cancel()
	defer close(returned)
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		var hedge <-chan time.Time
		if startedCount < attemptCount {
			go func(index int) {
				result, err := attempt(ctx, index)
				select {
				case outcomes <- outcome{result, index, err}:
				case <-returned:
					if err == nil {
						discard(result)
					}
				}
			}(startedCount)
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case finished := <-outcomes:
			if finished.err == nil {
				return finished.result, finished.index, nil
			}
			if failedCount++; finished.index == 0 {
				err = finished.err
			}
		}
	}
	return result, 0, err
}
