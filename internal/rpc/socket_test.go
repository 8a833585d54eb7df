package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type bufferedStream struct {
	stream
	received bytes.Buffer
}

func (s *bufferedStream) Read(destination []byte) (int, error) { return s.received.Read(destination) }

func TestSocketInputGrowsOnlyAfterAReadHasFilledIt(t *testing.T) {
	t.Parallel()
	source := &bufferedStream{}
	receiver := newSocket(source, new(atomic.Bool))
	receiveRecords := func(recordCount, recordSize int) {
		var expected []byte
		for index := range recordCount {
			expected = binary.BigEndian.AppendUint16(append(expected, 23, 3, 3), uint16(recordSize))
			expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, recordSize)...)
		}
		source.received.Write(expected)
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(receiver, actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for range 10 {
		receiveRecords(1, initialReadSize/4)
	}
	require.Len(t, receiver.inputMemory, initialReadSize)
	// The first read ends inside the header of the second record.
	receiveRecords(20, initialReadSize-recordHeaderSize-2)
	require.Len(t, receiver.inputMemory, socketReadSize)
}
