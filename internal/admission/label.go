package admission

import (
	"context"
	"hash/fnv"
	"sync/atomic"
	"time"
)

// Class is the kind of work. Its values are part of the RPC header.
type Class uint8

// The classes, by descending priority.
const (
	// ClassSystem is the cluster's own work, which is never limited or refused here.
	ClassSystem Class = iota
	// ClassInteractive is listings, lookups, small reads and conditional writes.
	ClassInteractive
	// ClassRestore is the large chunk reads of a download.
	ClassRestore
	// ClassBulk is uploads, copies and deletions.
	ClassBulk
	ClassCount
)

func (c Class) String() string {
	return [ClassCount]string{"system", "interactive", "restore", "bulk"}[c]
}

// Tenant is the hash of the name of a tenant. Tenants whose hashes collide share one capacity.
type Tenant uint32

// GetTenant returns the tenant with this name.
func GetTenant(name string) Tenant { return Tenant(hashName(name)) }

// Owner is the tenant and the bucket whose share a request uses.
type Owner struct {
	Tenant     Tenant
	bucketHash uint32
}

// MakeOwner returns the owner with these names.
func MakeOwner(tenant, bucket string) Owner { return Owner{GetTenant(tenant), hashName(bucket)} }

// GetOwner returns the owner of the work that runs under ctx, which is zero for system work.
func GetOwner(ctx context.Context) Owner {
	if r := findRequest(ctx); r != nil {
		return r.owner
	}
	return Owner{}
}

func hashName(name string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(name))
	return hash.Sum32()
}

// Label travels with work to every queue. The zero value is system work without a deadline.
type Label struct {
	Tenant Tenant
	Class  Class
	// Deadline, unless it is zero, is the time after which no caller waits for the result.
	Deadline time.Time
}

func (l Label) getFlowKey() flowKey { return flowKey{Owner{Tenant: l.Tenant}, l.Class} }

// IsExpired reports whether the deadline has passed.
func (l Label) IsExpired() bool { return !l.Deadline.IsZero() && time.Until(l.Deadline) <= 0 }

// WithDeadline returns the label with the earlier of its own deadline and deadline.
func (l Label) WithDeadline(deadline time.Time) Label {
	if l.Deadline.IsZero() || deadline.Before(l.Deadline) {
		l.Deadline = deadline
	}
	return l
}

// request is the context of one client request.
type request struct {
	context.Context
	owner Owner
	class Class
	// isStarted is set once refusing the request would waste work, and hasWritten once it has stored a chunk.
	isStarted, hasWritten atomic.Bool
	longWait              atomic.Pointer[longWait]
}

type requestKey struct{}

func (r *request) Value(key any) any {
	if key == (requestKey{}) {
		return r
	}
	return r.Context.Value(key)
}

// WithRequest returns the context of a new client request.
func WithRequest(ctx context.Context, owner Owner, class Class) context.Context {
	return &request{Context: ctx, owner: owner, class: class}
}

// WithLabel returns the context in which a node serves a request that a gateway has admitted with label. bucket selects
// the flow within the tenant's share.
func WithLabel(ctx context.Context, label Label, bucket string) context.Context {
	if label.Class == ClassSystem {
		return ctx
	}
	return WithRequest(ctx, Owner{label.Tenant, hashName(bucket)}, label.Class)
}

// FinishRequest tells the queue in which the request of ctx has waited long whether its client is still there.
func FinishRequest(ctx context.Context) {
	if r := findRequest(ctx); r != nil {
		if wait := r.longWait.Load(); wait != nil {
			wait.queue.recordOutcome(wait, IsAbandoned(ctx))
		}
	}
}

// WithRollback returns the context of work for bucket rollbacks, which together get the share of one tenant's uploads.
func WithRollback(ctx context.Context) context.Context {
	// No tenant's name has a space.
	return WithRequest(ctx, MakeOwner("bucket rollback", ""), ClassBulk)
}

// findRequest returns nil for system work.
func findRequest(ctx context.Context) *request {
	found, _ := ctx.Value(requestKey{}).(*request)
	return found
}

type inputEndedKey struct{}

// WithInputEndedFlag returns the context of a connection, which sets hasInputEnded when it receives a FIN or a reset.
func WithInputEndedFlag(ctx context.Context, hasInputEnded *atomic.Bool) context.Context {
	return context.WithValue(ctx, inputEndedKey{}, hasInputEnded)
}

// IsAbandoned reports whether the client of ctx has probably given up. It precedes the end of ctx by DisconnectDelay, but
// is also true after a half-close.
func IsAbandoned(ctx context.Context) bool {
	hasInputEnded, _ := ctx.Value(inputEndedKey{}).(*atomic.Bool)
	return ctx.Err() != nil || hasInputEnded != nil && hasInputEnded.Load()
}

// GetLabel returns the label of the work that runs under ctx.
func GetLabel(ctx context.Context) (label Label) {
	if r := findRequest(ctx); r != nil {
		label.Tenant, label.Class = r.owner.Tenant, r.class
	}
	label.Deadline, _ = ctx.Deadline()
	return label
}

// maxInteractiveReadSize is the largest chunk read that stays in ClassInteractive.
const maxInteractiveReadSize = 128 << 10

// ForRead returns the label of a chunk read of size bytes. Large reads have a class of their own, so
// that a tenant's downloads do not delay its listings.
func (l Label) ForRead(size int) Label {
	if l.Class == ClassInteractive && size > maxInteractiveReadSize {
		l.Class = ClassRestore
	}
	return l
}
