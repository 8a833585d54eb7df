package operator

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admin/recovery"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	// newestFixtureVersion is the last format in testdata. The test writes a fixture of a later one itself.
	newestFixtureVersion = clusterversion.Version5
	fixtureStorageCount  = 8
	// Objects with this prefix are encrypted with fixtureCustomerKey.
	customerKeyPrefix = "sse-c"
	// A rollback has given two versions of sharedKey one content. The first version of tracedKey has left only its trace.
	sharedKey, tracedKey = "shared-content", "traced-version"
)

var (
	updatesFixture     = flag.Bool("update-fixture", false, "replace the fixture of the latest format with one that this build writes")
	fixtureCustomerKey = bytes.Repeat([]byte{3}, 32)
)

// getFixturePaths returns the files of a fixture that writeFixture has written, which it has since format 3.
func getFixturePaths(directory string, version clusterversion.Version) (path, recordPath string) {
	prefix := filepath.Join(directory, fmt.Sprint("format-", version))
	return prefix + ".zip", prefix + ".json"
}

// format3FixtureRecord is what the clients of the fixture's cluster were told.
type format3FixtureRecord struct {
	Versions      []versionDescription
	TokenOutcomes []string
	Usage         admin.BucketUsage
	// The first versions of sharedKey and tracedKey were current at RollbackTime.
	RollbackTime    time.Time
	SharedVersionID string
	// The agent may read the prefix "manifest".
	AgentKey, AgentSecret string
	// Account is nil before format 5.
	Account *fixtureAccount
}

func writeFixtureVersions(t *testing.T, client *s3.Client) {
	// The uptime that ends a lock stands still while the fixture is stored, so its locks never expire.
	retainUntil := time.Now().AddDate(1, 0, 0)
	for index, input := range []s3.PutObjectInput{
		{Key: new("versioned"), ContentType: new("text/plain"), Metadata: map[string]string{"host": "db-1"}, Tagging: new("tier=cold")},
		{Key: new("versioned"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32},
		{Key: new("deleted/größe.txt")},
		{Key: new("compliance"), ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &retainUntil},
		{Key: new("governance"), ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: &retainUntil},
		{Key: new("legal-hold"), ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn},
	} {
		input.Bucket, input.Body = new(bucket), strings.NewReader(makeContent(*input.Key, 100+index))
		_, err := client.PutObject(t.Context(), &input)
		require.NoError(t, err)
	}
	require.NoError(t, putObject(t.Context(), client, "erasure-coded", makeContent("erasure-coded", object.SmallChunkLimit+1)))
	require.NoError(t, putObject(t.Context(), client, "empty", ""))
	uploadParts(t, client, "multipart", 4000, 2000, 10)
	completeOpenUpload(t, client)
}

func deleteVersion(t *testing.T, client *s3.Client, key, versionID string) {
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: &versionID})
	require.NoError(t, err)
}

func writeFixtureRollback(t *testing.T, cluster *devtest.Cluster) (rollbackTime time.Time, sharedVersionID string) {
	client, versionIDs := cluster.NewS3Client(0), map[string]string{}
	for _, key := range []string{sharedKey, tracedKey} {
		require.NoError(t, putObject(t.Context(), client, key, "original"))
		head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
		require.NoError(t, err)
		versionIDs[key], rollbackTime = *head.VersionId, chooseRollbackTime(t, cluster, *head.LastModified)
	}
	waitUntil(t, "the cluster time passes the rollback time", func() bool {
		return runJSON[admin.Status](t, cluster, "status").ClusterTime.After(rollbackTime)
	})
	for key := range versionIDs {
		require.NoError(t, putObject(t.Context(), client, key, "overwritten"))
	}
	cluster.RunCommand(t, "bucket", "rollback", bucket, "--prefix", sharedKey, "--to", rollbackTime.Format(time.RFC3339), "--yes")
	deleteVersion(t, client, tracedKey, versionIDs[tracedKey])
	return rollbackTime, versionIDs[sharedKey]
}

