package s3api

import (
	"bytes"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// maxUnchargedSize is the largest XML body or response that counts as memory of its connection.
	maxUnchargedSize = 8 << 10
	// A tenant may hold documentFreeMultiple times what is free of documentMemorySize, so at most three quarters.
	documentMemorySize   = 192 << 20
	documentFreeMultiple = 3
	// Large bodies wait for memory beyond largeBodyFreeMultiple, so they leave some of their tenant's share for responses.
	largeBodyFreeMultiple = 1
	largeBodyTimeout      = 3 * time.Second
	minPollInterval       = 5 * time.Millisecond
	maxPollInterval       = 160 * time.Millisecond
	// parsedTagSize is half the memory of an xmlElement.
	parsedTagSize = 48
)

// chargeDocumentMemory counts size until the call ends, or fails with SlowDown.
func (c *call) chargeDocumentMemory(size int64) error {
	if !c.server.documentMemory.TryAddSize(admission.GetOwner(c.Context), size, documentMemorySize, documentFreeMultiple) {
		return c.refuseDocument()
	}
	c.chargedSize += size
	return nil
}

// estimateParsedSize returns the memory of an XML body and of its parsed form.
func estimateParsedSize(content []byte) int64 {
	// An empty element has one tag.
	tagCount := bytes.Count(content, []byte("<")) + bytes.Count(content, []byte("/>"))
	return int64(2*len(content) + parsedTagSize*min(tagCount, 2*maxXMLElementCount))
}

// waitForDocumentMemory is chargeDocumentMemory for a large body, or a read with a large result. The call may then wait for an unavailable range, so it takes
// no slot that other tenants could wait for.
func (c *call) waitForDocumentMemory(size int64) error {
	deadline, interval := time.Now().Add(largeBodyTimeout), minPollInterval
	for !c.server.documentMemory.TryAddSize(admission.GetOwner(c.Context), size, documentMemorySize, largeBodyFreeMultiple) {
		if time.Now().After(deadline) || clock.WaitForDuration(c.Context, interval) != nil {
			return c.refuseDocument()
		}
		interval = min(2*interval, maxPollInterval)
	}
	c.chargedSize += size
	return nil
}

func (c *call) refuseDocument() error {
	c.server.admissionMetrics.RecordRefusal(admission.CauseDocumentMemory)
	return object.NewError(object.SlowDown, "The tenant's unfinished XML bodies and unread responses fill its share of the gateway's memory.")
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

func (c *call) releaseDocumentMemory() { c.reduceDocumentMemory(0) }

// reduceDocumentMemory releases what the call holds beyond maxSize.
func (c *call) reduceDocumentMemory(maxSize int64) {
	if c.chargedSize > maxSize {
		c.server.documentMemory.AddSize(admission.GetOwner(c.Context), maxSize-c.chargedSize)
		c.chargedSize = maxSize
	}
}
