package archivestore

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// cipherOverhead is the size of the nonce and the tag.
	cipherOverhead = 12 + 16
	// memberTimeout bounds one request to a disk that has stalled.
	memberTimeout = 20 * time.Second
	// maxVolumeConcurrency is the number of volumes that a listing or deletion works on at once.
	maxVolumeConcurrency = 32
)

// ReaderOptions configures a DiskReader.
type ReaderOptions struct {
	Client *rpc.Client
	Key    *clusterkey.Key
	// Addresses are those of all storage nodes that are not decommissioned.
	Addresses []string
	Logger    *slog.Logger
}

// DiskReader is the Reader of a storage tier. It has no background work.
type DiskReader struct {
	client        *rpc.Client
	logger        *slog.Logger
	getKey        func() *clusterkey.Key
	listAddresses func() []string
	// listRecordedMembers is nil without a metadata tier.
	listRecordedMembers func(ctx context.Context, volumeID uint64) ([]member, error)
	coder               volume.Coder

	// discoverySlot is held while locations is renewed.
	discoverySlot chan struct{}
	// discoveryCount counts the discoveries that have begun.
	discoveryCount atomic.Int64
	locations      atomic.Pointer[memberLocations]
	// runs holds a *cachedRun by volume ID. So a listing that has timed out is continued by the next.
	runs           sync.Map
	spillDirectory string
	// slowDisks holds, by disk ID, the time at which a read was last found unanswered.
	slowDisks sync.Map
}

// memberLocations is the immutable result of one discovery.
type memberLocations struct {
	*Discovery
	sequence int64
	members  map[uint64][]member
}

// NewReader returns a Reader that needs no metadata tier.
func NewReader(options ReaderOptions) *DiskReader {
	return &DiskReader{client: options.Client, logger: options.Logger, discoverySlot: make(chan struct{}, 1),
		getKey: func() *clusterkey.Key { return options.Key }, listAddresses: func() []string { return options.Addresses }}
}

// locateMembers returns a discovery that began after the call. Concurrent callers share it.
func (r *DiskReader) locateMembers(ctx context.Context) (*memberLocations, error) {
	previousCount := r.discoveryCount.Load()
	select {
	case r.discoverySlot <- struct{}{}:
		defer func() { <-r.discoverySlot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if current := r.locations.Load(); current != nil && current.sequence > previousCount {
		return current, nil
	}
	sequence := r.discoveryCount.Add(1)
	discovery, err := DiscoverStorageNodes(ctx, r.client, r.listAddresses())
	if err != nil {
		return nil, err
	}
	locations := &memberLocations{discovery, sequence, discovery.groupMembers()}
	r.locations.Store(locations)
	return locations, nil
}

func (r *DiskReader) requireKey() (*clusterkey.Key, error) {
	if key := r.getKey(); key != nil {
		return key, nil
	}
	return nil, object.NewError(object.ServiceUnavailable, "the node does not have the cluster key yet")
}

func validateAddress(blob Blob) error {
	id := blob.Address.GetVolumeId()
	if !object.IsArchiveVolume(id) || getCode(id).DataCount == 0 || len(blob.Address.WriteId) != object.IDSize {
		return object.NewError(object.InvalidArgument, "blob %q has volume ID %d and write ID %x, expected an address in an archive volume",
			blob.Name, id, blob.Address.GetWriteId())
	}
	return nil
}
