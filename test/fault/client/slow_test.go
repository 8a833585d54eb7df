package client

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowBodyIsPacedStalledAndInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := bytes.Repeat([]byte("0123456789"), 1000)
		readBody := func(stallOffset, disconnectOffset int64) ([]byte, time.Duration, error) {
			start := time.Now()
			data, err := io.ReadAll(&slowBody{ReadCloser: io.NopCloser(bytes.NewReader(content)), ctx: t.Context(), size: int64(len(content)),
				transferTime: 10 * time.Second, stallTime: time.Minute, stallOffset: stallOffset, disconnectOffset: disconnectOffset})
			return data, time.Since(start), err
		}
		data, elapsed, err := readBody(1234, -1)
		require.NoError(t, err)
		require.Equal(t, content, data)
		require.Equal(t, 70*time.Second, elapsed)

		data, elapsed, err = readBody(-1, 5001)
		require.ErrorIs(t, err, errDisconnected)
		require.Equal(t, content[:5001], data)
		require.InDelta(t, 5, elapsed.Seconds(), 0.4)
	})
}
