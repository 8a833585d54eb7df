//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const attackedBucket = "attacked"

// attackedKey is a key whose expected content survives each attack.
type attackedKey struct {
	name    string
	content history.Content
	// versionID is that of the only version with the content.
	versionID string
}

type attackScenario struct {
	*scenario
	client *client.Client
	keys   []*attackedKey
}

func (s *attackScenario) sendRequest(request history.Request) history.Response {
	request.Bucket = attackedBucket
	return s.client.Send(0, request).Response
}

func (s *attackScenario) sendWrite(request history.Request) history.Response {
	response := s.sendRequest(request)
	assert.True(s, response.IsSuccess(), "%+v: %+v", request, response)
	return response
}

func (s *attackScenario) visitKeys(visit func(index int, key *attackedKey)) {
	var group sync.WaitGroup
	for index, key := range s.keys {
		group.Go(func() { visit(index, key) })
	}
	group.Wait()
	require.False(s, s.Failed())
}

func (s *attackScenario) readContent(key *attackedKey) (versionID string) {
	response := s.sendRequest(history.Request{Kind: history.GetObject, Key: key.name})
	assert.Equal(s, key.content, response.Content, "key %s: %+v", key.name, response)
	assert.False(s, response.IsCorrupt, key.name)
	return response.VersionID
}

// waitForClusterTime returns a cluster time after start.
func (s *attackScenario) waitForClusterTime(start time.Time) time.Time {
	var status struct {
		Time time.Time `json:"cluster_time"`
	}
	require.NoError(s, s.cluster.WaitUntil(func() error {
		output, err := s.cluster.RunCommand(s.Context(), "status", "--json")
		if err != nil || json.Unmarshal(output, &status) != nil || !status.Time.After(start) {
			return fmt.Errorf("cluster time %v is not after %v: %w", status.Time, start, err)
		}
		return nil
	}))
	return status.Time
}

// waitForRollbackTime returns a time after every earlier write, and before every later one.
func (s *attackScenario) waitForRollbackTime() time.Time {
	// A reported time and the LastModified of a concurrent write differ by less than this.
	const maxSampleAge = 3 * time.Second
	rollbackTime := s.waitForClusterTime(time.Time{}).Add(maxSampleAge)
	s.waitForClusterTime(rollbackTime)
	return rollbackTime
}

// writeKeys uses multipart uploads for the keys with even indexes.
func (s *attackScenario) writeKeys(keyCount, objectSize int) {
	for index := range keyCount {
		content := history.Content{ID: uint64(index + 1), Size: objectSize}
		s.keys = append(s.keys, &attackedKey{name: fmt.Sprintf("key-%03d", index), content: content})
	}
	s.visitKeys(func(index int, key *attackedKey) {
		request := history.Request{Kind: history.PutObject, Key: key.name, Content: key.content}
		if index%2 == 0 {
			request.UploadID = s.sendWrite(history.Request{Kind: history.CreateUpload, Key: key.name}).UploadID
			request.Kind, request.PartNumber, request.Length = history.UploadPart, 1, key.content.Size
			request.PartETags = []string{s.sendWrite(request).ETag}
			request.Kind = history.CompleteUpload
		}
		key.versionID = s.sendWrite(request).VersionID
	})
}

