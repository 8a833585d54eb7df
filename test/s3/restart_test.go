package s3_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	backupWriterCount = 8
	progressTimeout   = 2 * time.Minute
)

type acknowledgedVersion struct {
	key        string
	versionID  *string
	seed, size int
}

// backupLoad writes locked versions through every gateway, and records those that are acknowledged.
type backupLoad struct {
	*fixture
	stopWriters func()

	mutex    sync.Mutex
	versions []acknowledgedVersion
	// refusals holds the 4xx answers, which no failure of a node justifies.
	refusals []error
	// successCounts has one element per writer.
	successCounts [backupWriterCount]int
}

func startBackupLoad(f *fixture) *backupLoad {
	f.requireSuccess(f.tryLockConfiguration(&types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: compliance, Years: new(int32(7))}}))
	// The writers' ranges have leaders on several nodes.
	for _, key := range []string{"host-2", "host-4", "host-6"} {
		f.splitRange(key)
	}
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	load := &backupLoad{fixture: f, stopWriters: func() {
		cancel()
		writers.Wait()
	}}
	f.Cleanup(load.stopWriters)
	for index := range backupWriterCount {
		writers.Go(func() { load.runWriter(ctx, index) })
	}
	return load
}

func (l *backupLoad) runWriter(ctx context.Context, writerIndex int) {
	var clients []*s3.Client
	for index := range l.cluster.Endpoints {
		clients = append(clients, l.cluster.NewS3Client(index, disableRetries))
	}
	for sequence := 0; ctx.Err() == nil; sequence++ {
		version := acknowledgedVersion{
			key: fmt.Sprintf("host-%d/%d", writerIndex, sequence%10), seed: sequence*backupWriterCount + writerIndex, size: []int{3000, 5000, 150_000}[sequence%3],
		}
		err := l.writeVersion(ctx, clients[(writerIndex+sequence)%len(clients)], &version, writerIndex%2 == 0)
		l.mutex.Lock()
		if err == nil {
			l.versions = append(l.versions, version)
			l.successCounts[writerIndex]++
		} else if describeError(err)[0] == '4' {
			l.refusals = append(l.refusals, err)
		}
		l.mutex.Unlock()
		time.Sleep(20 * time.Millisecond)
	}
}

func (l *backupLoad) writeVersion(ctx context.Context, client *s3.Client, version *acknowledgedVersion, isMultipart bool) error {
	data := generateBytes(version.seed, version.size)
	if !isMultipart {
		output, err := client.PutObject(ctx, l.makePut(version.key, string(data)))
		if err == nil {
			version.versionID = output.VersionId
		}
		return err
	}
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: l.bucket, Key: &version.key})
	if err != nil {
		return err
	}
	var parts []types.CompletedPart
	for index, part := range [][]byte{data[:minPartSize], data[minPartSize:]} {
		number := new(int32(index + 1))
		output, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: l.bucket, Key: upload.Key, UploadId: upload.UploadId,
			PartNumber: number, Body: bytes.NewReader(part)})
		if err != nil {
			return err
		}
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: output.ETag})
	}
	output, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: l.bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err == nil {
		version.versionID = output.VersionId
	}
	return err
}

// waitForProgress returns once every writer has stored several more versions.
func (l *backupLoad) waitForProgress(situation string) {
	l.Helper()
	l.mutex.Lock()
	initialCounts := l.successCounts
	l.mutex.Unlock()
	require.Eventually(l, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for index, count := range l.successCounts {
			if count < initialCounts[index]+8 {
				return false
			}
		}
		return true
	}, progressTimeout, 10*time.Millisecond, "writes stall %s", situation)
}

// verifyVersions reads every version that has been acknowledged so far through one gateway.
func (l *backupLoad) verifyVersions(endpointIndex int) {
	l.Helper()
	l.mutex.Lock()
	versions, refusals := l.versions, l.refusals
	l.mutex.Unlock()
	require.Empty(l, refusals)
	client := l.cluster.NewS3Client(endpointIndex, disableRetries)
	l.runConcurrently(len(versions), func(index int) error {
		version := versions[index]
		output, content, err := readObject(l.ctx, client, l.makeGet(version.key, version.versionID))
		if err != nil {
			return fmt.Errorf("version %s of %s: %w", *version.versionID, version.key, err)
		}
		if !bytes.Equal(content, generateBytes(version.seed, version.size)) || output.ObjectLockMode != types.ObjectLockModeCompliance {
			return fmt.Errorf("version %s of %s has other bytes, or lock mode %q", *version.versionID, version.key, output.ObjectLockMode)
		}
		return nil
	})
}

func TestBackupContinuesWithAnyOneProcessKilled(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	load := startBackupLoad(newFixtureIn(t, cluster, lockedBucket))
	for _, node := range cluster.Nodes {
		load.waitForProgress("with all nodes running")
		node.Kill()
		load.waitForProgress("without " + node.Name)
		if node.Name == "storage-0" {
			load.verifyVersions(1)
		}
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(t.Context()))
		cluster.WaitUntilHealthy(t)
	}
	load.stopWriters()
	load.verifyVersions(0)
}

// This cluster also has HTTPS and enough storage nodes for erasure coding.
func TestAcknowledgedVersionsSurviveKillOfAllProcesses(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{StorageNodeCount: 8, UsesTLS: true,
		ChangeSettings: func(settings *pb.Settings) { settings.RangeMaxSize = 1 << 20 }})
	checkPutChecksums(newFixtureIn(t, cluster, versionedBucket))
	f := newFixtureIn(t, cluster, lockedBucket)
	load := startBackupLoad(f)
	upload := f.openUpload("open", []byte("part"))
	first, err := f.writer.PutObject(f.ctx, f.makeConditionalPut("a", nil, new("*")), withToken("before the kill"))
	require.NoError(t, err)
	for range 2 {
		load.waitForProgress("before the kill")
		for _, node := range cluster.Nodes {
			node.SendSignal(syscall.SIGKILL)
		}
		for _, node := range cluster.Nodes {
			node.WaitForExit()
			require.NoError(t, node.Start())
		}
		for _, node := range cluster.Nodes {
			require.NoError(t, node.WaitUntilReady(t.Context()))
		}
		load.verifyVersions(0)
	}
	load.waitForProgress("after the restart")
	load.stopWriters()
	load.verifyVersions(1)

	// The fixture's connections ended with the processes.
	f.writer, f.reader = cluster.NewS3Client(2, disableRetries), cluster.NewS3Client(3, disableRetries)
	repeated, err := f.writer.PutObject(f.ctx, f.makeConditionalPut("a", nil, new("*")), withToken("before the kill"))
	require.NoError(t, err)
	require.Equal(t, first.VersionId, repeated.VersionId)
	f.expectError(403, "AccessDenied")(f.tryDelete(first.VersionId, true))
	f.requireContent("open", f.completeUpload(upload).VersionId, "part")
}
