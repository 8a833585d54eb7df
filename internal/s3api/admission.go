package s3api

import (
	"net/http"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
)

// maxManifestSize is the largest conditional write that counts as a manifest update.
const maxManifestSize = 1 << 20

// admitRequest labels an authorized request, so that nobody can use up the share of a bucket without
// a grant on it. The gateway then admits each call that the request makes. A request of many calls
// also waits here, so that overload refuses it before its body is read, or not at all.
func (c *call) admitRequest() error {
	c.Context = admission.WithRequest(c.Context, admission.GetTenant(c.bucket), c.getClass())
	size := c.identity.Payload.Size
	switch isUpload := c.Method == http.MethodPut && c.key != ""; {
	case c.operation.isCopy, c.operation.isDeletion && c.key == "", isUpload && size == gateway.UnknownSize:
		size = object.ChunkSize
	case !isUpload || object.IsSmallChunk(size):
		// The one chunk write of a small body admits it, which saves a second wait.
		return nil
	}
	_, err := c.server.limiter.AdmitCall(c.Context, admission.OperationTransfer, int(min(size, object.ChunkSize)))
	return err
}

func (c *call) getClass() admission.Class {
	isConditional := c.Header.Has("if-match") || c.Header.Has("if-none-match")
	switch size := c.identity.Payload.Size; {
	case c.Method == http.MethodGet || c.Method == http.MethodHead:
		return admission.ClassInteractive
	case c.key == "" && c.Method != http.MethodPost:
		// A change of the bucket's configuration.
		return admission.ClassInteractive
	case c.Method == http.MethodPut && !c.operation.isCopy && isConditional && size >= 0 && size <= maxManifestSize:
		return admission.ClassInteractive
	default:
		return admission.ClassBulk
	}
}
