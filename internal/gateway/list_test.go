package gateway

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

type listFunction func(context.Context, *ListRequest) (ListPage, error)

// getCommonPrefix returns the common prefix that holds key, which has the prefix, if there is one.
func getCommonPrefix(key, prefix, delimiter string) (commonPrefix string, found bool) {
	before, _, found := strings.Cut(key[len(prefix):], delimiter)
	return prefix + before + delimiter, found && delimiter != ""
}

// listModel lists entryCounts, the number of entries of each key, in one page.
func listModel(entryCounts map[string]int, request *ListRequest) (names []string) {
	for _, key := range slices.Sorted(maps.Keys(entryCounts)) {
		if !strings.HasPrefix(key, request.Prefix) {
			continue
		}
		name, count := key, entryCounts[key]
		if commonPrefix, found := getCommonPrefix(key, request.Prefix, request.Delimiter); found {
			name, count = commonPrefix, 1
		}
		if name > request.KeyMarker && !slices.Contains(names, name) {
			names = append(names, slices.Repeat([]string{name}, count)...)
		}
	}
	return names
}

// listAllPages requires every page but the last to be full, and the last not to be empty.
func listAllPages(t *testing.T, list listFunction, request ListRequest) (names []string) {
	for {
		page, err := list(t.Context(), &request)
		require.NoError(t, err)
		require.True(t, len(names) == 0 || len(page.Entries) > 0)
		for _, entry := range page.Entries {
			names = append(names, string(entry.Key))
		}
		if !page.IsTruncated {
			return names
		}
		require.Len(t, page.Entries, request.MaxEntries)
		request.KeyMarker, request.IDMarker, request.ContinuationToken = page.NextKeyMarker, page.NextIDMarker, page.NextContinuationToken
	}
}

// The small alphabet puts many range boundaries inside common prefixes, which must appear only once.
func TestListingsMatchModelUnderSplitsAndStaleBoundaries(t *testing.T) {
	for seed := range uint64(12) {
		cluster, g := newFakeCluster(t)
		random := rand.New(rand.NewPCG(seed, 0))
		generateText := func(minLength, maxLength int) (text string) {
			for range minLength + random.IntN(maxLength-minLength+1) {
				text += []string{"a", "b", "/", "/", "0", "\x00", "é"}[random.IntN(7)]
			}
			return text
		}
		liveCounts, versionCounts, uploadCounts := map[string]int{}, map[string]int{}, map[string]int{}
		for step := range 300 {
			name := ObjectName{Bucket: testBucket, Key: generateText(1, 4)}
			var err error
			switch random.IntN(5) {
			case 0:
				cluster.store.SplitRange(cluster.makeKey(name.Key))
			case 1:
				_, err = g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: name})
				uploadCounts[name.Key]++
			case 2:
				_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: VersionName{ObjectName: name}})
				delete(liveCounts, name.Key)
				versionCounts[name.Key]++
			default:
				putBytes(t, g, name.Key, nil)
				liveCounts[name.Key] = 1
				versionCounts[name.Key]++
			}
			require.NoError(t, err)
			if step == 150 && seed%2 == 1 {
				cluster.staleSpans = cluster.store.ListSpans()
			}
		}
		for range 40 {
			request := ListRequest{
				Bucket: testBucket, Prefix: generateText(0, random.IntN(3)), Delimiter: []string{"", "/", "/", "a/"}[random.IntN(4)],
				KeyMarker: generateText(0, 3*random.IntN(2)), MaxEntries: []int{1, 2, 3, 7, 40, 1000}[random.IntN(6)],
			}
			require.Equal(t, listModel(liveCounts, &request), listAllPages(t, g.ListObjects, request), "objects, seed %d: %#v", seed, request)
			require.Equal(t, listModel(versionCounts, &request), listAllPages(t, g.ListVersions, request), "versions, seed %d: %#v", seed, request)
			require.Equal(t, listModel(uploadCounts, &request), listAllPages(t, g.ListUploads, request), "uploads, seed %d: %#v", seed, request)
		}
	}
}

// One range answers only after the next one has been asked, which a sequential listing never does.
func TestEmptyRangesAreScannedInParallel(t *testing.T) {
	cluster, g := newFakeCluster(t)
	for index := range 40 {
		cluster.store.SplitRange(cluster.makeKey(fmt.Sprintf("%02d", index)))
	}
	putBytes(t, g, "last", nil)
	nextWasAsked, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var once sync.Once
	cluster.beforeQuery = func(key keys.RangeKey) {
		if bytes.Equal(key, cluster.makeKey("10")) {
			<-nextWasAsked.Done()
		} else if bytes.Equal(key, cluster.makeKey("11")) {
			once.Do(cancel)
		}
	}
	require.Equal(t, []string{"last"}, listAllPages(t, g.ListObjects, ListRequest{Bucket: testBucket, MaxEntries: 10}))
	require.ErrorIs(t, nextWasAsked.Err(), context.Canceled)
}

func TestVersionMarkerOutlivesItsVersion(t *testing.T) {
	cluster, g := newFakeCluster(t)
	var expected []string
	for _, versioning := range []pb.Versioning{pb.Versioning_VERSIONING_ENABLED, pb.Versioning_VERSIONING_SUSPENDED, pb.Versioning_VERSIONING_ENABLED} {
		cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = versioning })
		expected = slices.Insert(expected, 0, object.FormatVersionID(putBytes(t, g, testName.Key, nil).Version.Id))
	}
	require.Equal(t, nullVersionID, expected[1])
	request := ListRequest{Bucket: testBucket, MaxEntries: 1}
	for index, versionID := range expected {
		page, err := g.ListVersions(t.Context(), &request)
		require.NoError(t, err)
		require.Equal(t, versionID, string(AppendListedVersionID(nil, page.Entries[0])))
		require.Equal(t, index < len(expected)-1, page.IsTruncated)
		// The newest version stays, so a marker that lost its position would repeat it.
		if index > 0 {
			_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: VersionName{ObjectName: testName, VersionID: versionID}})
			require.NoError(t, err)
		}
		request.KeyMarker, request.IDMarker = page.NextKeyMarker, page.NextIDMarker
	}
}

// A key is listed after a marker exactly when it is at or above the start key.
func FuzzStartKey(f *testing.F) {
	f.Add("a/", "/", "a/b/c", "a/b0")
	f.Add("a/", "/", "a/b/", "a/b/c")
	f.Add("", "ab", "xaab", "xaac")
	f.Add("a", "\xff", "a\xff", "a\xff\xff")
	f.Add("b", "", "c", "b1")
	f.Add("b", "", "b", "b")
	f.Fuzz(func(t *testing.T, prefix, delimiter, marker, key string) {
		if key == "" || !strings.HasPrefix(key, prefix) {
			return
		}
		isListed := len(listModel(map[string]int{key: 1}, &ListRequest{Prefix: prefix, Delimiter: delimiter, KeyMarker: marker})) > 0
		startKey := getStartKey(prefix, delimiter, marker, false)
		require.Equal(t, isListed, startKey != nil && key >= string(startKey), "start key %q", startKey)
	})
}
