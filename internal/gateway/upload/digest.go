package upload

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"hash"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// digester computes the MD5 and the optional checksum of one body.
type digester struct {
	md5, checksum hash.Hash
	// hashedSize is the prefix of the next chunk that md5 has already.
	hashedSize int
}

func newDigester(algorithm pb.ChecksumAlgorithm) digester {
	return digester{md5: md5.New(), checksum: checksum.New(algorithm)}
}

// finishDigests stores the digests in the part and compares them with those that the body expects. The body
// must have reached io.EOF.
func (w *partWrite) finishDigests(d digester) error { return w.setDigests(d.md5.Sum(nil), d.checksum) }

// setDigests is finishDigests for a computed MD5. sum is nil if the body has no checksum.
func (w *partWrite) setDigests(bodyMD5 []byte, sum hash.Hash) error {
	w.part.Md5 = bodyMD5
	if err := checkDigests(&w.request.Body, &w.part, sum); err != nil {
		return err
	}
	if key := w.request.CustomerKey; key != nil {
		key.MaskDigests(&w.part, w.request.Key)
	}
	return nil
}

// saveBodyState records in body what ComputeStoredMD5 needs of a write that has failed, and whose hash tasks have ended.
func (w *partWrite) saveBodyState(body *Body) {
	body.progress, body.storedMD5 = new(w.reader.bodyProgress), bytes.Clone(w.part.Md5)
}

// ComputeStoredMD5 returns the MD5 that a part with the body of request has.
// It reads the bytes that a failed write has not.
func (writer *Writer) ComputeStoredMD5(request *Request) ([]byte, error) {
	body := &request.Body
	if body.storedMD5 != nil {
		return body.storedMD5, nil
	}
	w := &partWrite{request: *request, reader: bodyReader{writer: writer, body: *body}}
	if body.progress != nil {
		w.reader.bodyProgress = *body.progress
	}
	if w.reader.digestedSize != w.reader.readSize {
		return nil, object.NewError(object.ServiceUnavailable,
			"the write of key %q was refused before the digest of its body was computed", request.Key)
	}
	digests, block := w.reader.getDigester(), buffer.GetBuffer(MaxUnreservedSize)
	defer block.Release()
	for !w.reader.hasEnded {
		count, err := w.reader.readBytes(block.Bytes)
		if err != nil {
			return nil, err
		}
		if digests.md5.Write(block.Bytes[:count]); digests.checksum != nil {
			digests.checksum.Write(block.Bytes[:count])
		}
	}
	err := w.finishDigests(digests)
	return w.part.Md5, err
}

func checkDigests(body *Body, part *pb.Part, sum hash.Hash) error {
	if body.ExpectedMD5 != nil && !bytes.Equal(body.ExpectedMD5, part.Md5) {
		return newDigestError("Content-MD5", body.ExpectedMD5, part.Md5)
	}
	if sum == nil {
		return nil
	}
	part.Checksum = &pb.Checksum{Algorithm: body.ChecksumAlgorithm, Value: sum.Sum(nil)}
	expected := body.ExpectedChecksum
	if body.Trailer != nil {
		expected = body.Trailer.GetChecksum()
	}
	if (expected != nil || body.Trailer != nil) && !bytes.Equal(expected, part.Checksum.Value) {
		return newDigestError(checksum.GetAlgorithmName(body.ChecksumAlgorithm), expected, part.Checksum.Value)
	}
	return nil
}

func newDigestError(name string, expected, computed []byte) error {
	return object.NewError(object.BadDigest, "the request gives %s %s, but the body has %s",
		name, base64.StdEncoding.EncodeToString(expected), base64.StdEncoding.EncodeToString(computed))
}