// writeFixture runs the cluster twice, so that Pebble has both tables and a log.
func writeFixture(t *testing.T, outputDirectory string) {
	options := devtest.Options{Directory: t.TempDir(), StorageNodeCount: fixtureStorageCount}
	cluster := devtest.Start(t, options)
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	writeFixtureVersions(t, client)
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "m")
	writeOnEveryPath(t, cluster.NewS3Client(0, devtest.WithCustomerKey(fixtureCustomerKey)), customerKeyPrefix,
		[]byte(makeContent(customerKeyPrefix, 1100)), devtest.WithSourceKey(fixtureCustomerKey))
	agent := runJSON[map[string]string](t, cluster, "key", "create", "agent")
	record := format3FixtureRecord{AgentKey: agent["access_key"], AgentSecret: agent["secret_key"]}
	cluster.RunCommand(t, "key", "grant", record.AgentKey, "--bucket", bucket, "--prefix", "manifest", "--actions", "read")
	cluster.RunCommand(t, "bucket", "set", bucket, "--quota", "1GiB", "--tenant", "acme")
	record.Account = writeFixtureAccount(t, cluster)
	record.RollbackTime, record.SharedVersionID = writeFixtureRollback(t, cluster)
	rotation := newSecretRotation(t, cluster)
	rotation.writeNewFile(rand.Text() + rand.Text())
	cluster.RunCommand(t, "secret", "rotate")
	rotation.renameNewFile()
	rotation.requireCompletion()
	cluster.Stop()

	cluster = devtest.Start(t, options)
	client = cluster.NewS3Client(0)
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted/größe.txt")})
	require.NoError(t, err)
	record.TokenOutcomes = sendTokenRequests(t, client)
	// This part stays with its delegation or in the part log. Those of the completed uploads are in packs.
	uploadParts(t, client, openUploadKey, 3000)
	record.Versions, record.Usage = describeVersions(t, client), runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", bucket)
	encodedRecord, err := json.MarshalIndent(record, "", "  ")
	require.NoError(t, err)
	cluster.WaitUntilHealthy(t)
	(&failureFixture{T: t, cluster: cluster}).waitUntilArchived()
	var storedBytes int64
	for _, node := range runJSON[admin.Status](t, cluster, "status").Nodes {
		storedBytes += node.StoredBytes
	}
	cluster.Stop()

	for _, name := range []string{"logs", "cluster.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, name)))
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(options.Directory)))
	require.NoError(t, writer.Close())
	path, recordPath := getFixturePaths(outputDirectory, clusterversion.Latest)
	require.NoError(t, os.WriteFile(path, archive.Bytes(), 0o644))
	require.NoError(t, os.WriteFile(recordPath, append(encodedRecord, '\n'), 0o644))
	require.Less(t, storedBytes-sumRepeatedShardBytes(t, path), int64(3*object.SmallChunkLimit), "the large chunk is stored as copies")
}

// sumRepeatedShardBytes returns the size of all shards in the fixture at path but the largest of each chunk and slot.
// A write that has stalled leaves them, because its second attempt goes to another volume.
func sumRepeatedShardBytes(t *testing.T, path string) (repeatedBytes int64) {
	type shardKey struct {
		id   volumefile.ChunkID
		slot uint32
	}
	largestSizes := map[shardKey]int{}
	visitObjectShards(t, path, func(member *volumefile.Member, chunk *pb.ChunkReference) {
		id, err := volumefile.NewChunkID(chunk.WriteId, chunk.ChunkIndex)
		require.NoError(t, err)
		content, err := member.ReadShard(id, 0, 0)
		require.NoError(t, err)
		defer content.Release()
		key := shardKey{id, member.GetSlot()}
		repeatedBytes += int64(min(largestSizes[key], len(content.Bytes)))
		largestSizes[key] = max(largestSizes[key], len(content.Bytes))
	})
	return repeatedBytes
}

func testWrittenFixture(t *testing.T, directory string, version clusterversion.Version) {
	path, recordPath := getFixturePaths(directory, version)
	expected := decodeJSON[format3FixtureRecord](t, readFile(t, recordPath))
	t.Run("in 20 years", func(t *testing.T) {
		t.Parallel()
		cluster, withOffset := startFixture(t, path, twentyYears)
		checkFormat3Fixture(t, cluster, withOffset, expected)
	})
	type starter func(*testing.T, string, time.Duration) (*devtest.Cluster, func(*s3.Options))
	starters := map[string]starter{"with all disks": startFixture, "from the archive alone": recoverFixture}
	if version >= clusterversion.MinServing && version < clusterversion.Latest {
		starters["after finalize"] = finalizeFixture
	}
	for name, startCluster := range starters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Traces expire after 30 days, so the clocks return to the day on which the fixture was written.
			cluster, withOffset := startCluster(t, path, time.Until(expected.RollbackTime.Add(time.Hour)))
			requireFailure(t, fmt.Sprintf("lost: %q", tracedKey), "bucket", "rollback", bucket, "--dir", cluster.Directory,
				"--prefix", tracedKey, "--cluster-time", expected.RollbackTime.Format(time.RFC3339), "--dry-run")
			checkFormat3Fixture(t, cluster, withOffset, expected)
			require.Subset(t, readSealedNames(t, cluster, path), []string{"erasure-coded", "compliance", customerKeyPrefix, openUploadKey})
			require.NotContains(t, readLogs(t, cluster.Nodes), "no stored cluster key opens")
		})
	}
}

