package httpserver

import (
	"io"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
)

// readBufferSize lets one system call read a header together with a 4 KiB body.
const readBufferSize = 8 << 10

// inputSource is a connection's stream.
type inputSource interface {
	io.Reader
	// readBuffer returns between 1 and readBufferSize bytes, or an error.
	readBuffer() (*buffer.Buffer, error)
}

// input is a buffered reader that holds a buffer only while that has unread bytes. So thousands of
// connections share a few buffers, which stay in the CPU cache.
type input struct {
	source inputSource
	// unread is part of pooled, unless that is nil.
	unread []byte
	pooled *buffer.Buffer
	// startHeaderWait, unless it is nil, is called before each wait for the rest of a header.
	startHeaderWait func()
}

// readMore appends at least one byte to unread.
func (i *input) readMore() error {
	received, err := i.source.readBuffer()
	switch {
	case err != nil:
	case len(i.unread) == 0:
		i.unread, i.pooled = received.Bytes, received
	case i.pooled != nil:
		i.replaceUnread(slices.Concat(i.unread, received.Bytes))
		received.Release()
	default:
		i.unread = append(i.unread, received.Bytes...)
		received.Release()
	}
	return err
}

func (i *input) replaceUnread(unread []byte) {
	i.pooled.Release()
	i.unread, i.pooled = unread, nil
}

func (i *input) discardBytes(count int) {
	if i.unread = i.unread[count:]; len(i.unread) == 0 {
		i.replaceUnread(nil)
	}
}

func (i *input) Read(destination []byte) (int, error) {
	if len(i.unread) == 0 && len(destination) > 0 {
		if len(destination) >= readBufferSize {
			return i.source.Read(destination)
		}
		if err := i.readMore(); err != nil {
			return 0, err
		}
	}
	count := copy(destination, i.unread)
	i.discardBytes(count)
	return count, nil
}

// readIntoBuffer implements inputSource.readBuffer for a reader that needs its destination while it waits.
// Such a reader must repeat an error that accompanies bytes.
func readIntoBuffer(reader io.Reader) (*buffer.Buffer, error) {
	received := buffer.GetBuffer(readBufferSize)
	count, err := io.ReadAtLeast(reader, received.Bytes, 1)
	if err != nil {
		received.Release()
		return nil, err
	}
	received.Bytes = received.Bytes[:count]
	return received, nil
}
