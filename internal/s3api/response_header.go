package s3api

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/rangestore/rangestore/internal/pb"
)

// requestID is random, and is shown as 16 hexadecimal digits.
type requestID uint64

func (id requestID) appendText(destination []byte) []byte {
	return hex.AppendEncode(destination, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

func (id requestID) String() string { return string(id.appendText(nil)) }

// writeHeader adds the fields that every response has, and ends the header.
func (c *call) writeHeader(status int, contentLength int64) {
	fields := c.requestID.appendText(append(c.fieldStorage[:0], "x-amz-request-id: "...))
	if !c.now.IsZero() {
		// SDKs correct their signing time from this header, so it carries the time that they are checked against.
		fields = appendHTTPTime(append(fields, "\r\nDate: "...), c.now)
	}
	c.response.AddFields(append(fields, "\r\n"...))
	c.response.WriteHeader(status, contentLength)
}

func (c *call) addETagHeader(digest []byte, partCount uint32) {
	c.response.AddFields(append(appendQuotedETag(append(c.fieldStorage[:0], "ETag: "...), digest, partCount), "\r\n"...))
}

func (c *call) addVersionETagHeader(version *pb.Version) {
	c.addETagHeader(version.GetEtag().GetDigest(), version.GetEtag().GetPartCount())
}
