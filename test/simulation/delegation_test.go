package simulation

import (
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	delegatedPartSize = 2 << 10
	// The indexes of two storage machines.
	holderIndex, otherIndex = 0, 1
)

// delegatedUpload is an upload that the holder has created.
type delegatedUpload struct {
	*rollback
	// completion has the ETags of the acknowledged parts.
	completion history.Request
}

func (r *rollback) sendThrough(gatewayIndex int, request history.Request) history.Response {
	return r.client.Send(gatewayIndex, request).Response
}

func (r *rollback) createUpload(partCount int) *delegatedUpload {
	r.contentID++
	request := history.Request{Kind: history.CreateUpload, Bucket: r.bucket, Key: fmt.Sprint("image-", r.contentID),
		Content: history.Content{ID: r.contentID, Size: partCount * delegatedPartSize}}
	request.Kind, request.UploadID = history.CompleteUpload, r.sendRequest(request).UploadID
	request.PartETags = make([]string, partCount)
	return &delegatedUpload{r, request}
}

func (u *delegatedUpload) makePart(number int) history.Request {
	part := u.completion
	part.Kind, part.PartETags, part.PartNumber = history.UploadPart, nil, number
	part.Offset, part.Length = (number-1)*delegatedPartSize, delegatedPartSize
	return part
}

func (u *delegatedUpload) uploadParts(gatewayIndex int, numbers ...int) {
	for _, number := range numbers {
		response := u.sendThrough(gatewayIndex, u.makePart(number))
		assert.True(u, response.IsSuccess(), "part %d: %+v", number, response)
		u.completion.PartETags[number-1] = response.ETag
	}
}

func (u *delegatedUpload) getRangeKey() keys.RangeKey {
	bucket, err := u.admin.GetBucket(u.Context(), u.bucket)
	require.NoError(u, err)
	return keys.MakeObjectKey(bucket.Id, u.completion.Key)
}

func (u *delegatedUpload) decodeUploadID() []byte {
	id, err := hex.DecodeString(u.completion.UploadID)
	require.NoError(u, err)
	return id
}

// countCommittedParts recalls nothing.
func (u *delegatedUpload) countCommittedParts() (partCount uint64) {
	key := u.getRangeKey()
	start := keys.AppendRecordKey(nil, keys.ColumnPart, key)
	scan := &pb.ScanReferences{Start: start, End: keys.GetPrefixEnd(start), MaxChunkCount: 1000}
	result, err := u.admin.Metadata.Query(u.Context(), key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: scan}})
	require.NoError(u, err)
	for _, digest := range result.ReferencePage.Digests {
		partCount += digest.ReferencedCount
	}
	return partCount
}

// startDelegatedUpload returns an upload of 4 parts whose range lacks the first 2, which are acknowledged.
func (r *rollback) startDelegatedUpload() (u *delegatedUpload) {
	r.waitUntil(func() error {
		// A new or slow gateway commits parts itself.
		u = r.createUpload(4)
		if u.uploadParts(holderIndex, 1, 2); u.countCommittedParts() > 0 {
			return fmt.Errorf("upload %s is not delegated", u.completion.UploadID)
		}
		return nil
	})
	return u
}

func (u *delegatedUpload) requireCompletion(gatewayIndex int) {
	u.Helper()
	response := u.sendThrough(gatewayIndex, u.completion)
	require.True(u, response.IsSuccess(), "%s: %+v", checker.LostUpload, response)
	read := history.Request{Kind: history.GetObject, Bucket: u.bucket, Key: u.completion.Key, VersionID: response.VersionID, Content: u.completion.Content}
	require.Equal(u, u.completion.Content, u.sendThrough(gatewayIndex, read).Content)
}

func TestOtherGatewaysSeeDelegatedParts(t *testing.T) {
	r := startRollback(t, smallTopologySeed)

	spread := r.startDelegatedUpload()
	spread.uploadParts(otherIndex, 3)
	spread.uploadParts(holderIndex, 4)
	spread.requireCompletion(otherIndex)

	for _, closure := range []history.Kind{history.AbortUpload, history.CompleteUpload} {
		closed := r.startDelegatedUpload()
		request := closed.completion
		request.Kind, request.PartETags = closure, request.PartETags[:2]
		require.True(t, new(r.sendThrough(otherIndex, request)).IsSuccess(), checker.LostUpload)
		require.Equal(t, "NoSuchUpload", r.sendThrough(holderIndex, closed.makePart(3)).Code, checker.NotLinearizable)
	}

	// Each gateway replaces a part of the other one, and the holder its own.
	for _, gateways := range [][2]int{{holderIndex, otherIndex}, {otherIndex, holderIndex}, {holderIndex, holderIndex}} {
		replaced := r.startDelegatedUpload()
		other := replaced.makePart(3)
		other.Content.ID += 1 << 32
		require.True(t, new(r.sendThrough(gateways[0], other)).IsSuccess())
		replaced.uploadParts(gateways[1], 3, 4)
		replaced.requireCompletion(holderIndex)
	}

	// Concurrent parts meet several renewals.
	const senderCount, partCount = 8, 4 * delegation.MaxPartCount
	long := r.createUpload(partCount)
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for number := 1 + sender; number <= partCount; number += senderCount {
				long.uploadParts(holderIndex, number)
			}
		})
	}
	senders.Wait()
	long.requireCompletion(holderIndex)
}

