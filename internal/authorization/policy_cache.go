package authorization

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"github.com/rangestore/rangestore/internal/policy"
)

// PolicyCache lets principals share the compiled form of equal documents. It keeps a policy only while a principal does. The zero
// value is ready, and safe for concurrent use.
type PolicyCache struct {
	// policies maps the SHA-256 of a document to a weak.Pointer[policy.Policy].
	policies sync.Map
}

func (c *PolicyCache) compilePolicy(document []byte) (*policy.Policy, error) {
	digest := sha256.Sum256(document)
	if cached, found := c.policies.Load(digest); found {
		if compiled := cached.(weak.Pointer[policy.Policy]).Value(); compiled != nil {
			return compiled, nil
		}
	}
	compiled, err := policy.CompileIdentityPolicy(document)
	if err != nil {
		return nil, err
	}
	pointer := weak.Make(compiled)
	c.policies.Store(digest, pointer)
	runtime.AddCleanup(compiled, func(digest [sha256.Size]byte) { c.policies.CompareAndDelete(digest, pointer) }, digest)
	return compiled, nil
}
