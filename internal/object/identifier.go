package object

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

// Limits of the data model.
const (
	MaxPartSize  = 5 << 30
	MaxPartCount = 10_000
	MaxKeySize   = 1024
	// IDSize is the length of a write ID, a content ID and an upload ID.
	IDSize = 16
)

// WriteID names one attempt to store a part: its start uptime in milliseconds (48 bits, big-endian)
// followed by 80 random bits. Write IDs therefore sort by start time.
type WriteID [IDSize]byte

// MaxWriteIDLead bounds how far the start of a write is beyond its gateway's committed time sample. The cluster uptime stands
// still without a controller, so otherwise no commit floor could be known to follow all the writes that have begun.
const MaxWriteIDLead = 2 * time.Second

// writeIDGenerators holds cryptographically strong generators, because a write ID selects the key of its chunks.
// crypto/rand only seeds them: before Linux 6.11 each of its reads is a system call.
var writeIDGenerators = sync.Pool{New: func() any {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.NewChaCha8(seed)
}}

// NewWriteID returns an ID for a write that starts at the given cluster uptime.
func NewWriteID(uptimeMicroseconds int64) WriteID {
	generator := writeIDGenerators.Get().(*rand.ChaCha8)
	var id WriteID
	binary.BigEndian.PutUint64(id[:], uint64(uptimeMicroseconds/1000)<<16|generator.Uint64()>>48)
	binary.BigEndian.PutUint64(id[8:], generator.Uint64())
	writeIDGenerators.Put(generator)
	return id
}

// GetStartUptime returns the cluster uptime, in microseconds, at which the write began.
func (id WriteID) GetStartUptime() int64 {
	return (time.Duration(binary.BigEndian.Uint64(id[:])>>16) * time.Millisecond).Microseconds()
}

// NewRandomID returns a nonzero ID for a cluster, store, disk, boot, range or bucket.
func NewRandomID() uint64 { return 1 + rand.Uint64N(1<<64-2) }

// AppendETag appends the unquoted text of an ETag.
func AppendETag(destination, digest []byte, partCount uint32) []byte {
	destination = hex.AppendEncode(destination, digest)
	if partCount == 0 {
		return destination
	}
	return strconv.AppendUint(append(destination, '-'), uint64(partCount), 10)
}
