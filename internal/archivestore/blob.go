package archivestore

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Limits of a blob, in bytes.
const (
	MaxBlobSize = object.ChunkSize
	MaxNameSize = 200
)

// ErrUnreadable means that too few intact shards of a blob exist on the members that answered, and that no other member could
// change that: the blob is deleted, partly written or lost. Any other error of ReadBlob may be transient.
var ErrUnreadable = errors.New("the blob is deleted, incomplete or damaged")

// Blob is one stored instance of a name. Every WriteBlob creates a new one, and may leave further ones of abandoned attempts.
type Blob struct {
	Name string
	// Size is that of the plaintext.
	Size    int
	Address *pb.BlobAddress
}

// State is what a listing proves about a blob.
type State int

const (
	// Readable blobs have enough intact shards. That proves neither that WriteBlob succeeded, nor that DeleteBlobs was not called.
	Readable State = iota
	// Partial blobs are unreadable, and an undamaged member lacks them in a complete listing: they were partly written or partly deleted.
	Partial
	// Unavailable blobs are unreadable, but nodes that did not answer may have the missing shards.
	Unavailable
	// Lost blobs are unreadable because shards are damaged or members are gone.
	Lost
)

func (s State) String() string { return [...]string{"readable", "partial", "unavailable", "lost"}[s] }

// ListedBlob is a blob of which at least one shard exists.
type ListedBlob struct {
	Blob
	State State
	// IsFullyStored means that every member of the volume has answered with an intact shard.
	IsFullyStored bool
}

// Listing has every blob that was written before ListBlobs began and not deleted before it ended, if IsComplete. It is no snapshot.
type Listing struct {
	// Blobs is sorted by name. A name may repeat.
	Blobs []ListedBlob
	// Failures describes each node, disk or member that did not answer or was erased, and each blob whose name is unreadable.
	Failures []string
	// IsComplete means that the failures are too few to hide a blob whose WriteBlob succeeded while most storage nodes were reachable.
	IsComplete bool
}

// Scan is a Listing whose blobs need not fit into memory.
type Scan struct {
	// Blobs yields the same sequence every time, or ends with an error.
	Blobs      iter.Seq2[ListedBlob, error]
	Failures   []string
	IsComplete bool
}

// Reader needs no metadata tier. It is safe for concurrent use.
type Reader interface {
	ListBlobs(ctx context.Context) (Listing, error)
	// ReadBlob returns exactly the data that was written under blob.Name at blob.Address, or an error.
	ReadBlob(ctx context.Context, blob Blob) ([]byte, error)
}

// Store is safe for concurrent use.
type Store interface {
	Reader
	ScanBlobs(ctx context.Context) (Scan, error)
	// WriteBlob returns once every member of a volume has synced its shard. It does not retain data. After an error the blob may exist.
	WriteBlob(ctx context.Context, name string, data []byte) (Blob, error)
	// DeleteBlobs deletes what it can reach, and returns nil if every member has acknowledged. Absent blobs are no error.
	DeleteBlobs(ctx context.Context, blobs []Blob) error
}

// ValidateBlob checks the arguments of WriteBlob.
func ValidateBlob(name string, size int) error {
	if name == "" || len(name) > MaxNameSize || strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' }) {
		return object.NewError(object.InvalidArgument, "blob name is %q, expected 1 to %d printable ASCII characters", name, MaxNameSize)
	}
	if size < 0 || size > MaxBlobSize {
		return object.NewError(object.InvalidArgument, "blob %q has %d bytes, and the limit is %d", name, size, MaxBlobSize)
	}
	return nil
}
