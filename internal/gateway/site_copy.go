package gateway

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// CopiedPart is a part that a secondary receives from its source.
type CopiedPart struct {
	ObjectName
	Target *pb.CopyTarget
	// UploadID is that of the open copy, or empty for the content of a PutObject.
	UploadID []byte
	// Part has the number, the size and the digests, and full chunks. Reader has GetTransferSize(Part) bytes.
	Part   *pb.Part
	Reader io.Reader
}

// GetTransferSize returns the number of bytes in which a part travels between sites. With SSE-C that is its stored form.
func GetTransferSize(part *pb.Part) int64 {
	if part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY {
		return chunkcodec.DescribeCiphertext(part).Size
	}
	return part.Size
}

// storedPartReader gives an ObjectReader the Close of io.Closer.
type storedPartReader struct{ *ObjectReader }

func (r storedPartReader) Close() error {
	r.ObjectReader.Close()
	return nil
}

// OpenStoredPart returns the GetTransferSize(part) bytes of a part record of key.
func (g *Gateway) OpenStoredPart(ctx context.Context, key keys.RangeKey, contentID []byte, part *pb.Part) (io.ReadCloser, int64) {
	_, objectKey, _ := key.ParseObjectKey()
	head := &ObjectResult{VersionResult: VersionResult{Version: &pb.Version{ContentId: contentID}}, key: key}
	return storedPartReader{g.OpenPart(ctx, ObjectName{Key: string(objectKey)}, head, part)}, GetTransferSize(part)
}

// ListOldUploads returns the key and the content ID of the open uploads with minAge, among the first maxCount.
func (g *Gateway) ListOldUploads(ctx context.Context, bucket string, minAge time.Duration, maxCount int) (uploads []*pb.SourceContent, _ error) {
	now, err := g.getTime(0)
	if err != nil {
		return nil, err
	}
	page, err := g.ListUploads(ctx, &ListRequest{Bucket: bucket, MaxEntries: maxCount})
	for _, entry := range page.Entries {
		if entry.LastModifiedUs <= now.WallUs+now.ElapsedUs-minAge.Microseconds() {
			uploads = append(uploads, &pb.SourceContent{Key: entry.Key, ContentId: entry.UploadId})
		}
	}
	return uploads, err
}

// StoreCopy compares a part with its digests, and commits it to its copy.
func (g *Gateway) StoreCopy(ctx context.Context, copied *CopiedPart) (err error) {
	part := copied.Part
	request := &upload.Request{Bucket: copied.Bucket, Key: copied.Key, Body: Body{
		Reader: copied.Reader, Size: part.Size, ExpectedMD5: part.Md5,
		ChecksumAlgorithm: part.Checksum.GetAlgorithm(), ExpectedChecksum: part.Checksum.GetValue(),
	}}
	if part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY {
		ciphertext := newForeignCiphertext(part, copied.Reader)
		request.Body, request.CustomerKey = Body{Reader: ciphertext, Size: part.Size}, ciphertext
	}
	if len(copied.UploadID) == 0 {
		_, err = g.uploads.PutObject(ctx, request, upload.Object{Copy: copied.Target})
	} else {
		_, _, err = g.uploads.PutPart(ctx, request, [object.IDSize]byte(copied.UploadID), part.Number)
	}
	return err
}

// foreignCiphertext passes the stored form of a part with SSE-C through the write path unchanged. As a reader, it yields the
// blocks without their tags. As their cipher, it appends each tag again.
type foreignCiphertext struct {
	part   *pb.Part
	source io.Reader
	offset int64
	// tags has the tag of each block that has been read.
	tags []byte
}

func newForeignCiphertext(part *pb.Part, source io.Reader) *foreignCiphertext {
	return &foreignCiphertext{part: part, source: source, tags: make([]byte, GetTransferSize(part)-part.Size)}
}

func (c *foreignCiphertext) getTag(blockIndex int64) []byte {
	return c.tags[blockIndex*object.CipherTagSize:][:object.CipherTagSize]
}

func (c *foreignCiphertext) Read(destination []byte) (int, error) {
	if c.offset == c.part.Size {
		return 0, io.EOF
	}
	blockIndex := c.offset / object.CipherBlockSize
	blockEnd := min((blockIndex+1)*object.CipherBlockSize, c.part.Size)
	count, err := io.ReadFull(c.source, destination[:min(int64(len(destination)), blockEnd-c.offset)])
	if c.offset += int64(count); err == nil && c.offset == blockEnd {
		_, err = io.ReadFull(c.source, c.getTag(blockIndex))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, object.NewError(object.IncompleteBody, "the ciphertext ends at offset %d of %d", c.offset, c.part.Size)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// NewPartCipher implements upload.CustomerKey.
func (c *foreignCiphertext) NewPartCipher([]byte) cipher.AEAD { return c }

// MaskDigests implements upload.CustomerKey.
func (c *foreignCiphertext) MaskDigests(part *pb.Part, _ string) {
	part.Md5, part.Checksum, part.CipherWriteId = c.part.Md5, c.part.Checksum, c.part.CipherWriteId
}

func (*foreignCiphertext) NonceSize() int { return 12 }

func (*foreignCiphertext) Overhead() int { return object.CipherTagSize }

// Seal finds the block by its nonce, which the package comment specifies.
func (c *foreignCiphertext) Seal(destination, nonce, block, _ []byte) []byte {
	chunkIndex, blockIndex := int64(binary.BigEndian.Uint32(nonce)), int64(binary.BigEndian.Uint32(nonce[8:]))
	return append(append(destination, block...), c.getTag(chunkIndex*(object.ChunkSize/object.CipherBlockSize)+blockIndex)...)
}

func (*foreignCiphertext) Open(_, _, _, _ []byte) ([]byte, error) {
	return nil, errors.New("the ciphertext of another site cannot be decrypted without its customer key")
}
