package admission

import "time"

const (
	// During a backlog, a gateway serves one new connection for each costPerConnection of its answered calls, and
	// minConnectionRatePerCore more per second. In an overload each call counts as 1.
	costPerConnection        = 16
	minConnectionRatePerCore = 20
	maxConnectionBurst       = 64
	// In an overload, each answered call also earns refillPerCall/costPerConnection connections for the flows whose waits are short.
	refillPerCall         = costPerConnection * 3 / 2
	maxRefillBurstPerCore = 16
	// The waits of a flow are long for longWaitMemory after one of intakeTargetWait, which is below the target of any BacklogBound.
	intakeTargetWait = 100 * time.Millisecond
	longWaitMemory   = 50 * time.Millisecond
	// A tenant is paced for pacingDuration after its last wait, and an address is a source of excess for excessMemory after a refusal.
	pacingDuration         = time.Second
	excessMemory           = 5 * time.Second
	maxRefusedAddressCount = 16384
)

// connectionPacer has two token buckets for new connections. Serving one costs as much as a small request, and with TLS as much as
// 100 KiB of an upload, even if it ends in a refusal. So an overloaded gateway must not start more than it can serve.
//
// The refill bucket starts connections faster than calls end, but only while the queue is too short to refuse them.
// Clients that keep their connections therefore keep as many as can be served, and those that do not get one for each request.
type connectionPacer struct {
	// tokenCost is the time in which one token accrues without any work.
	tokenCost  time.Duration
	refilledAt time.Time
	// Both balances count costPerConnection for each token.
	balance, refillBalance, maxRefillBalance int64
	// refusedAt has the time of the last refusal on an encrypted connection of each address.
	refusedAt map[flowKey]time.Time
}

func newConnectionPacer(coreCount int) connectionPacer {
	return connectionPacer{
		tokenCost:        time.Second / time.Duration(coreCount*minConnectionRatePerCore),
		maxRefillBalance: int64(coreCount * maxRefillBurstPerCore * costPerConnection), refusedAt: map[flowKey]time.Time{},
	}
}

func (p *connectionPacer) recordCall(cost int64, isOverloaded bool) {
	if isOverloaded {
		cost, p.refillBalance = 1, min(p.refillBalance+refillPerCall, p.maxRefillBalance)
	}
	p.addCredit(cost)
}

func (p *connectionPacer) addCredit(cost int64) {
	p.balance = min(p.balance+cost, maxConnectionBurst*costPerConnection)
}

func (p *connectionPacer) takeToken(mayRefill bool, now time.Time) bool {
	if tokenCount := int64(now.Sub(p.refilledAt) / p.tokenCost); tokenCount > 0 {
		p.addCredit(min(tokenCount, maxConnectionBurst) * costPerConnection)
		p.refilledAt = now
	}
	switch {
	case mayRefill && p.refillBalance >= costPerConnection:
		p.refillBalance -= costPerConnection
	case p.balance >= costPerConnection:
		p.balance -= costPerConnection
	default:
		return false
	}
	return true
}

// recentWaits describes the grants of a queue. Its length would not: a transfer leaves it while its body is received, and
// handshakes move the backlog to the run queue.
type recentWaits struct{ lastAt, lastLongAt time.Time }

func (w *recentWaits) recordGrant(enqueuedAt, now time.Time) {
	if w.lastAt = now; now.Sub(enqueuedAt) > intakeTargetWait {
		w.lastLongAt = now
	}
}

func (w *recentWaits) areLong(now time.Time) bool { return now.Sub(w.lastLongAt) < longWaitMemory }

// admitConnection requires the queue's mutex. key is that of a tenant or, unless isLabeled, of an address.
func (l *Limiter) admitConnection(key flowKey, isLabeled bool, now time.Time) bool {
	calls := &l.queue
	tenant := calls.scheduler.tenantFlows[key]
	switch {
	case isLabeled && tenant == nil:
		return true
	case !calls.isOverloaded:
		return !calls.hasBacklog() || isLabeled && !tenant.isBacklogged() || l.pacer.takeToken(false, now)
	case isLabeled:
		return !tenant.isBacklogged() && now.Sub(tenant.waits.lastAt) > pacingDuration || l.pacer.takeToken(!tenant.waits.areLong(now), now)
	default:
		return l.pacer.takeToken(!calls.waits.areLong(now) || now.Sub(l.pacer.refusedAt[key]) > excessMemory, now)
	}
}

func makeAddressLabel(address []byte) Label {
	return Label{Tenant: GetTenant(string(address)), Class: ClassBulk}
}

// RecordRefusedAddress follows the refusal of a request on an encrypted connection. The IP address of its client then stands for its tenant.
func (l *Limiter) RecordRefusedAddress(address []byte) {
	key, now := makeAddressLabel(address).getFlowKey(), time.Now()
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	if len(l.pacer.refusedAt) >= maxRefusedAddressCount {
		clear(l.pacer.refusedAt)
	}
	l.pacer.refusedAt[key] = now
}
