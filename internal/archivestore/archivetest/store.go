// Package archivetest has an in-memory archivestore.Store.
package archivetest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Operation names a point at which a Hook runs.
type Operation int

// An error at AfterWrite fails WriteBlob although the blob is stored. At the other points it prevents the operation.
const (
	BeforeWrite Operation = iota
	AfterWrite
	BeforeRead
	BeforeDelete
	BeforeList
)

// Hook injects errors and delays. name is empty for BeforeList.
type Hook func(ctx context.Context, operation Operation, name string) error

type storedBlob struct {
	archivestore.ListedBlob
	data []byte
}

// Store is an archivestore.Store. Its zero value is empty and ready.
type Store struct {
	// VolumeID, if set, is that of new blobs.
	VolumeID uint64

	mutex      sync.Mutex
	blobs      map[string]*storedBlob // by write ID
	writeCount uint64
	hook       Hook
	failures   []string
}

var _ archivestore.Store = (*Store)(nil)

// SetHook replaces the hook; nil removes it.
func (s *Store) SetHook(hook Hook) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hook = hook
}

// SetFailures sets Listing.Failures. With any, listings are not complete.
func (s *Store) SetFailures(failures ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failures = failures
}

// SetState changes the state of every blob with the given name, and clears IsFullyStored. Only archivestore.Readable ones can be read.
func (s *Store) SetState(name string, state archivestore.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, blob := range s.blobs {
		if blob.Name == name {
			blob.State, blob.IsFullyStored = state, false
		}
	}
}

func (s *Store) runHook(ctx context.Context, operation Operation, name string) error {
	s.mutex.Lock()
	hook := s.hook
	s.mutex.Unlock()
	if hook == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return hook(ctx, operation, name)
}

// WriteBlob implements archivestore.Store.
func (s *Store) WriteBlob(ctx context.Context, name string, data []byte) (archivestore.Blob, error) {
	if err := cmp.Or(archivestore.ValidateBlob(name, len(data)), s.runHook(ctx, BeforeWrite, name)); err != nil {
		return archivestore.Blob{}, err
	}
	s.mutex.Lock()
	if s.writeCount++; s.blobs == nil {
		s.blobs = map[string]*storedBlob{}
	}
	writeID := binary.BigEndian.AppendUint64(make([]byte, 8), s.writeCount)
	address := &pb.BlobAddress{VolumeId: cmp.Or(s.VolumeID, object.FirstArchiveVolumeID), WriteId: writeID}
	blob := archivestore.Blob{Name: name, Size: len(data), Address: address}
	s.blobs[string(writeID)] = &storedBlob{archivestore.ListedBlob{Blob: blob, IsFullyStored: true}, slices.Clone(data)}
	s.mutex.Unlock()
	if err := s.runHook(ctx, AfterWrite, name); err != nil {
		return archivestore.Blob{}, err
	}
	return blob, nil
}

// DeleteBlobs implements archivestore.Store.
func (s *Store) DeleteBlobs(ctx context.Context, blobs []archivestore.Blob) error {
	for _, blob := range blobs {
		if err := s.runHook(ctx, BeforeDelete, blob.Name); err != nil {
			return err
		}
		s.mutex.Lock()
		delete(s.blobs, string(blob.Address.GetWriteId()))
		s.mutex.Unlock()
	}
	return nil
}

// ListBlobs implements archivestore.Reader.
func (s *Store) ListBlobs(ctx context.Context) (archivestore.Listing, error) {
	if err := s.runHook(ctx, BeforeList, ""); err != nil {
		return archivestore.Listing{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listing := archivestore.Listing{Failures: s.failures, IsComplete: len(s.failures) == 0}
	for _, blob := range s.blobs {
		listing.Blobs = append(listing.Blobs, blob.ListedBlob)
	}
	slices.SortFunc(listing.Blobs, func(a, b archivestore.ListedBlob) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Address.WriteId, b.Address.WriteId))
	})
	return listing, nil
}

// ScanBlobs implements archivestore.Store.
func (s *Store) ScanBlobs(ctx context.Context) (archivestore.Scan, error) {
	listing, err := s.ListBlobs(ctx)
	return MakeScan(listing), err
}

// MakeScan returns a scan of listing.
func MakeScan(listing archivestore.Listing) archivestore.Scan {
	return archivestore.Scan{Failures: listing.Failures, IsComplete: listing.IsComplete,
		Blobs: func(yield func(archivestore.ListedBlob, error) bool) {
			for _, blob := range listing.Blobs {
				if !yield(blob, nil) {
					return
				}
			}
		}}
}

// ReadBlob implements archivestore.Reader.
func (s *Store) ReadBlob(ctx context.Context, blob archivestore.Blob) ([]byte, error) {
	if err := s.runHook(ctx, BeforeRead, blob.Name); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch stored := s.blobs[string(blob.Address.GetWriteId())]; {
	case stored != nil && stored.State == archivestore.Unavailable:
		return nil, object.NewError(object.ServiceUnavailable, "too few members answered for blob %q", blob.Name)
	case stored == nil || stored.State != archivestore.Readable || stored.Name != blob.Name || stored.Size != blob.Size:
		return nil, fmt.Errorf("read blob %q: %w", blob.Name, archivestore.ErrUnreadable)
	default:
		return slices.Clone(stored.data), nil
	}
}
