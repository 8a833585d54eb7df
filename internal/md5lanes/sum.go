package md5lanes

import (
	"crypto/md5"
	"encoding/binary"
)

// Message is a whole input of SumMessages, and the destination of its digest.
type Message struct {
	Content []byte
	Digest  *[md5.Size]byte
}

// messageLane hashes the whole blocks of a message, and then its padded tail.
type messageLane struct {
	write
	digest *[md5.Size]byte
	// tailSize is 0 once data refers to tail.
	tailSize int
	tail     [2 * md5.BlockSize]byte
}

// SumMessages computes the digests of messages of any sizes. A lane whose message ends takes the next one.
func SumMessages(messages []Message) {
	if !hasPairs || len(messages) == 1 {
		for _, message := range messages {
			*message.Digest = md5.Sum(message.Content)
		}
		return
	}
	lanes := new([LaneCount]messageLane)
	for {
		batch, size := make([]*write, 0, LaneCount), stepSize
		for index := range lanes {
			lane := &lanes[index]
			if lane.advanceLane(); lane.digest == nil && len(messages) > 0 {
				lane.startMessage(messages[0])
				messages = messages[1:]
			}
			if lane.digest != nil {
				batch, size = append(batch, &lane.write), min(size, len(lane.data))
			}
		}
		if len(batch) == 0 {
			return
		}
		compressBatch(batch, size)
	}
}

// startMessage pads as section 3 of RFC 1321 does.
func (l *messageLane) startMessage(message Message) {
	const lengthSize = 8
	wholeSize := len(message.Content) &^ (md5.BlockSize - 1)
	*l = messageLane{digest: message.Digest}
	l.words, l.data = [4]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}, message.Content[:wholeSize]
	copiedSize := copy(l.tail[:], message.Content[wholeSize:])
	l.tail[copiedSize], l.tailSize = 0x80, (copiedSize+lengthSize+md5.BlockSize)&^(md5.BlockSize-1)
	binary.LittleEndian.PutUint64(l.tail[l.tailSize-lengthSize:], uint64(len(message.Content))*8)
	l.advanceLane()
}

// advanceLane continues with the tail after the whole blocks, and frees the lane after the tail.
func (l *messageLane) advanceLane() {
	switch {
	case l.digest == nil || len(l.data) > 0:
	case l.tailSize > 0:
		l.data, l.tailSize = l.tail[:l.tailSize], 0
	default:
		for index, word := range l.words {
			binary.LittleEndian.PutUint32(l.digest[4*index:], word)
		}
		l.digest = nil
	}
}
