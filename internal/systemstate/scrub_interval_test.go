package systemstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestScrubIntervalOfZeroIsTheDefault(t *testing.T) {
	require.Equal(t, 720*time.Hour, GetScrubInterval(&pb.Settings{}))
	require.Equal(t, time.Second, GetScrubInterval(&pb.Settings{ScrubIntervalUs: 1e6}))
}
