package history

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// contentHeaderSize is the size of the ID and size fields that start every object.
const contentHeaderSize = 16

// Content identifies the bytes of an object: its ID, its size, and a
// pseudorandom stream seeded with the ID. A reader can therefore validate a
// body, or a prefix of one, without knowing which write it came from.
type Content struct {
	ID   uint64
	Size int // at least 16
}

// Generate returns the bytes of the object.
func (c Content) Generate() []byte { return c.generatePrefix(c.Size) }

func (c Content) generatePrefix(length int) []byte {
	data := make([]byte, 0, length+contentHeaderSize)
	data = binary.LittleEndian.AppendUint64(data, c.ID)
	data = binary.LittleEndian.AppendUint64(data, uint64(c.Size))
	for stream := rand.NewPCG(c.ID, uint64(c.Size)); len(data) < length; {
		data = binary.LittleEndian.AppendUint64(data, stream.Uint64())
	}
	return data[:length]
}

// DecodeContent identifies a response body and reports whether all of its bytes
// are valid. Unless isComplete is set, any prefix of an object is valid.
func DecodeContent(body []byte, isComplete bool) (content Content, isValid bool) {
	if len(body) < contentHeaderSize {
		return Content{}, !isComplete
	}
	content = Content{ID: binary.LittleEndian.Uint64(body), Size: int(binary.LittleEndian.Uint64(body[8:]))}
	if len(body) > content.Size || isComplete && len(body) < content.Size {
		return content, false
	}
	return content, bytes.Equal(body, content.generatePrefix(len(body)))
}
