package authorization

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

// The test is not parallel, because it reads the size of the heap.
func TestKnownIssueCompiledWildcardsExceedTheirCacheCharge(t *testing.T) {
	getHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	measureRatio := func(character string) int {
		document := `{"Statement": {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::acme/` + strings.Repeat(character, 20_000) + `"}}`
		principals, chargedSize, initialSize := make([]*Principal, 100), 0, getHeapSize()
		for index := range principals {
			principals[index] = makeUser(t, []byte(document))
			chargedSize += principals[index].MakeCacheEntry(0).Size
		}
		defer runtime.KeepAlive(principals)
		return (getHeapSize() - initialSize) / chargedSize
	}
	require.Zero(t, measureRatio("a"))
	knownissue.RequireSymptom(t, measureRatio("*") >= 5, "a policy with many wildcards takes over 5 times the memory that the cache counts")
}
