package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
)

func TestLargestWrappedKeyFitsItsFile(t *testing.T) {
	_, err := encodeStateBlock(clusterKeyFileName, &clusterKeyState{make([]byte, clusterkey.MaxWrappedSize)})
	require.NoError(t, err)
}
