package term

import (
	"context"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// The commands of tenants have commandSlotCount slots in the log of the system range, so the cluster's own commands and the
	// reads of heartbeats wait for no more than that. A command takes one more slot for each commandSlotSize bytes.
	commandSlotCount = 16
	commandSlotSize  = 64 << 10
	// tenantMemorySize bounds the requests and the running bucket changes. A tenant may hold as much as remains free.
	tenantMemorySize = 256 << 20
	// decodedSizeFactor estimates the memory of a message that is held decoded and encoded.
	decodedSizeFactor = 3
)

// AdmitCommand waits, in the fair order of owners, until a command that reads or writes size bytes may be proposed. The caller
// calls release after ProposeCommand. The zero owner is the cluster or its operator, and does not wait.
func (t *Term) AdmitCommand(ctx context.Context, owner admission.Owner, size int) (release func(), _ error) {
	if owner == (admission.Owner{}) {
		return func() {}, nil
	}
	slotCount := int64(min(1+size/commandSlotSize, commandSlotCount))
	if err := t.commandSlots.AcquireForOwner(ctx, owner, slotCount); err != nil {
		return nil, err
	}
	return func() {
		t.commandSlots.Release(slotCount)
		// The system range keeps few access changes, so the term reads them before later ones replace them.
		t.requestReadRound()
	}, nil
}

// ReserveMemory counts messages of encodedSize bytes for owner until release is called, or fails with SlowDown. It never waits,
// so it may be held while a range is unavailable.
func (t *Term) ReserveMemory(owner admission.Owner, encodedSize int) (release func(), _ error) {
	size := decodedSizeFactor * int64(encodedSize)
	if !t.tenantMemory.TryAddSize(owner, size, tenantMemorySize, 1) {
		return nil, object.NewError(object.SlowDown, "the tenant's unfinished changes fill its share of the controller's memory")
	}
	return func() { t.tenantMemory.AddSize(owner, -size) }, nil
}
