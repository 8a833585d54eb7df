package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
)

// segmentedSource returns at most segmentSize bytes per buffer.
type segmentedSource struct {
	io.Reader
	segmentSize int64
}

func (s segmentedSource) readBuffer() (*buffer.Buffer, error) {
	return readIntoBuffer(io.LimitReader(s.Reader, s.segmentSize))
}

func newTestInput(text string, segmentSize int) *input {
	return &input{source: segmentedSource{strings.NewReader(text), int64(segmentSize)}}
}

func TestSegmentationChangesNoRequestAndLeavesNoBuffer(t *testing.T) {
	text := "\r\n\n" + formatPut("/first", 3, "X-Test:  é\tb \n") + "abc" + formatPut("/second", 0, "")
	for segmentSize := 1; segmentSize <= len(text); segmentSize++ {
		source := newTestInput(text, segmentSize)
		var first, second Request
		_, err := readHeader(source, &first)
		require.NoError(t, err)
		body, err := io.ReadAll(io.LimitReader(source, first.ContentLength))
		require.NoError(t, err)
		_, err = readHeader(source, &second)
		require.NoError(t, err)
		require.Equal(t, Fields{{"host", "h"}, {"content-length", "3"}, {"x-test", "é\tb"}}, first.Header)
		require.Equal(t, []string{"/first", "abc", "/second"}, []string{first.Path, string(body), second.Path})
		require.Nil(t, source.pooled)
		require.Nil(t, source.unread)
	}
}

func TestHeaderSizeLimitIsExact(t *testing.T) {
	path := "/" + strings.Repeat("a", MaxHeaderSize-len(formatPut("/", 0, "")))
	_, err := readHeader(newTestInput(formatPut(path, 0, "")+"next", 5000), new(Request))
	require.NoError(t, err)
	for _, text := range []string{formatPut(path+"a", 0, ""), strings.Repeat("\r\n", MaxHeaderSize)} {
		_, err = readHeader(newTestInput(text, 5000), new(Request))
		require.ErrorIs(t, err, ErrHeaderTooLarge)
	}
}

func TestEveryControlCharacterIsFoundAtEveryIndex(t *testing.T) {
	for _, filler := range []byte{' ', '~', '\t', 0x80, 0xFF} {
		for index := range 20 {
			for character := range 256 {
				text, expectedIndex := bytes.Repeat([]byte{filler}, 20), -1
				if text[index] = byte(character); character < ' ' && character != '\t' || character == 0x7F {
					expectedIndex = index
				}
				require.Equal(t, expectedIndex, findControlCharacter(text), "%q", text)
			}
		}
	}
}

// The first request leaves the timer at the header timeout, and the idle wait then moves it beyond that of the second header.
func TestEachWaitOfAConnectionHasItsOwnTimeout(t *testing.T) {
	const timeout = time.Second
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		client := sendGet(Options{Timeouts: Timeouts{timeout, timeout, timeout}})
		client.readResponse(http.MethodGet)
		time.Sleep(2 * timeout)
		client.sendText(formatPut("/", 2, "") + "ab")
		require.Equal(t, "ab", client.readResponse(http.MethodPut).body)
		client.sendText("PUT / HTTP/1.1\r\nHo")
		client.requireClosed()
	})
}
