package volume

import "sync"

const (
	// maxWriteHedgeDebt allows for two failures that each affect every large chunk in flight.
	maxWriteHedgeDebt = 2 * maxLargeWriteBytes
	maxReadHedgeDebt  = 32 << 20
	// hedgeRatio is the number of transferred bytes that pay for one hedged byte.
	hedgeRatio = 16
)

// hedgeBudget bounds the bytes of second attempts, which would make busy disks busier.
type hedgeBudget struct {
	maxDebt int64

	mutex sync.Mutex
	debt  int64
}

func (b *hedgeBudget) takeCredit(size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt+size > b.maxDebt {
		return false
	}
	b.debt += size
	return true
}

func (b *hedgeBudget) addCredit(transferredSize int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(0, b.debt-transferredSize/hedgeRatio)
}
