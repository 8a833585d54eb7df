package volumefile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
)

// A rewrite stages small shards beyond maxStagingCapacity. Growing by one record at a time would copy
// the whole buffer for each of them.
func TestStagingGrowsGeometrically(t *testing.T) {
	var staged batch
	payload := buffer.Slice{Bytes: make([]byte, 4096)}
	growthCount := 0
	for number := 0; staged.size < maxBatchSize; number++ {
		previousCapacity := cap(staged.staging)
		staged.addRecord(kindShard, testShard{number: number}.getID(), nil, appendChecksums(nil, payload.Bytes), payload)
		if cap(staged.staging) != previousCapacity {
			growthCount++
		}
	}
	require.Less(t, growthCount, 12)
}
