package authorization

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEqualDocumentsShareACompiledPolicy(t *testing.T) {
	t.Parallel()
	cache := &PolicyCache{}
	first, err := cache.compilePolicy(GetBuiltinDocument("AmazonS3FullAccess"))
	require.NoError(t, err)
	runtime.GC()
	second, err := cache.compilePolicy(GetBuiltinDocument("AmazonS3FullAccess"))
	require.NoError(t, err)
	require.Same(t, first, second)
	other, err := cache.compilePolicy(GetBuiltinDocument("AmazonS3ReadOnlyAccess"))
	require.NoError(t, err)
	require.NotSame(t, first, other)
}

// The test is not parallel, because it reads the size of the heap.
func TestCacheEntryCountsTheMemoryOfItsPolicies(t *testing.T) {
	getHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	const resource = `"Resource": "arn:aws:s3:::acme/`
	for name, members := range map[string]string{
		"letters":    resource + strings.Repeat("a", 20_000) + `"`,
		"asterisks":  resource + strings.Repeat("*", 20_000) + `"`,
		"segments":   resource + strings.Repeat("a*", 10_000) + `"`,
		"resources":  `"Resource": [` + strings.Repeat(`"*",`, 5000) + `"*"]`,
		"conditions": `"Resource": "*", "Condition": {"StringLike": {"s3:prefix": [` + strings.Repeat(`1,`, 10_000) + `1]}}`,
	} {
		document := []byte(`{"Statement": {"Effect": "Allow", "Action": "s3:ListBucket", ` + members + `}}`)
		principals, chargedSize, initialSize := make([]*Principal, 50), 0, getHeapSize()
		for index := range principals {
			principals[index] = makeUser(t, document)
			entry := principals[index].MakeCacheEntry(0)
			chargedSize += entry.Size + entry.Shared[0].GetSize()
		}
		require.Less(t, getHeapSize()-initialSize, chargedSize*5/4, name)
		runtime.KeepAlive(principals)
	}
}
