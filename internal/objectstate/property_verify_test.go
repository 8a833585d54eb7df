package objectstate_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func formatETag(digest []byte, partCount uint32) string {
	return string(object.AppendETag(nil, digest, partCount))
}

func getWriteIDs(parts []*pb.Part) (writeIDs []string) {
	for _, part := range parts {
		writeIDs = append(writeIDs, fmt.Sprintf("%d %x %d %v", part.Number, part.WriteId, part.Size, part.VolumeIds))
	}
	return writeIDs
}

func sortParts(parts map[uint32]*pb.Part) []*pb.Part {
	return slices.SortedFunc(maps.Values(parts), func(left, right *pb.Part) int { return int(left.Number) - int(right.Number) })
}

// verifyKey reads the current version, one random version and the uploads of a key. It adopts the
// sequence and the unique ETag that the implementation has chosen for the current version.
func (s *simulation) verifyKey(bucket *modelBucket, name string) {
	k, key := bucket.getKey(name), keys.MakeObjectKey(bucket.id, name)
	result := s.store.RunQuery(key, makeGetQuery(&pb.GetObject{}))
	if current := k.findVersion(nil); current == nil {
		require.Equal(s.t, string(object.NoSuchKey), result.Error.GetCode())
	} else {
		require.Nil(s.t, result.Error)
		if current.sequence == 0 {
			current.sequence = result.Version.Id.Sequence
			require.True(s.t, len(k.versions) == 1 || k.versions[len(k.versions)-2].sequence < current.sequence)
		}
		if current.etag == "" && !current.isMarker {
			current.etag = formatETag(result.Version.Etag.Digest, result.Version.Etag.PartCount)
			require.True(s.t, strings.HasSuffix(current.etag, "-1") && !k.consumed[current.etag], "ETag %s is not unique", current.etag)
		}
		require.Equal(s.t, current.sequence, result.Version.Id.Sequence)
		s.verifyVersion(key, pickOne(s.random, current, pickOne(s.random, k.versions...)))
	}
	for _, upload := range k.uploads {
		request := &pb.GetParts{ContentId: []byte(upload.id), MaxParts: object.MaxPartCount, RequireUpload: true}
		for _, store := range []*objectstatetest.Store{s.store, s.writtenOut} {
			result := store.RunQuery(key, &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
			require.Nil(s.t, result.Error)
			require.Equal(s.t, getWriteIDs(sortParts(upload.parts)), getWriteIDs(result.Parts))
		}
	}
}

// verifyVersion reads a random byte range of v.
func (s *simulation) verifyVersion(key keys.RangeKey, v *modelVersion) {
	request := &pb.GetObject{Version: &pb.VersionID{Sequence: v.sequence}, MaxParts: object.MaxPartCount}
	if v.isNull {
		request.Version = &pb.VersionID{IsNull: true}
	}
	var expectedParts []*pb.Part
	var expectedOffset int64
	if size := v.getSize(); size > 0 {
		first := pickOne(s.random, 0, size-1, s.random.Int64N(min(size, 12)))
		last := pickOne(s.random, first, first+3, size+1)
		request.Range = &pb.ByteRange{First: &first, Last: &last}
		var offset int64
		for _, part := range v.parts {
			if offset+part.Size <= first {
				expectedOffset += part.Size
			} else if offset <= min(last, size-1) {
				expectedParts = append(expectedParts, part)
			}
			offset += part.Size
			require.False(s.t, s.reclaimed[string(part.WriteId)], "a chunk of version %d was reclaimed", v.sequence)
		}
	}
	result := s.store.RunQuery(key, makeGetQuery(request))
	require.Nil(s.t, result.Error)
	require.Equal(s.t, v.isMarker, result.Version.IsDeleteMarker)
	require.Equal(s.t, v.etag, formatETag(result.Version.Etag.GetDigest(), result.Version.Etag.GetPartCount()))
	require.True(s.t, v.attributes.EqualVT(result.Version.Attributes), "expected attributes %v, actual %v", v.attributes, result.Version.Attributes)
	require.Equal(s.t, getWriteIDs(expectedParts), getWriteIDs(result.Parts))
	require.Equal(s.t, expectedOffset, result.FirstPartOffset)
}

func (s *simulation) verifyBucket(bucket *modelBucket) {
	for _, name := range propertyKeyNames {
		s.verifyKey(bucket, name)
	}
	for kind := range pb.ListKind(3) {
		s.verifyPages(bucket, &pb.List{Kind: kind, Limit: 1000})
	}
}

func (s *simulation) verifyListing(bucket *modelBucket) {
	s.verifyPages(bucket, &pb.List{
		Kind:      pb.ListKind(s.random.IntN(3)),
		Prefix:    []byte(pickOne(s.random, "", "", "a", "a/", "a\x00", "c", "\xff")),
		Delimiter: []byte(pickOne(s.random, "", "/", "/", "/b", "\x00", "\xff")),
		Limit:     1 + s.random.Uint32N(6),
	})
}

// verifyPages resumes each page from the last entry of the previous one.
func (s *simulation) verifyPages(bucket *modelBucket, request *pb.List) {
	var lines []string
	for key := keys.MakeObjectKey(bucket.id, ""); keys.GetBucketSpan(bucket.id).Contains(key); {
		entries, failure := s.store.ListPage(key, request)
		require.Nil(s.t, failure)
		for _, entry := range entries {
			key, request.AfterVersion, request.AfterUploadId = keys.MakeObjectKey(bucket.id, entry.Key), nil, entry.UploadId
			switch {
			case entry.IsCommonPrefix:
				key, lines = keys.GetPrefixEnd(key), append(lines, fmt.Sprintf("%q prefix", entry.Key))
				continue
			case entry.UploadId != nil:
				lines = append(lines, fmt.Sprintf("%q %x %d", entry.Key, entry.UploadId, entry.LastModifiedUs))
				continue
			case request.Kind == pb.ListKind_LIST_KIND_OBJECTS:
				key = append(key, 0)
			case entry.IsNull:
				request.AfterVersion = &pb.VersionID{IsNull: true}
			default:
				request.AfterVersion = &pb.VersionID{Sequence: entry.Sequence}
			}
			lines = append(lines, fmt.Sprintf("%q %d %t %t %t %s %d %d", entry.Key, entry.Sequence, entry.IsNull, entry.IsDeleteMarker,
				entry.IsLatest, formatETag(entry.EtagDigest, entry.EtagPartCount), entry.Size, entry.LastModifiedUs))
		}
		if len(entries) < int(request.Limit) {
			break
		}
	}
	require.Equal(s.t, bucket.listEntries(request), lines, "listing %v", request)
}

// verifyFinalState checks that exactly the referenced chunks and records remain after maintenance.
func (s *simulation) verifyFinalState() {
	s.advanceTime(3 * tokenWindow)
	s.reclaimChunks()
	s.forEachStore(func(store *objectstatetest.Store) {
		runPass(s.t, store, makeExpiryScan(makeTime(s.elapsed), propertyFloorLag))
	})
	referenced, recordCount := map[string]bool{}, 0
	contents, sharedContents := map[*modelVersion]bool{}, map[*modelVersion]bool{}
	addContent := func(uploadID string, parts []*pb.Part) {
		recordNumbers := map[uint32]bool{}
		for _, part := range parts {
			if referenced[string(part.WriteId)] = true; s.uploadVersions[uploadID] >= clusterversion.Version3 {
				recordNumbers[(part.Number-1)/64] = true
			} else {
				recordNumbers[part.Number] = true
			}
		}
		recordCount += len(recordNumbers)
	}
	for _, bucket := range s.buckets {
		s.verifyBucket(bucket)
		for _, k := range bucket.keys {
			for _, v := range k.versions {
				if origin := v.getOrigin(); origin != nil && contents[origin] {
					sharedContents[origin] = true
					continue
				}
				contents[v.getOrigin()] = true
				if addContent(v.uploadID, v.parts); v.uploadID != "" {
					recordCount++ // The offset index.
				}
			}
			for _, upload := range k.uploads {
				addContent(upload.id, sortParts(upload.parts))
			}
		}
	}
	for _, chunk := range s.chunks {
		require.NotEqual(s.t, referenced[string(chunk.WriteId)], s.reclaimed[string(chunk.WriteId)], "write %x", chunk.WriteId)
	}
	s.verifyReplicasEqual()
	s.forEachStore((*objectstatetest.Store).WriteOutPartLogs)
	require.Equal(s.t, s.store.DumpRecords(keys.ColumnPart), s.writtenOut.DumpRecords(keys.ColumnPart))
	require.Equal(s.t, recordCount, s.store.CountRecords(keys.ColumnPart))
	require.LessOrEqual(s.t, s.store.CountRecords(keys.ColumnPartLog), len(s.store.ListSpans()), "only the start of each log remains")
	require.Zero(s.t, s.store.CountRecords(keys.ColumnGarbage))
	require.Zero(s.t, s.store.CountRecords(keys.ColumnToken))
	require.Equal(s.t, len(sharedContents), s.store.CountRecords(keys.ColumnShare))
}