func TestDelegatedPartsSurviveTheirHolder(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	holder := r.storageMachines[holderIndex]
	others := slices.DeleteFunc(r.listMachines(), func(m *machine) bool { return m == holder })
	for _, m := range r.listMachines() {
		m.losesAllUnsyncedData = true
	}

	partitioned := r.startDelegatedUpload()
	r.network.blockLinks([]*machine{holder}, others)
	r.network.blockLinks(others, []*machine{holder})
	blockedAt := time.Now()
	listing := &pb.GetParts{ContentId: partitioned.decodeUploadID(), MaxParts: 10}
	result, err := r.admin.Metadata.Query(t.Context(), partitioned.getRangeKey(), &pb.Query{Operation: &pb.Query_GetParts{GetParts: listing}})
	require.NoError(t, err)
	require.Len(t, result.Parts, 2, checker.LostUpload)
	t.Logf("the recall has ended %v after the partition", time.Since(blockedAt))
	partitioned.uploadParts(otherIndex, 3)
	r.network.unblockLinks()
	partitioned.uploadParts(holderIndex, 4)
	partitioned.requireCompletion(otherIndex)
	r.waitUntilHealthy()

	// Nobody asks for these parts until the sweeper has examined their chunks.
	abandoned := r.startDelegatedUpload()
	r.stopMachines(holder)
	r.waitUntil(func() error {
		if partCount := abandoned.countCommittedParts(); partCount < 2 {
			return fmt.Errorf("%s: the leader has recalled %d parts, expected 2", checker.LostUpload, partCount)
		}
		return nil
	})
	r.startMachines(holder)
	abandoned.uploadParts(otherIndex, 3, 4)
	abandoned.requireCompletion(otherIndex)
}

// No member has run since its volume opened, one is an old image, and the holder stays away.
func TestDelegatedPartsSurviveAPowerLoss(t *testing.T) {
	r := startRollback(t, fourNodeTopologySeed)
	for _, m := range r.listMachines() {
		m.losesAllUnsyncedData = true
	}
	r.startDelegatedUpload()
	restored := r.storageMachines[2:3]
	images := r.copyDisks(restored...)
	u := r.startDelegatedUpload()
	r.stopMachines(r.listMachines()...)
	swapDisks(restored, images)
	r.startMachines(slices.Delete(r.listMachines(), len(r.metadataMachines)+holderIndex, len(r.metadataMachines)+holderIndex+1)...)
	startedAt := time.Now()
	u.uploadParts(otherIndex, 3, 4)
	u.requireCompletion(otherIndex)
	t.Logf("completed %v after the start", time.Since(startedAt))
}

// One metadata machine and a member of the upload's volume never return. With 4 copies, another member has lost its disk.
// Its timeout is real time, so it does not share the process with the other simulations.
func TestDelegatedUploadsContinueAfterAPowerLossWithDeadMachines(t *testing.T) {
	const uploadCount = 16
	for _, seed := range []uint64{fourNodeTopologySeed, fiveReplicaTopologySeed} {
		t.Run(fmt.Sprintf("replicas=%d", selectTopology(seed).replicaCount), func(t *testing.T) {
			r := startRollback(t, seed, useLongDelays)
			for _, m := range r.listMachines() {
				m.losesAllUnsyncedData = true
			}
			r.network.blockedMethod.Store(uint32(volume.RecallShards.ID))
			located, members, _ := r.startLocatedUpload()
			uploads := []*delegatedUpload{located}
			for len(uploads) < uploadCount {
				uploads = append(uploads, r.startDelegatedUpload())
			}
			members = slices.DeleteFunc(members, func(m *machine) bool { return m == r.storageMachines[otherIndex] })
			dead := []*machine{r.listRangeMachines(located.getRangeKey())[0], members[0]}
			r.stopMachines(r.listMachines()...)
			if r.countCopies() > 3 {
				erased := newDisk(false)
				require.NoError(t, copyWitnessState(members[1].disk.storage, erased.storage))
				members[1].disk = erased
			}
			r.network.blockedMethod.Store(0)

			startedAt := time.Now()
			r.startMachines(slices.DeleteFunc(r.listMachines(), func(m *machine) bool { return slices.Contains(dead, m) })...)
			for _, u := range uploads {
				u.uploadParts(otherIndex, 3, 4)
				u.requireCompletion(otherIndex)
			}
			t.Logf("%d uploads have completed within %v", len(uploads), time.Since(startedAt))
			require.Less(t, time.Since(startedAt), resumptionTimeout)
		})
	}
}

func TestRevokedDelegationEndsOnFullDisks(t *testing.T) {
	r := startRollback(t, smallTopologySeed)
	r.network.blockedMethod.Store(uint32(volume.RecallShards.ID))
	u, _, _ := r.startLocatedUpload()
	for _, m := range r.storageMachines {
		r.fillDisk(m)
	}
	r.waitUntil(func() error {
		status, err := r.getStatus()
		if err == nil && !slices.ContainsFunc(status.Checks, func(check admin.Check) bool { return check.Code == "writes_failing" }) {
			return fmt.Errorf("the cluster accepts writes: %+v", status.Checks)
		}
		return err
	})
	_, err := r.admin.Metadata.Propose(t.Context(), u.getRangeKey(), &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}})
	require.NoError(t, err)
	r.network.blockedMethod.Store(0)
	u.completion.PartETags, u.completion.Content.Size = u.completion.PartETags[:2], 2*delegatedPartSize
	require.True(t, new(r.sendThrough(otherIndex, u.completion)).IsSuccess())
}
