package site_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeTags(value string) []*pb.Attribute {
	return []*pb.Attribute{{Name: "tag", Value: []byte(value)}}
}

func makeRemoval(scanned *pb.Change) *pb.Change {
	return &pb.Change{Key: scanned.Key, Type: pb.ChangeType_CHANGE_TYPE_REMOVED, Version: scanned.Version}
}

func TestSmallVersionTakesOneRequest(t *testing.T) {
	b := newMockBucket(t)
	b.SplitRange(makeKey("key 5"))
	var versions []*servedVersion
	for index := range 100 {
		version := b.addVersion(fmt.Sprint("key ", index), fmt.Sprint("id-", index), 1<<24, strings.Repeat("x", index))
		if versions = append(versions, version); index%2 == 0 {
			version.attributes.Retention = makeRetention(pb.RetentionMode_RETENTION_MODE_COMPLIANCE, int64(index-10))
			version.addChecksum()
		}
		if index%3 == 0 {
			version.attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_ON
		}
	}
	versions[7].attributes.Tags = makeTags("a")
	require.Empty(t, b.importVersions(versions...))
	require.Equal(t, 100+4+1, b.requestCount, "the bodies, the probe, and the tags")
	for _, version := range versions {
		b.requireImported(version)
	}
	require.Empty(t, b.DumpRecords(keys.ColumnCopy))
}

func TestMissingPermissionDropsNoLock(t *testing.T) {
	b := newMockBucket(t)
	b.deniedSubresource = "legal-hold"
	var versions []*servedVersion
	for index := range 20 {
		versions = append(versions, b.addVersion(fmt.Sprint("key ", index), "id", 1, "content"))
	}
	versions[9].attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_ON
	_, err := b.fetchChanges(b.makeAdditions(versions...))
	require.ErrorContains(t, err, "20 versions of one page are unreadable")
	require.Len(t, b.importVersions(versions[:10]...), 10)
	require.Empty(t, b.scanBucket())

	b.deniedSubresource, versions[0].errorCode = "versioning", "ExpiredToken"
	_, err = b.fetchChanges(b.makeAdditions(versions[0]))
	require.ErrorContains(t, err, "ExpiredToken", "a failure of the bucket skips nothing")
}

func TestImportVerifiesEveryByte(t *testing.T) {
	const opaqueDigest = "0123456789abcdef0123456789abcdef"
	for _, parts := range [][]string{{"content"}, {"first", "second", "third"}} {
		t.Run(fmt.Sprint(len(parts), " parts"), func(t *testing.T) {
			b := newMockBucket(t)
			var versions []*servedVersion
			isSkipped, hasUniqueETag := map[string]bool{}, map[string]bool{}
			for variant := range 3 * 2 * 3 {
				etagKind, hasChecksum, damagedCount := []string{"md5", "kms", "other"}[variant%3], variant/3%2 == 1, []int{0, 1, 100}[variant/6]
				version := b.addVersion(fmt.Sprint(etagKind, " ", hasChecksum, " ", damagedCount), "id", 1, parts...)
				if version.damagedCount = damagedCount; hasChecksum {
					version.addChecksum()
				}
				if etagKind != "md5" {
					version.ETag, hasUniqueETag[version.Key] = opaqueDigest+version.ETag[len(opaqueDigest):], true
				}
				if etagKind == "kms" {
					version.header.Set("X-Amz-Server-Side-Encryption", "aws:kms")
				}
				versions, isSkipped[version.Key] = append(versions, version), damagedCount > 1 || etagKind == "other" && !hasChecksum
			}
			skips := b.importVersions(versions...)
			for _, version := range versions {
				if !isSkipped[version.Key] {
					require.NotContains(t, skips, version.Key)
					b.requireImported(version)
					continue
				}
				require.Contains(t, skips[version.Key].GetReason(), "do not match its ETag or its checksum", version.Key)
				require.Nil(t, b.getObject(version.Key, nil).Version)
			}
			for _, change := range b.scanBucket() {
				require.Equal(t, hasUniqueETag[string(change.Key)], change.HasUniqueEtag, "%s", change.Key)
			}
		})
	}
}

