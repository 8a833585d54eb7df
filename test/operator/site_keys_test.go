package operator

import (
	"crypto/rand"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func startDevSites(t *testing.T, directory string, basePort int) (dev *process, a, b *testSite) {
	dev = startProcess(t, "dev", "--dir", directory, "--sites", "2", "--tls", "--metadata-nodes", "1", "--storage-nodes", "3",
		"--base-port", strconv.Itoa(basePort))
	var sites [2]*testSite
	for index, name := range devcluster.SiteNames {
		path := filepath.Join(directory, name, "cluster.json")
		waitUntil(t, path+" exists", func() bool { _, err := os.Stat(path); return err == nil })
		cluster := &devtest.Cluster{Executable: dev.Path, Cluster: &devcluster.Cluster{
			Description: decodeJSON[devcluster.Description](t, readFile(t, path)), Directory: filepath.Dir(path),
		}}
		sites[index] = &testSite{T: t, name: name, cluster: cluster, client: cluster.NewS3Client(0)}
	}
	return dev, sites[0], sites[1]
}

func TestDevPairsTwoSitesAndAPromotionResetsTheFeed(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), reservePorts(t)
	dev, a, b := startDevSites(t, directory, basePort)
	require.NotEqual(t, a.cluster.AccessKey, b.cluster.AccessKey)
	require.Equal(t, "https://127.0.0.1:"+strconv.Itoa(basePort+4*len(a.cluster.Nodes)), b.cluster.Endpoints[0])
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	a.putVersion("first", 10)
	a.requireEqualSecondary(b)
	start, err := devtest.ListChanges(t.Context(), a.client, bucket, url.Values{"cursor": {"now"}})
	require.NoError(t, err)

	stopDev(t, dev, b.cluster, syscall.SIGTERM)
	refused := startProcess(t, "dev", "--dir", directory)
	require.NotZero(t, refused.waitForExitCode())
	require.Contains(t, refused.diagnostics.String(), "add --sites 2")
	for _, s := range []*testSite{a, b} {
		require.NoError(t, os.Remove(filepath.Join(s.cluster.Directory, "cluster.json")))
	}
	dev, a, b = startDevSites(t, directory, basePort+40)
	a.runSite("demote", bucket)
	b.promoteBucket()
	b.putVersion("second", 10)
	_, err = devtest.ListChanges(t.Context(), a.client, bucket, url.Values{"cursor": {start.Cursor}})
	require.EqualError(t, err, "409 FeedNotEnabled")

	b.runSite("demote", bucket)
	a.promoteBucket()
	page, err := devtest.ListChanges(t.Context(), a.client, bucket, url.Values{"cursor": {start.Cursor}})
	require.NoError(t, err)
	require.True(t, page.IsReset, "the feed lacks what the bucket has received as a secondary")
	require.Len(t, page.Changes, 2)
	stopDev(t, dev, a.cluster, syscall.SIGTERM)
}

func (s *testSite) createKey(name string, grants ...string) *pb.AccessKey {
	created := runJSON[map[string]string](s.T, s.cluster, "key", "create", name)
	for _, bucketName := range grants {
		s.cluster.RunCommand(s, "key", "grant", created["access_key"], "--bucket", bucketName, "--actions", "read,list")
	}
	return &pb.AccessKey{Id: created["access_key"], Secret: created["secret_key"]}
}

// readWithKey returns the error of listing a bucket.
func (s *testSite) readWithKey(key *pb.AccessKey, bucketName string) error {
	client := s.cluster.NewS3Client(1, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(key.Id, key.Secret, "")
	})
	_, err := client.ListObjectsV2(s.Context(), &s3.ListObjectsV2Input{Bucket: &bucketName})
	return err
}

type importOutput struct {
	KeyCount      int `json:"key_count"`
	AccountCount  int `json:"account_count"`
	DisabledCount int `json:"disabled_count"`
	Omissions     []string
}

// copyKeys passes the export through edit.
func (s *testSite) copyKeys(target *testSite, edit func(string) string) importOutput {
	path := filepath.Join(s.TempDir(), "keys")
	s.cluster.RunCommand(s, "key", "export", "--peer", target.name, "--output", path)
	info, err := os.Stat(path)
	require.NoError(s, err)
	require.Equal(s, os.FileMode(0o600), info.Mode())
	content := string(readFile(s.T, path))
	require.NotContains(s, content, s.cluster.SecretKey)
	require.NoError(s, os.WriteFile(path, []byte(edit(content)), 0o600))
	return runJSON[importOutput](s.T, target.cluster, "key", "import", path)
}

func (s *testSite) changeAccount(change *pb.AccountChange) {
	change.AccountId = "111122223333"
	_, err := s.cluster.Admin.Metadata.CallController(s.Context(), &pb.ControlRequest{
		RequestId: []byte(rand.Text()), Operation: &pb.ControlRequest_ChangeAccount{ChangeAccount: change},
	})
	require.NoError(s, err)
}

