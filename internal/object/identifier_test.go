package object

import (
	"runtime"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

func TestWriteIDsDependOnlyOnCryptographicRandomness(t *testing.T) {
	createFirstID := func(seed uint64) WriteID {
		cryptotest.SetGlobalRandom(t, seed)
		// Two collections empty a sync.Pool.
		runtime.GC()
		runtime.GC()
		return NewWriteID(5000)
	}
	id := createFirstID(1)
	require.EqualValues(t, 5000, id.GetStartUptime())
	require.NotEqual(t, id, NewWriteID(5000))
	require.Equal(t, id, createFirstID(1))
	require.NotEqual(t, id, createFirstID(2))
}

func BenchmarkNewWriteID(b *testing.B) {
	for b.Loop() {
		NewWriteID(5000)
	}
}