// Each round attacks every key, rolls the bucket back during a fault, and deletes one of the two versions that then share
// the key's bytes. The other must stay readable after the reclaimer and the sweeper have run.
func TestBucketRollback(t *testing.T) {
	t.Parallel()
	s := &attackScenario{scenario: startSmallCluster(t)}
	s.client = client.New(s.getWorkloadConfig().Client)
	defer s.client.Close()
	s.sendWrite(history.Request{Kind: history.CreateBucket})
	s.sendWrite(history.Request{Kind: history.EnableVersioning})
	const objectSize = 100 << 10
	s.writeKeys(selectSize(60, 600), objectSize)
	liveBytes := int64(len(s.keys) * objectSize)
	faults := listProcessAndNetworkFaults()
	s.random.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
	for roundIndex, current := range faults[:selectSize(3, len(faults))] {
		s.runAttackRound(roundIndex, current)
	}
	time.Sleep(commitFloor)
	require.NoError(t, s.waitForReclaiming(3*liveBytes))
	s.restartAllNodes()
	s.visitKeys(func(_ int, key *attackedKey) { s.readContent(key) })

	require.NoError(t, s.cluster.WaitUntilHealthy())
	s.visitKeys(func(_ int, key *attackedKey) {
		s.sendWrite(history.Request{Kind: history.DeleteObject, Key: key.name, VersionID: key.versionID})
		assert.Equal(t, http.StatusNotFound, s.sendRequest(history.Request{Kind: history.GetObject, Key: key.name}).Status)
	})
	require.NoError(t, s.cluster.WaitUntil(func() error {
		status, err := s.cluster.GetStatus()
		require.NoError(t, err)
		for _, node := range s.cluster.ListNodes() {
			if size := status.GetStoredBytes(node); size > liveBytes/10 {
				return fmt.Errorf("node %v stores %d bytes after the last version was deleted", node, size)
			}
		}
		return nil
	}))
}

func (s *attackScenario) runAttackRound(roundIndex int, current fault) {
	rollbackTime := s.waitForRollbackTime()
	attackIDs := make([]string, len(s.keys))
	s.visitKeys(func(index int, key *attackedKey) {
		request := history.Request{Kind: history.PutObject, Key: key.name, Content: history.Content{Size: key.content.Size}}
		if index%3 == 0 {
			request = history.Request{Kind: history.DeleteObject, Key: key.name}
		}
		attackIDs[index] = s.sendWrite(request).VersionID
	})
	splitKey := s.keys[s.random.IntN(len(s.keys))].name
	require.NoError(s, s.cluster.SplitRange(attackedBucket, splitKey))

	// Rollbacks repeat throughout the fault, two at a time, and must add one version to each key.
	node := s.findLeader(attackedBucket, splitKey)
	arguments := []string{"bucket", "rollback", attackedBucket, "--yes", "--to", rollbackTime.Format(time.RFC3339Nano)}
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	var rollbacks sync.WaitGroup
	for range 2 {
		delay := time.Duration(s.random.Int64N(int64(300 * time.Millisecond)))
		rollbacks.Go(func() {
			for time.Sleep(delay); ctx.Err() == nil; time.Sleep(delay) {
				_, _ = s.cluster.RunCommand(ctx, arguments...) // The fault may interrupt it.
			}
		})
	}
	s.logEvent("%s %v", current.name, node)
	current.inject(s.scenario, node)
	cancel()
	rollbacks.Wait()
	require.NoError(s, s.cluster.WaitUntilHealthy())
	_, err := s.cluster.RunCommand(s.Context(), arguments...)
	require.NoError(s, err)

	s.visitKeys(func(index int, key *attackedKey) {
		sharingIDs := []string{key.versionID, s.readContent(key)}
		if (index/2+roundIndex)%2 == 0 {
			slices.Reverse(sharingIDs)
		}
		for _, versionID := range []string{attackIDs[index], sharingIDs[0]} {
			s.sendWrite(history.Request{Kind: history.DeleteObject, Key: key.name, VersionID: versionID})
		}
		key.versionID = sharingIDs[1]
		assert.Equal(s, key.versionID, s.readContent(key))
	})
	output, err := s.cluster.RunCommand(s.Context(), "bucket", "usage", attackedBucket, "--json")
	require.NoError(s, err)
	var usage map[string]any
	require.NoError(s, json.Unmarshal(output, &usage))
	require.EqualValues(s, len(s.keys), usage["version_count"])
	require.EqualValues(s, len(s.keys), usage["object_count"])
	require.EqualValues(s, 0, usage["delete_marker_count"])
}