func TestImportReportsTheVersionsThatItCannotRead(t *testing.T) {
	b := newMockBucket(t)
	versions := []*servedVersion{b.addVersion("healthy", "id", 1, "a")}
	for key, code := range map[string]string{"gone": "NoSuchVersion", "archived": "InvalidObjectState", "denied": "AccessDenied"} {
		for _, version := range []*servedVersion{b.addVersion(key, "id", 1, "a"), b.addVersion(key+" upload", "id", 1, "a", "b")} {
			version.errorCode, versions = code, append(versions, version)
		}
	}
	skips := b.importVersions(versions...)
	b.requireImported(versions[0])
	require.Len(t, skips, 6)
	for _, version := range versions[1:] {
		require.Contains(t, skips[version.Key].Reason, version.errorCode)
		require.Equal(t, strings.HasPrefix(version.Key, "gone"), skips[version.Key].IsGone)
		require.Equal(t, "id", skips[version.Key].VersionId)
	}
}

func TestRetentionBeyondTheMaximumBlocksTheImport(t *testing.T) {
	b := newMockBucket(t)
	b.config.MaxRetention = &pb.RetentionPeriod{Days: 5}
	b.publishConfig()
	for _, version := range []*servedVersion{b.addVersion("object", "id", 1, "a"), b.addVersion("upload", "id", 1, "a", "b")} {
		version.attributes.Retention = makeRetention(pb.RetentionMode_RETENTION_MODE_COMPLIANCE, 10)
		_, err := b.fetchChanges(b.makeAdditions(version))
		require.ErrorContains(t, err, fmt.Sprintf("version id of key %q", version.Key))
		require.ErrorContains(t, err, "maximum retention")
	}
}

func TestResumedUploadFetchesOnlyAbsentParts(t *testing.T) {
	b := newMockBucket(t)
	version := b.addVersion("key", "id", 1, "a", "b", "c")
	changes := b.makeAdditions(version)
	version.attributes.Retention = &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: startWall + 200*365*day}
	_, err := b.fetchChanges(changes)
	require.Error(t, err)
	version.attributes.Retention, version.damagedCount = nil, 1
	require.Empty(t, b.importChanges(changes))
	require.Equal(t, 1, version.damagedCount, "no body was read")
	b.requireImported(version)
}

func TestReplacedNullVersionDoesNotClaimTheFormerCopy(t *testing.T) {
	for name, contents := range map[string][2][]string{
		"object": {{"old"}, {"new"}}, "upload": {{"old", "1"}, {"new", "2"}}, "upload after object": {{"old"}, {"n", "ew"}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newMockBucket(t)
			former := b.addVersion("key", "null", 1, contents[0]...)
			formerChanges := b.makeAdditions(former)
			_, err := b.fetchChanges(formerChanges)
			require.NoError(t, err)
			// That page is dropped, and the next pass chooses the same sequence.
			version := b.addVersion("key", "null", 1, contents[1]...)
			changes := b.makeAdditions(version)
			_, err = b.fetchChanges(changes)
			require.NoError(t, err)
			_, err = b.replica.FetchImportedChanges(t.Context(), b.startImport, 1, formerChanges)
			require.ErrorIs(t, err, object.Conflict, "a former puller")
			require.NoError(t, b.replica.ApplyChanges(t.Context(), 2, changes))
			b.requireImported(version)
			require.Equal(t, 1, b.CountRecords(keys.ColumnGarbage))
		})
	}
}

func TestOnePageReplacesAVersionUnlessItIsLocked(t *testing.T) {
	for _, id := range []string{"null", "id"} {
		t.Run(id, func(t *testing.T) {
			b := newMockBucket(t)
			require.Empty(t, b.importVersions(b.addVersion("key", id, 1, "old")))
			version := b.addVersion("key", id, 2, "new")
			version.attributes.LegalHold = pb.LegalHold_LEGAL_HOLD_ON
			_, err := b.fetchChanges(b.makeAdditions(version))
			require.ErrorContains(t, err, "other content under that version ID")
			require.Empty(t, b.importChanges(append([]*pb.Change{makeRemoval(b.scanBucket()[0])}, b.makeAdditions(version)...)))
			b.requireImported(version)

			changes := append([]*pb.Change{makeRemoval(b.scanBucket()[0])}, b.makeAdditions(b.addVersion("key", id, 3, "newest"))...)
			_, err = b.fetchChanges(changes)
			require.ErrorContains(t, err, "other content under that version ID")
			require.NoError(t, b.replica.ApplyChanges(t.Context(), b.pageNumber, changes))
			b.requireImported(version)
		})
	}
}

