package volumefile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSyncsOfCreationsAndRemovalsOverlap(t *testing.T) {
	const memberCount = 16
	fileSystem := NewMemoryFS()
	store, err := Open(newTestOptions(fileSystem))
	require.NoError(t, err)
	defer store.Close()
	for volumeID := range uint64(memberCount) {
		_, err := store.CreateMember(1+volumeID, 0, false)
		require.NoError(t, err)
	}
	var blockedCount atomic.Int64
	resume := make(chan struct{})
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		if operation == OperationSync {
			blockedCount.Add(1)
			<-resume
		}
		return nil
	})
	var group sync.WaitGroup
	for volumeID := range uint64(memberCount) {
		group.Go(func() { assert.NoError(t, store.RemoveMember(1+volumeID)) })
		group.Go(func() {
			_, err := store.CreateMember(1+memberCount+volumeID, 0, false)
			assert.NoError(t, err)
		})
	}
	assert.Eventually(t, func() bool { return blockedCount.Load() == 2*memberCount }, time.Minute, time.Millisecond)
	assert.Positive(t, store.GetWriteAge())
	close(resume)
	group.Wait()
	require.Zero(t, store.GetWriteAge())

	restarted, err := Open(newTestOptions(fileSystem.CloneAfterCrash(nil)))
	require.NoError(t, err)
	defer restarted.Close()
	require.Len(t, restarted.ListMembers(), memberCount)
	for _, member := range restarted.ListMembers() {
		require.Greater(t, member.GetVolumeID(), uint64(memberCount))
	}
}
