package operator

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// getDataKeyIndex returns that of the first part of an object.
func (o *failureFixture) getDataKeyIndex(key string) uint32 {
	buckets, err := o.cluster.Admin.Metadata.QuerySystem(o.Context(), keys.MakeSystemKey(),
		&pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: bucket}})
	require.NoError(o, err)
	result, err := o.cluster.Admin.Metadata.Query(o.Context(), keys.MakeObjectKey(buckets.Buckets[0].Id, key),
		&pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{MaxParts: 1}}})
	require.NoError(o, err)
	return result.Parts[0].DataKeyIndex
}

func TestStorageNodesAloneRecoverEveryDataKey(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	objectKeys := []string{"old", "first", "second"}
	// One node misses the second rotation, and so has a wrapped key that lacks the last data key.
	for index, flags := range [][]string{nil, {"--skip-absent-nodes"}} {
		if flags != nil {
			killNodes(d.cluster, "storage-1")
		}
		rotation := newSecretRotation(t, d.cluster)
		rotation.writeNewFile(rand.Text())
		output := d.cluster.RunCommand(t, append([]string{"secret", "rotate"}, flags...)...)
		require.Contains(t, string(output), "New objects have a new data key")
		rotation.renameNewFile()
		d.putObject(objectKeys[index+1])
	}
	agent := runJSON[struct {
		AccessKey string `json:"access_key"`
	}](t, d.cluster, "key", "create", "agent")
	d.waitUntilArchived()

	killNodes(d.cluster, "storage-0", "storage-2", "storage-3")
	eraseNodes(t, d.cluster, append(slices.Clone(metadataNames), "storage-0")...)
	startNodes(t, d.cluster, "storage-2", "storage-3", "storage-1")
	d.runRecover()
	d.requireRecovered()
	for index, key := range objectKeys {
		require.EqualValues(t, index, d.getDataKeyIndex(key))
		for gatewayIndex := range storageNames {
			requireObject(t, d.cluster.NewS3Client(gatewayIndex), key, key)
		}
	}
	require.Zero(t, d.getDataKeyIndex("upload"), "the part of an open upload keeps its key")
	require.EqualValues(t, 2, d.getDataKeyIndex("after"))
	require.Contains(t, string(d.cluster.RunCommand(t, "key", "list")), agent.AccessKey)
	d.cluster.RunCommand(t, "verify", bucket)
}

func TestRotationBeforeFinalizationGetsItsDataKeyAfterwards(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Directory: extractFixture(t, "testdata/format-4.zip")})
	cluster.WaitUntilHealthy(t)
	rotation := newSecretRotation(t, cluster)
	rotation.writeNewFile(rand.Text())
	require.Contains(t, string(cluster.RunCommand(t, "secret", "rotate")), "until `rangestore upgrade finalize`")
	rotation.renameNewFile()
	rotation.requireCompletion()
	require.Equal(t, 1, clusterkey.DescribeDataKeys(getWrappedKey(t, cluster)).Count)

	cluster.RunCommand(t, "upgrade", "finalize")
	rotation.requireCompletion()
	require.Equal(t, 1, clusterkey.DescribeDataKeys(getWrappedKey(t, cluster)).ActiveIndex)
	cluster.RunCommand(t, "verify", bucket)
}
