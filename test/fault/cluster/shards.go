package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// Shard is what a disk reveals of one shard of an object. ChunkSize includes the overhead of encryption.
type Shard struct {
	WriteID   string
	ChunkSize int
	Payload   []byte
}

// findField returns the encoded value of a field of a Protobuf message, or nil.
func findField(message []byte, expected protowire.Number) []byte {
	for {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		} else if number == expected {
			return message[protowire.SizeTag(number):size]
		}
		message = message[size:]
	}
}

// decodeShard reads a ShardHeader of proto/storage.proto.
func decodeShard(descriptor, payload []byte) Shard {
	reference, _ := protowire.ConsumeBytes(findField(descriptor, 1))
	writeID, _ := protowire.ConsumeString(findField(reference, 2))
	chunkSize, _ := protowire.ConsumeVarint(findField(descriptor, 2))
	return Shard{writeID, int(chunkSize), payload}
}

// visitMemberShards calls visit for each shard of an object in a member file, whose layout internal/volumefile/doc.go describes.
func visitMemberShards(data []byte, visit func(Shard)) {
	const marker, kindShard, fixedHeaderSize = "\xb7\x5e", 1, 14
	const checksumBlockSize, minAlignedSize, alignment = 32 << 10, 256 << 10, 4096
	for offset := 0; offset+fixedHeaderSize <= len(data); offset++ {
		header := data[offset:]
		if string(header[:len(marker)]) != marker || header[6] != kindShard || header[7] > 1 {
			continue
		}
		payloadSize, descriptorSize := int(binary.LittleEndian.Uint32(header[8:])), int(binary.LittleEndian.Uint16(header[12:]))
		start := offset + fixedHeaderSize + descriptorSize + 4*((payloadSize+checksumBlockSize-1)/checksumBlockSize)
		if payloadSize >= minAlignedSize {
			start = (start + alignment - 1) / alignment * alignment
		}
		if start+payloadSize <= len(data) {
			visit(decodeShard(header[fixedHeaderSize:][:descriptorSize], data[start:][:payloadSize]))
			offset = start + payloadSize - 1
		}
	}
}

// VisitMemberFiles calls visit with the name and the content of each member file of the node that holds objects.
func (n *Node) VisitMemberFiles(visit func(fileName string, data []byte)) error {
	return n.visitFiles(func(path string, _ fs.FileInfo) error {
		if filepath.Ext(path) != ".member" {
			return nil
		}
		data, err := os.ReadFile(path)
		visit(filepath.Base(path), data)
		return err
	})
}

// VisitShards calls visit for each shard of an object in the node's member files.
func (n *Node) VisitShards(visit func(Shard)) error {
	return n.VisitMemberFiles(func(_ string, data []byte) { visitMemberShards(data, visit) })
}

const (
	// A deleted shard of a chunk of minCountedChunkSize contains a hole of minHoleSize, and ciphertext has no such run of zeros.
	minCountedChunkSize, minHoleSize = 256 << 10, 1024
	fullChunkSize                    = 8 << 20
	// maxEncryptionOverhead exceeds what encryption adds to a chunk.
	maxEncryptionOverhead = 8 << 10
)

// ChunkID identifies a chunk of an object with at most two chunks.
type ChunkID struct {
	WriteID string
	Size    int
}

type shardLocation struct {
	nodeName, volumeID string
	size               int
	// checksum is equal for copies of one shard, and otherwise differs, because the shards are ciphertext.
	checksum uint32
}

// ShardInventory has the shards of the large chunks in member files. It uses no code of the store.
type ShardInventory map[ChunkID][]shardLocation

// AddMemberFile adds the shards of a file that are not deleted.
func (i ShardInventory) AddMemberFile(nodeName, fileName string, data []byte) {
	volumeID, _, _ := strings.Cut(fileName, "-")
	hole := make([]byte, minHoleSize)
	visitMemberShards(data, func(shard Shard) {
		if shard.ChunkSize >= minCountedChunkSize && !bytes.Contains(shard.Payload, hole) {
			id := ChunkID{shard.WriteID, shard.ChunkSize}
			i[id] = append(i[id], shardLocation{nodeName, volumeID, len(shard.Payload), crc32.ChecksumIEEE(shard.Payload)})
		}
	})
}

// CountSpareShards returns how many different shards of a chunk its most complete volume has, beyond those that a read needs.
// It returns -1 if no volume has enough.
func (i ShardInventory) CountSpareShards(id ChunkID) int {
	spareCount, checksums := -1, map[string]map[uint32]bool{}
	for _, location := range i[id] {
		if checksums[location.volumeID] == nil {
			checksums[location.volumeID] = map[uint32]bool{}
		}
		checksums[location.volumeID][location.checksum] = true
		spareCount = max(spareCount, len(checksums[location.volumeID])-(id.Size+location.size-1)/location.size)
	}
	return spareCount
}

// CheckExactShards returns nil if the inventory has as many chunks as objects of objectSizes do, and of each exactly the shards
// of the code, on different nodes.
func (i ShardInventory) CheckExactShards(objectSizes []int, dataCount, parityCount int) error {
	for id, locations := range i {
		nodeNames := map[string]bool{}
		for _, location := range locations {
			if nodeNames[location.nodeName] = true; location.size != (id.Size+dataCount-1)/dataCount {
				return fmt.Errorf("%s has a shard of %d bytes of a chunk of %d bytes in volume %s", location.nodeName, location.size, id.Size, location.volumeID)
			}
		}
		if len(locations) != dataCount+parityCount || len(nodeNames) != len(locations) || i.CountSpareShards(id) != parityCount {
			return fmt.Errorf("a chunk of write %x has %d shards on %d nodes, of which %d are spare; expected those of %d+%d",
				id.WriteID, len(locations), len(nodeNames), i.CountSpareShards(id), dataCount, parityCount)
		}
	}
	minCount, maxCount := 0, 0
	for _, size := range objectSizes {
		minCount += (size + fullChunkSize - minCountedChunkSize) / fullChunkSize
		maxCount += (size + fullChunkSize - minCountedChunkSize + maxEncryptionOverhead) / fullChunkSize
	}
	if len(i) < minCount || len(i) > maxCount {
		return fmt.Errorf("the files have %d large chunks, expected %d to %d", len(i), minCount, maxCount)
	}
	return nil
}
