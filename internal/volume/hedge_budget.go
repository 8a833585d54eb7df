package volume

import "sync"

const (
	// maxWriteHedgeBurst allows for two failures that each affect every large chunk in flight.
	maxWriteHedgeBurst = 2 * maxLargeWriteBytes
	maxReadHedgeBurst  = 32 << 20
	// hedgeRatio is the number of transferred bytes that pay for one hedged byte.
	hedgeRatio = 16
)

// hedgeBudget is a token bucket that bounds the bytes of second attempts, which would make busy disks busier.
type hedgeBudget struct {
	burstSize int64

	mutex       sync.Mutex
	spentTokens int64
}

func (b *hedgeBudget) takeTokens(size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.spentTokens+size > b.burstSize {
		return false
	}
	b.spentTokens += size
	return true
}

func (b *hedgeBudget) addTokens(transferredSize int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentTokens = max(0, b.spentTokens-transferredSize/hedgeRatio)
}
