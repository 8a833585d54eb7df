package gateway

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

var testCustomerKey = &CustomerKey{testKey.BindCustomerKey([32]byte{1})}

func TestClusterKeyAloneRevealsNothingOfCustomerKeyContent(t *testing.T) {
	_, g := newFakeCluster(t)
	content := generateBytes(object.ChunkSize + 100)
	put := &PutObjectRequest{Caller: Caller{CustomerKey: testCustomerKey}, ObjectName: testName, Body: makeBody(content)}
	put.Body.ChecksumAlgorithm = checksum.SHA256
	_, err := g.PutObject(t.Context(), put)
	require.NoError(t, err)
	head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}, IgnoresEncryption: true})
	require.NoError(t, err)
	page, err := g.ListVersionParts(t.Context(), &head, 0, 1)
	require.NoError(t, err)
	records, err := (&pb.QueryResult{Version: head.Version, Parts: page.Parts}).MarshalVT()
	require.NoError(t, err)
	contentMD5, contentSHA256 := md5.Sum(content), sha256.Sum256(content)
	require.NotContains(t, string(records), string(contentMD5[:]))
	require.NotContains(t, string(records), string(contentSHA256[:]))

	readPart := func() ([]byte, error) {
		reader := g.OpenPart(t.Context(), testName, &head, page.Parts[0])
		defer reader.Close()
		return io.ReadAll(reader)
	}
	ciphertext, err := readPart()
	require.NoError(t, err)
	require.Len(t, ciphertext, object.MaxStoredChunkSize+100+object.CipherTagSize)
	head.customerKey = &CustomerKey{testKey.BindCustomerKey([32]byte{2})}
	_, err = readPart()
	require.ErrorContains(t, err, "fails authentication")
	page.Parts[0].Encryption = pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
	_, err = readPart()
	require.ErrorContains(t, err, "fails authentication")
}

func TestVersionWithOnePartOfFormat1IsReportedAsUnencrypted(t *testing.T) {
	const partCount = MaxPageSize + 2
	for _, plainNumber := range []uint32{0, 1, partCount - 1} {
		cluster, g := newFakeCluster(t)
		cluster.isUpgrading = true
		// The nonce of an upload from before cluster version 3 has no flags.
		creation := &pb.Command{Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{Nonce: 1 << 8}}}
		outcome, err := g.mutateObject(t.Context(), &Caller{}, testName, creation)
		require.NoError(t, err)
		text := string(AppendUploadID(nil, outcome.UploadId))
		id, _ := parseUploadID(text)
		require.Zero(t, id[len(id)-1])
		complete := &CompleteUploadRequest{UploadName: UploadName{ObjectName: testName, UploadID: text}}
		for number := uint32(1); number <= partCount; number++ {
			part := objectstatetest.NewPart(number, 10, cluster.GetTime().UptimeUs, 7)
			if number != plainNumber {
				part.Encryption = pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
			}
			command := &pb.Command{RequiredVersion: cluster.GetClusterVersion(), Time: cluster.GetTime(),
				Operation: &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: id[:], Part: part}}}
			_, err = cluster.Propose(t.Context(), cluster.makeKey(testName.Key), command)
			require.NoError(t, err)
			complete.Parts = append(complete.Parts, CompletedPart{Number: number, ETag: hex.EncodeToString(part.Md5)})
		}
		cluster.isUpgrading = false
		completed, err := g.CompleteUpload(t.Context(), complete)
		require.NoError(t, err)
		require.Equal(t, plainNumber == 0, completed.IsEncrypted)
		for _, g := range []*Gateway{g, cluster.newGateway(0)} {
			head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
			require.NoError(t, err)
			require.Equal(t, plainNumber == 0, head.IsEncrypted, "part %d has format 1", plainNumber)
		}
	}
}

func TestMaskCoversTheLongestChecksum(t *testing.T) {
	plain := &pb.Checksum{Algorithm: checksum.SHA512, Value: make([]byte, checksum.GetSize(checksum.SHA512))}
	masked := testCustomerKey.applyMask(plain, []byte("salt"))
	require.NotContains(t, string(masked.Value), string(plain.Value[:4]))
	require.NotEqual(t, masked.Value[:sha256.Size], masked.Value[sha256.Size:])
	require.Equal(t, plain.Value, testCustomerKey.applyMask(masked, masked.MaskSalt).Value)
}
