package admission

import "sync"

// bucketWeightDivisor stops a bucket slightly before its tenant, which leaves room for the tenant's other buckets.
const bucketWeightDivisor = 8

// Usage counts space that a client may hold for minutes, so that it can be neither taken back nor waited for. A tenant may hold
// only a multiple of what remains free. Tenants thus converge on equal shares, and any number of them leaves room for
// one that holds nothing. The zero value is empty. It is safe for concurrent use.
type Usage struct {
	mutex        sync.Mutex
	totalSize    int64
	sizeByTenant map[Tenant]int64
	sizeByOwner  map[Owner]int64
}

// GetSize returns the total of all owners.
func (u *Usage) GetSize() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.totalSize
}

// TryAddSize adds size, unless the tenant of owner would then hold more than freeMultiple times the free part of capacity.
func (u *Usage) TryAddSize(owner Owner, size, capacity, freeMultiple int64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeByTenant[owner.Tenant]+u.sizeByOwner[owner]/bucketWeightDivisor+size > freeMultiple*(capacity-u.totalSize-size) {
		return false
	}
	u.changeSize(owner, size)
	return true
}

// AddSize adds space that cannot be refused or, with a negative size, releases space.
func (u *Usage) AddSize(owner Owner, size int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.changeSize(owner, size)
}

func (u *Usage) changeSize(owner Owner, difference int64) {
	if u.sizeByTenant == nil {
		u.sizeByTenant, u.sizeByOwner = map[Tenant]int64{}, map[Owner]int64{}
	}
	u.totalSize += difference
	if u.sizeByTenant[owner.Tenant] += difference; u.sizeByTenant[owner.Tenant] == 0 {
		delete(u.sizeByTenant, owner.Tenant)
	}
	if u.sizeByOwner[owner] += difference; u.sizeByOwner[owner] == 0 {
		delete(u.sizeByOwner, owner)
	}
}
