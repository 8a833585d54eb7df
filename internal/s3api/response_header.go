package s3api

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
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
	date := c.now
	// An error keeps the present time if the node has lost its controller, because SDKs correct their signing time from it.
	if lead := date.UnixMicro() - c.maxDateUs; lead > 0 && (status < http.StatusBadRequest || lead < clustertime.MaxTimeAge.Microseconds()) {
		date = time.UnixMicro(c.maxDateUs)
	}
	c.response.AddFields(appendCommonFields(c.fieldStorage[:0], c.requestID, date))
	c.response.WriteHeader(status, contentLength)
}

// appendCommonFields omits the date if now is zero.
func appendCommonFields(fields []byte, id requestID, now time.Time) []byte {
	fields = id.appendText(append(fields, "x-amz-request-id: "...))
	if !now.IsZero() {
		// SDKs correct their signing time from this header, so it carries the time that they are checked against.
		fields = appendHTTPTime(append(fields, "\r\nDate: "...), now)
	}
	return append(fields, "\r\n"...)
}

// appendRefusalFields is appendCommonFields for a connection that is refused before its request is read.
func (s *Server) appendRefusalFields(fields []byte) []byte {
	var now time.Time
	if wall, isKnown := s.cluster.GetWall(); isKnown {
		now = time.UnixMicro(wall)
	}
	return appendCommonFields(fields, requestID(rand.Uint64()), now)
}

func (c *call) addETagHeader(digest []byte, partCount uint32) {
	c.response.AddFields(append(appendQuotedETag(append(c.fieldStorage[:0], "ETag: "...), digest, partCount), "\r\n"...))
}

func (c *call) addVersionETagHeader(version *pb.Version) {
	c.addETagHeader(version.GetEtag().GetDigest(), version.GetEtag().GetPartCount())
}
