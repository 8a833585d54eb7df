package s3api

import (
	"net/http"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// maxUnchargedSize is the largest XML body or response that counts as memory of its connection.
	maxUnchargedSize = 8 << 10
	// A tenant may hold documentFreeMultiple times what is free of documentMemorySize, so at most three quarters.
	documentMemorySize   = 192 << 20
	documentFreeMultiple = 3
)

// chargeDocumentMemory counts size until the call ends, or fails with SlowDown.
func (c *call) chargeDocumentMemory(size int64) error {
	if !c.server.documentMemory.TryAddSize(admission.GetOwner(c.Context), size, documentMemorySize, documentFreeMultiple) {
		c.server.admissionMetrics.RecordRefusal(admission.CauseDocumentMemory)
		return object.NewError(object.SlowDown, "The tenant's unfinished XML bodies and unread responses fill its share of the gateway's memory.")
	}
	c.chargedSize += size
	return nil
}

// chargeResponse counts c.document, which stays in memory until the client has read it. It refuses only a request that
// has changed nothing.
func (c *call) chargeResponse() error {
	if len(c.document.bytes) <= maxUnchargedSize {
		return nil
	}
	size := int64(cap(c.document.bytes))
	if c.Method != http.MethodGet {
		c.server.documentMemory.AddSize(admission.GetOwner(c.Context), size)
		c.chargedSize += size
		return nil
	}
	err := c.chargeDocumentMemory(size)
	if err != nil {
		c.document.releaseBuffer()
	}
	return err
}

func (c *call) releaseDocumentMemory() {
	if c.chargedSize > 0 {
		c.server.documentMemory.AddSize(admission.GetOwner(c.Context), -c.chargedSize)
	}
}
