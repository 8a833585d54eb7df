package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestAdminTokenReadsButChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	createBucket(t, cluster.NewS3Client(0))
	token, tokenFile := cluster.RunCommand(t, "admin-token"), filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, token, 0o600))
	adminURL := cluster.GetNode("storage-0").AdminURL
	addFlags := func(command string) []string {
		return append(strings.Fields(command), "--admin-url", adminURL, "--token-file", tokenFile)
	}
	for command, expected := range map[string]string{
		"status": "controller on", "node list": "storage-2", "disk list": "storage-2", "range list --bucket " + bucket: bucket,
		"key list --json": cluster.AccessKey, "bucket show " + bucket: bucket, "settings": "us-east-1",
		"bucket list": bucket, "bucket usage --json " + bucket: `"complete": true`,
	} {
		p := startProcess(t, addFlags(command)...)
		p.requireSuccess(t)
		require.Contains(t, p.output.String(), expected)
	}
	requireFailure(t, "--secret-file", addFlags("settings --region other")...)

	client := &admin.TokenClient{URL: adminURL, Token: strings.TrimSpace(string(token))}
	keys, err := admin.Inspector{Reader: client}.ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Empty(t, keys[0].Secret+string(keys[0].SealedSecret))
	for _, request := range []*pb.ControlRequest{
		{Operation: &pb.ControlRequest_Initialize{Initialize: &pb.Initialize{}}},
		{Operation: &pb.ControlRequest_Heartbeat{Heartbeat: &pb.Heartbeat{}}},
		{Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: &pb.AccessKeyChange{}}},
	} {
		_, err := client.CallController(t.Context(), request)
		require.ErrorContains(t, err, "403")
	}
	_, err = client.QuerySystem(t.Context(), nil, &pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}})
	require.ErrorContains(t, err, "403")

	_, err = client.QuerySystem(t.Context(), nil, &pb.SystemQuery{IncludesTags: true, Operation: &pb.SystemQuery_GetBucket{GetBucket: bucket}})
	require.ErrorContains(t, err, "403")

	cluster.GetNode("metadata-0").Kill()
	require.Contains(t, string(requireFailure(t, "503", addFlags("status")...)), "controller_unavailable")
	require.NoError(t, os.WriteFile(tokenFile, []byte("wrong"), 0o600))
	requireFailure(t, "401", addFlags("status")...)
}