func TestForeignIDSelectsItsVersion(t *testing.T) {
	b := newMockBucket(t)
	// The first two have the form of a local ID, and name the sequence of another version.
	ids := []string{"0000000000000002", "0000000000000001000000000000abcd", "0000000000000001000000000000ABCD", "3f1c-uuid", "a/b+c=.", "null"}
	var versions []*servedVersion
	for index, id := range ids {
		versions = append(versions, b.addVersion("key", id, uint64(index+1), id))
	}
	require.Empty(t, b.importVersions(versions...))
	b.setPhase(pb.ImportPhase_IMPORT_PHASE_FINISHED)
	written := b.putVersion("key", nil)
	listAfter := func(marker string) (listed []string) {
		position := b.selectVersion(marker)
		if !position.IsNull {
			position.Tag, position.ForeignId = 0, []byte(marker)
		}
		entries, failure := b.ListPage(makeKey("key"), &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Limit: 10, AfterVersion: position})
		require.Nil(t, failure)
		for _, entry := range slices.Backward(entries) {
			listed = append(listed, string(gateway.AppendListedVersionID(nil, entry)))
		}
		return listed
	}
	require.Equal(t, ids, listAfter(object.FormatVersionID(written.Id)))
	for index, version := range slices.Backward(versions) {
		b.requireImported(version)
		require.Equal(t, fmt.Sprint(ids[:index]), fmt.Sprint(listAfter(version.ID)))
		for _, expected := range []string{version.ID, object.FormatVersionID(nil)} {
			outcome := b.sendCommand("key", objectstatetest.NewDelete(nil, b.selectVersion(version.ID)))
			require.Nil(t, outcome.Error)
			require.Equal(t, expected, object.FormatVersionID(outcome.Version.GetId()), "the second deletion finds nothing")
		}
		require.ErrorIs(t, object.DecodeError(b.getObject("key", b.selectVersion(version.ID)).Error), object.NoSuchVersion)
		require.Equal(t, fmt.Sprint(ids[:index]), fmt.Sprint(listAfter(version.ID)), "the marker was deleted")
	}
	require.Empty(t, b.DumpRecords(keys.ColumnAlias))
}

func TestOnlyABucketWithForeignIDsAcceptsOne(t *testing.T) {
	l, existing := newLockedLink(t, nil)
	foreign := &pb.VersionID{ForeignId: []byte("id")}
	require.ErrorIs(t, object.DecodeError(l.primary.getObject(lockedKey, foreign).Error), object.InvalidArgument)
	require.ErrorIs(t, object.DecodeError(l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, foreign)).Error), object.InvalidArgument)
	marker := &pb.Change{Key: existing.Key, Type: pb.ChangeType_CHANGE_TYPE_CREATED, Version: &pb.Version{
		Id: &pb.VersionID{Sequence: 1, Tag: 1, ForeignId: foreign.ForeignId}, IsDeleteMarker: true,
	}}
	require.ErrorContains(t, l.pullChanges(marker), "malformed")
}

func TestNoVersionTakesTheTextOfAnother(t *testing.T) {
	b := newMockBucket(t)
	const text = "0000000000000005000000000000abcd"
	imported := b.addVersion("foreign", text, 1, "content")
	require.Empty(t, b.importVersions(imported))
	makeMarker := func(key string, id *pb.VersionID) []*pb.Change {
		return []*pb.Change{{Key: []byte(key), Type: pb.ChangeType_CHANGE_TYPE_CREATED, Version: &pb.Version{Id: id, IsDeleteMarker: true}}}
	}
	require.Empty(t, b.importChanges(makeMarker("local", b.selectVersion(text))))
	expected := b.describeVersions()
	for key, id := range map[string]*pb.VersionID{"foreign": b.selectVersion(text), "local": {Sequence: 9, Tag: 1, ForeignId: []byte(text)}} {
		_, err := b.fetchChanges(makeMarker(key, id))
		require.ErrorContains(t, err, "other content under that version ID")
		require.NoError(t, b.replica.ApplyChanges(t.Context(), b.pageNumber, makeMarker(key, id)))
		require.Equal(t, expected, b.describeVersions())
	}
}

// A gateway looks up the name of a bucket again only after NoSuchBucket.
func TestCopyForADeletedBucketGetsNoSuchBucket(t *testing.T) {
	b := newMockBucket(t)
	b.config.State = pb.BucketState_BUCKET_STATE_DELETED
	b.setPhase(pb.ImportPhase_IMPORT_PHASE_CANCELED)
	put := objectstatetest.NewPut(nil, b.newPart(1, 1), nil)
	put.GetPutObject().Copy = &pb.CopyTarget{Page: 1, Sequence: 1}
	for _, command := range []*pb.Command{put, objectstatetest.NewCommitPart(nil, slices.Repeat([]byte{0x80}, object.IDSize), b.newPart(1, 1))} {
		require.ErrorIs(t, object.DecodeError(b.sendCommand("key", command).Error), object.NoSuchBucket)
	}
}