func (s *testSite) createUserKey(userName string) *pb.AccessKey {
	user := &pb.User{Name: userName, Id: "AIDA" + strings.ToUpper(userName), Path: "/", InlinePolicies: []*pb.PolicyDocument{{
		Name: "all", Content: []byte(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}]}`),
	}}}
	s.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_ChangeIdentities{ChangeIdentities: &pb.IdentityChange{User: user}}})
	key := systemstate.NewAccessKey("")
	key.UserName, key.UserId = user.Name, user.Id
	s.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_ChangeKey{ChangeKey: &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}}}})
	return key
}

func TestImportedKeysReachOnlyLinkedBuckets(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	createBucket(t, a.client)
	for _, s := range []*testSite{a, b} {
		require.NoError(t, createNamedBucket(t, s.client, "private"))
	}
	requireFailure(t, `no bucket is linked to a site named "b"`, "key", "export", "--peer", "b", "--output", filepath.Join(t.TempDir(), "keys"),
		"--dir", a.cluster.Directory)
	a.runSite("replicate", bucket, "--to", "b")
	agent, revoked, global := a.createKey("agent", bucket, "private"), a.createKey("revoked", bucket), a.createKey("global", "*")
	local := b.createKey("local", "private")
	a.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "customer"}}})
	a.cluster.RunCommand(t, "bucket", "set", bucket, "--account", "111122223333")
	user, removedUser, deniedUser := a.createUserKey("user"), a.createUserKey("removed"), a.createUserKey("denied")
	_, err := a.client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: new(bucket), Policy: new(`{"Version": "2012-10-17", "Statement": [
		{"Effect": "Deny", "Principal": {"AWS": "arn:aws:iam::111122223333:user/denied"}, "Action": "s3:*", "Resource": "arn:aws:s3:::backups"}]}`)})
	require.NoError(t, err)

	unchanged := func(content string) string { return content }
	require.Equal(t, importOutput{KeyCount: 5, AccountCount: 1, Omissions: []string{}}, a.copyKeys(b, unchanged))
	for _, key := range []*pb.AccessKey{agent, revoked, user, removedUser} {
		require.NoError(t, b.readWithKey(key, bucket))
		requireErrorCode(t, "AccessDenied", b.readWithKey(key, "private"))
	}
	requireErrorCode(t, "AccessDenied", b.readWithKey(deniedUser, bucket))
	requireErrorCode(t, "InvalidAccessKeyId", b.readWithKey(global, bucket))

	a.cluster.RunCommand(t, "key", "revoke", revoked.Id, "--bucket", bucket)
	a.cluster.RunCommand(t, "key", "delete", removedUser.Id)
	require.Equal(t, importOutput{KeyCount: 3, AccountCount: 1, DisabledCount: 1, Omissions: []string{}}, a.copyKeys(b, unchanged))
	requireErrorCode(t, "InvalidAccessKeyId", b.readWithKey(revoked, bucket))
	requireErrorCode(t, "InvalidAccessKeyId", b.readWithKey(removedUser, bucket))
	require.NoError(t, b.readWithKey(user, bucket))

	// A file cannot replace a local key, or name a bucket without the link.
	require.Contains(t, a.copyKeys(b, strings.NewReplacer(agent.Id, local.Id).Replace).Omissions[0], "exists here")
	require.NoError(t, b.readWithKey(local, "private"))
	requireErrorCode(t, "AccessDenied", b.readWithKey(local, bucket))
	a.copyKeys(b, func(content string) string {
		buckets, rest, _ := strings.Cut(content, `"keys"`)
		return buckets + `"keys"` + strings.ReplaceAll(rest, bucket, "private")
	})
	require.Error(t, b.readWithKey(agent, "private"))
	require.Equal(t, 1, a.copyKeys(b, unchanged).AccountCount)
	require.NoError(t, b.readWithKey(agent, bucket))
}

func TestImportAfterAPromotionBringsThePolicyAndTheAccount(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	a.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "customer"}}})
	a.cluster.RunCommand(t, "bucket", "set", bucket, "--account", "111122223333")
	agent, user := a.createKey("agent", bucket), a.createUserKey("user")
	_, err := a.client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{Bucket: new(bucket),
		Policy: new(`{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:ListBucket", "Resource": "*"}}`)})
	require.NoError(t, err)
	a.requireEqualSecondary(b)
	a.runSite("demote", bucket)
	b.promoteBucket()

	unchanged := func(content string) string { return content }
	require.Empty(t, a.copyKeys(b, unchanged).Omissions)
	requireErrorCode(t, "AccessDenied", b.readWithKey(agent, bucket))

	// From now on the primary's own policy counts.
	_, err = b.client.DeleteBucketPolicy(t.Context(), &s3.DeleteBucketPolicyInput{Bucket: new(bucket)})
	require.NoError(t, err)
	a.copyKeys(b, unchanged)
	waitUntil(t, "the agent and the user can list", func() bool { return b.readWithKey(agent, bucket) == nil && b.readWithKey(user, bucket) == nil })
}

func TestQuotaOfAnImportedAccountAppliesOnlyAtThePrimary(t *testing.T) {
	a, b := startLinkedSites(t)
	a.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_Create{Create: &pb.Account{Name: "customer"}}})
	a.cluster.RunCommand(t, "bucket", "set", bucket, "--account", "111122223333")
	setQuota := func(size int64) {
		a.changeAccount(&pb.AccountChange{Change: &pb.AccountChange_UpdateSettings{UpdateSettings: &pb.AccountSettings{QuotaBytes: &size}}})
	}
	setQuota(1000)
	a.copyKeys(b, func(content string) string { return content })
	// Only the secondary keeps the quota, so it is the first to exceed it.
	setQuota(0)
	a.putVersion("former", 2000)
	waitUntil(t, "the account has reached its quota at the secondary", func() bool {
		query := &pb.AccountQuery{AccountId: "111122223333", Query: &pb.AccountQuery_GetUser{}}
		result, err := b.cluster.Admin.Metadata.QuerySystem(t.Context(), keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
		return err == nil && result.AccountRecords.GetAccount().GetIsQuotaExceeded()
	})
	// Any change of the bucket stores the limits of its account.
	b.cluster.RunCommand(t, "bucket", "set", bucket, "--quota", "1TiB")
	a.putVersion("latest", 10)
	a.runSite("wait", bucket, "--timeout", testTimeout.String())

	a.runSite("demote", bucket)
	b.promoteBucket()
	_, err := b.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("refused"), Body: makeRandomBody(10)})
	requireErrorCode(t, "QuotaExceeded", err)
}
