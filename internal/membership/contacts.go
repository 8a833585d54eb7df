package membership

import (
	"hash/crc32"

	"github.com/rangestore/rangestore/internal/pb"
)

// ComputeDigest returns the value by which a heartbeat names the contacts that its node has.
func ComputeDigest(contacts *pb.Contacts) uint32 {
	// Marshaling into a buffer of the computed size cannot fail.
	encoded, _ := contacts.MarshalVT()
	return crc32.ChecksumIEEE(encoded)
}

// GetContacts returns the read-only contacts from the last heartbeat response, or nil.
func (m *Member) GetContacts() *pb.Contacts { return m.latest.Load().contacts }
