package volumefile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type hungStatFile struct {
	File
	resumed chan struct{}
}

func (f hungStatFile) GetSizeAt(path string) (int64, error) {
	<-f.resumed
	return f.File.GetSizeAt(path)
}

func TestHungPathCheckCountsTowardTheCommitAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := createMember(t, newTestOptions(NewMemoryFS()))
		resumed, result := make(chan struct{}), make(chan error)
		member.file.file = hungStatFile{member.file.file, resumed}
		go func() { result <- writeShards(member, false, makeShards(0, 1, 100)...) }()
		time.Sleep(time.Second)
		assert.Equal(t, time.Second, member.store.GetCommitAge())
		close(resumed)
		require.NoError(t, <-result)
		time.Sleep(time.Second)
		require.Zero(t, member.store.GetCommitAge())
	})
}