// readSealedNames decrypts the object key in every shard header of the fixture with the cluster key of cluster.
func readSealedNames(t *testing.T, cluster *devtest.Cluster, path string) (names []string) {
	secret, err := clusterkey.ParseSecret(readFile(t, devcluster.GetSecretPath(cluster.Directory)))
	require.NoError(t, err)
	wrappedKey := getWrappedKey(t, cluster)
	require.True(t, clusterkey.IsRewrapped(wrappedKey))
	key, err := secret.UnwrapKey(wrappedKey)
	require.NoError(t, err)
	visitObjectShards(t, path, func(_ *volumefile.Member, chunk *pb.ChunkReference) {
		owner, err := key.OpenOwner(chunk.WriteId, chunk.Owner)
		require.NoError(t, err)
		_, name, _ := keys.RangeKey(owner.RangeKey).ParseObjectKey()
		names = append(names, string(name))
	})
	return names
}

// visitObjectShards calls visit for every shard of the fixture at path that is not of the archive.
func visitObjectShards(t *testing.T, path string, visit func(*volumefile.Member, *pb.ChunkReference)) {
	directories, err := filepath.Glob(filepath.Join(extractFixture(t, path), "storage-*", "members-*"))
	require.NoError(t, err)
	for _, directory := range directories {
		options := volumefile.Options{FS: volumefile.OSFS{}, Directory: directory, Logger: slog.Default()}
		_, err := fmt.Sscanf(filepath.Base(directory), "members-%x", &options.DiskID)
		require.NoError(t, err)
		store, err := volumefile.Open(options)
		require.NoError(t, err)
		t.Cleanup(store.Close)
		for _, member := range slices.DeleteFunc(store.ListMembers(), (*volumefile.Member).IsArchive) {
			listing, err := member.ListShards(nil, 1000)
			require.NoError(t, err)
			for _, shard := range listing.Shards {
				visit(member, shard.Header.Chunk)
			}
		}
	}
}

// finalizeFixture is startFixture for the format of a release from which this one rolls, followed by `upgrade finalize`.
func finalizeFixture(t *testing.T, path string, offset time.Duration) (*devtest.Cluster, func(*s3.Options)) {
	cluster, withOffset := startFixture(t, path, offset)
	require.NotNil(t, findCheck(runJSON[admin.Status](t, cluster, "status"), "upgrade_unfinalized"))
	require.Equal(t, clusterversion.Latest, finalizeUpgrade(t, cluster))
	require.Nil(t, findCheck(runJSON[admin.Status](t, cluster, "status"), "upgrade_unfinalized"))
	return cluster, withOffset
}

// recoverFixture is openFixture with only the storage disks of the fixture, followed by `recover`.
func recoverFixture(t *testing.T, path string, offset time.Duration) (*devtest.Cluster, func(*s3.Options)) {
	cluster, withOffset := openFixture(t, path, offset)
	directory := extractFixture(t, path)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	// The start has written a newer archive, so every disk is replaced.
	eraseHostMemory(cluster, metadataNames...)
	for _, node := range cluster.Nodes {
		for _, replaced := range listDirectories(cluster, node.Name) {
			require.NoError(t, os.RemoveAll(replaced))
			// Before format 5 the witness state is on the data disks.
			if stored := filepath.Join(directory, filepath.Base(replaced)); node.Role == "storage" {
				require.NoError(t, os.MkdirAll(stored, 0o700))
				require.NoError(t, os.Rename(stored, replaced))
			}
		}
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		waitUntil(t, node.Name+" runs", func() bool { return passesProbe(node, "live") })
	}
	require.NotEmpty(t, runJSON[recovery.Result](t, cluster, "recover").Ranges)
	cluster.RunCommand(t, "range", "resume-deletions")
	return cluster, withOffset
}

func checkFormat3Fixture(t *testing.T, cluster *devtest.Cluster, withOffset func(*s3.Options), expected format3FixtureRecord) {
	client := cluster.NewS3Client(0, withOffset)
	require.Equal(t, expected.Usage, runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", bucket))
	require.Equal(t, expected.TokenOutcomes, sendTokenRequests(t, client))
	checkFixture(t, client, expected.Versions)

	agent := s3.New(client.Options(), func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(expected.AgentKey, expected.AgentSecret, "")
	})
	requireObject(t, agent, "manifest", "manifest 1")
	_, err := getObject(t.Context(), agent, "compliance")
	require.ErrorContains(t, err, "AccessDenied")
	if expected.Account != nil {
		checkFixtureAccount(t, cluster, withOffset, expected.Account)
	}

	deleteVersion(t, client, sharedKey, expected.SharedVersionID)
	requireObject(t, client, sharedKey, "original")
	cluster.RunCommand(t, "verify", bucket)
}
