package controller

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/sites"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	testLinkID      = 7
	otherAccountID  = "210987654321"
	testUserARN     = "arn:aws:iam::" + testAccountID + ":user/agent"
	allowingPolicy  = `{"Statement": {"Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"}}`
	testImportedKey = "secret-key"
)

// newImportingCluster returns a cluster whose links reach neither a peer nor a range.
func newImportingCluster(t *testing.T, version clusterversion.Version) *testCluster {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The client's lookups end by their timeout.
	transport := new(rpctest.MemoryNetwork).StartEndpoint(t, "links:1").Client
	c := newClusterAtVersion(t, version)
	c.nodes[1].controller.newSiteManager = func(term *controllerTerm) *sites.Manager {
		return newSiteManager(Options{Metadata: metadataclient.New(transport, []string{"absent:1"}), Client: transport}, term)
	}
	c.setLeader(1)
	time.Sleep(5 * time.Second)
	return c
}

func (c *testCluster) createLinkedBucket(name string, role pb.LinkRole) {
	creation := &pb.CreateBucket{Link: &pb.Link{Id: testLinkID, Peer: "a", Role: role}}
	c.changeNamedBucket(name, &pb.BucketChange{Change: &pb.BucketChange_Create{Create: creation}})
}

// changeNamedBucket acts as a client.
func (c *testCluster) changeNamedBucket(name string, change *pb.BucketChange) {
	change.Name, change.RequestId = name, []byte(rand.Text())
	c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change},
		BucketRequester: &pb.BucketRequester{AccessKeyId: "client"}})
}

func (c *testCluster) importKeys(export *pb.KeyExport) *pb.KeyImportResult {
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	response, err := c.sendControlRequest(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ImportKeys{ImportKeys: export}})
	require.NoError(c, err)
	return response.KeyImport
}

// mayReadLocked evaluates GetObject on the stored records. It requires the mutex.
func (c *testCluster) mayReadLocked(keyID, bucketName string) bool {
	view, err := c.openView(keys.MakeSystemKey())
	assert.NoError(c, err)
	defer view.Iterator.Close()
	loaded, err := systemstate.ReadPrincipal(view, &pb.PrincipalName{KeyId: keyID}, 0)
	if !assert.NoError(c, err) || loaded.Key == nil || loaded.Key.IsDisabled {
		return false
	}
	principal, err := authorization.NewPrincipal(loaded, &authorization.PolicyCache{})
	assert.NoError(c, err)
	record, err := systemstate.ReadBucketHeader(view, bucketName)
	assert.NoError(c, err)
	record.Access, err = systemstate.ReadBucketAccess(view, bucketName)
	assert.NoError(c, err)
	bucket, err := authorization.NewBucket(record)
	assert.NoError(c, err)
	request := &authorization.Request{Permission: authorization.NewPermission(authorization.Read, "s3:GetObject"),
		Bucket: bucketName, Key: "image", Conditions: &policy.Conditions{}}
	return !principal.IsSuspended() && authorization.EvaluateRequest(principal, bucket, request).IsAllowed()
}

func (c *testCluster) mayRead(keyID, bucketName string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayReadLocked(keyID, bucketName)
}

// makeAccountExport returns an account with a bucket, and the user "agent", who may read. The bucket and the user's key are named like the account.
func makeAccountExport(id, name string) *pb.KeyExport {
	return &pb.KeyExport{
		Buckets: []*pb.ExportedBucket{{Name: name, LinkId: testLinkID, AccountId: id}},
		Accounts: []*pb.AccountRecords{{
			Account: &pb.Account{Id: id, Name: name, Settings: &pb.AccountSettings{QuotaBytes: new(int64), MaxBuckets: new(uint32(1)),
				MinRetentionDays: new(uint32), MaxRetentionDays: new(uint32(100)), IsSuspended: new(bool)}},
			Users: []*pb.User{{Name: "agent", Id: "AIDA1", Path: "/", InlinePolicies: []*pb.PolicyDocument{{Name: "own", Content: []byte(allowingPolicy)}}}},
			Keys:  []*pb.AccessKey{{Id: name, Secret: testImportedKey, UserName: "agent", UserId: "AIDA1"}},
		}},
	}
}

func makeBucketPolicy(effect, principal string) *pb.BucketPolicy {
	return &pb.BucketPolicy{UserIds: []*pb.Attribute{{Name: testUserARN, Value: []byte("AIDA1")}}, Document: fmt.Appendf(nil,
		`{"Statement": {"Effect": %q, "Principal": {"AWS": %q}, "Action": "s3:GetObject", "Resource": "*"}}`, effect, principal)}
}

// exportedRights describes the user with the key "acme", and the key "granted", which has no account.
type exportedRights struct {
	// own is the effect of the user's policy and the key's grant, and bucket that of the bucket's policy.
	own, bucket policy.Effect
}

func (r exportedRights) makeExport() *pb.KeyExport {
	export, grant := makeAccountExport(testAccountID, "acme"), &pb.Grant{Bucket: "acme", Actions: []string{"list"}}
	export.Keys = []*pb.AccessKey{{Id: "granted", Secret: testImportedKey, Grants: []*pb.Grant{grant}}}
	switch user := export.Accounts[0].Users[0]; r.own {
	case policy.NoEffect:
		user.InlinePolicies = nil
	case policy.Allow:
		grant.Actions = []string{"read"}
	case policy.Deny:
		user.InlinePolicies[0].Content = []byte(strings.Replace(allowingPolicy, "Allow", "Deny", 1))
	}
	export.Buckets[0].Access = &pb.BucketAccess{Policy: map[policy.Effect]*pb.BucketPolicy{
		policy.Allow: makeBucketPolicy("Allow", testUserARN), policy.Deny: makeBucketPolicy("Deny", "*")}[r.bucket]}
	return export
}

func (r exportedRights) allowsKey(keyID string) bool {
	return max(r.own, r.bucket) == policy.Allow && (keyID == "acme" || r.own == policy.Allow)
}

// Every prefix of the commands is a state in which a failure or a recovery can leave the import.
func TestNoStepOfAnImportAllowsWhatBothStatesDeny(t *testing.T) {
	var states []exportedRights
	for index := range policy.Effect(9) {
		states = append(states, exportedRights{index / 3, index % 3})
	}
	for _, role := range []pb.LinkRole{pb.LinkRole_LINK_ROLE_SECONDARY, pb.LinkRole_LINK_ROLE_PRIMARY} {
		for _, previous := range states {
			for _, next := range states {
				synctest.Test(t, func(t *testing.T) {
					c := newImportingCluster(t, clusterversion.Latest)
					c.createLinkedBucket("acme", role)
					require.Empty(t, c.importKeys(previous.makeExport()).Omissions)
					checkRights := func(*pb.SystemCommand) {
						for _, id := range []string{"acme", "granted"} {
							assert.True(t, !c.mayReadLocked(id, "acme") || previous.allowsKey(id) || next.allowsKey(id), "%v: %s from %v to %v", role, id, previous, next)
						}
					}
					c.interceptSystem.Store(&checkRights)
					c.importKeys(next.makeExport())
					c.interceptSystem.Store(nil)
					keepsDenial := role == pb.LinkRole_LINK_ROLE_PRIMARY && previous.bucket == policy.Deny
					for _, id := range []string{"acme", "granted"} {
						require.Equal(t, next.allowsKey(id) && !keepsDenial, c.mayRead(id, "acme"), "%v: %s from %v to %v", role, id, previous, next)
					}
				})
			}
		}
	}
}

func TestImportKeepsThePolicyOfALocalAccount(t *testing.T) {
	for _, exportedID := range []string{testAccountID, otherAccountID, ""} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, clusterversion.Latest)
			c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
			c.createAccount()
			rootID := c.createRootKeys(1)[0]
			c.changeNamedBucket("acme", &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}})
			export := makeAccountExport(exportedID, "acme")
			export.Buckets[0].Access = &pb.BucketAccess{Policy: makeBucketPolicy("Deny", "*")}
			export.Keys = []*pb.AccessKey{{Id: "granted", Secret: testImportedKey, Grants: []*pb.Grant{{Bucket: "acme", Actions: []string{"read"}}}}}
			require.Contains(t, fmt.Sprint(c.importKeys(export).Omissions), "access key \"granted\" is refused here")
			require.True(t, c.mayRead(rootID, "acme"))
			require.False(t, c.mayRead("granted", "acme"))

			c.changeNamedBucket("acme", &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: makeBucketPolicy("Deny", "*")}})
			export.Buckets[0].Access = nil
			require.Contains(t, fmt.Sprint(c.importKeys(export).Omissions), "keeps a policy")
			require.False(t, c.mayRead(rootID, "acme"))
		})
	}
}

func TestOneAccountDoesNotStopAnImport(t *testing.T) {
	largeDocument := &pb.PolicyDocument{Name: "v1", Content: []byte(allowingPolicy + strings.Repeat(" ", 20_000))}
	attachment := []*pb.PolicyAttachment{{Name: "policy-0"}}
	for name, test := range map[string]struct {
		change     func(*pb.AccountRecords)
		isImported bool
	}{
		"15 MiB of policies": {func(records *pb.AccountRecords) {
			for index := range 750 {
				records.Policies = append(records.Policies, &pb.ManagedPolicy{Name: fmt.Sprint("policy-", index), DefaultVersionId: "v1",
					Versions: []*pb.PolicyDocument{largeDocument}})
			}
			records.Users[0].InlinePolicies, records.Users[0].Attachments = nil, attachment
		}, true},
		"a missing policy":          {change: func(records *pb.AccountRecords) { records.Users[0].Attachments = attachment }},
		"a policy without versions": {change: func(records *pb.AccountRecords) { records.Policies = []*pb.ManagedPolicy{{Name: "empty"}} }},
		"an invalid document":       {change: func(records *pb.AccountRecords) { records.Users[0].InlinePolicies[0].Content = []byte("{") }},
		"an invalid secret":         {change: func(records *pb.AccountRecords) { records.Keys[0].Secret = "" }},
		"invalid settings":          {change: func(records *pb.AccountRecords) { records.Account.Settings.MaxRetentionDays = new(uint32) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, clusterversion.Version5)
			export, other := makeAccountExport(testAccountID, "acme"), makeAccountExport(otherAccountID, "other")
			export.Buckets, export.Accounts = append(export.Buckets, other.Buckets...), append(export.Accounts, other.Accounts...)
			for _, bucket := range export.Buckets {
				c.createLinkedBucket(bucket.Name, pb.LinkRole_LINK_ROLE_SECONDARY)
			}
			c.importKeys(export)
			require.True(t, c.mayRead("other", "other"))
			test.change(export.Accounts[0])
			export.Accounts[1].Keys = nil
			checkSize := func(command *pb.SystemCommand) { assert.LessOrEqual(t, command.SizeVT(), 8<<20) }
			c.interceptSystem.Store(&checkSize)
			require.Equal(t, test.isImported, len(c.importKeys(export).Omissions) == 0, name)
			require.Equal(t, test.isImported, c.mayRead("acme", "acme"), name)
			require.False(t, c.mayRead("other", "other"), name)
		})
	}
}

func TestInconsistentAccountOfAnEarlierImportEndsNoTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		records, term := makeAccountExport(testAccountID, "acme").Accounts[0], c.nodes[1].controller.current.Load().term
		records.Users[0].Attachments = []*pb.PolicyAttachment{{Name: "missing"}}
		_, err := term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_ImportAccess{ImportAccess: &pb.ImportAccess{Peer: "a", Account: records}}})
		require.NoError(t, err)
		_, err = c.nodes[1].GetPrincipal(c.ctx, "acme", "")
		require.ErrorIs(t, err, object.NotFound)
		_, err = c.sendControlRequest(c.ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ImportKeys{ImportKeys: &pb.KeyExport{}}})
		require.ErrorIs(t, err, object.NotFound)
		require.NoError(t, term.GetContext().Err())
	})
}

func TestImportKeepsAKeyThatWasStoredAtBothSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Version5)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
		export := makeAccountExport(testAccountID, "acme")
		c.importKeys(export)
		id := c.createRootKeys(1)[0]
		export.Accounts[0].Keys = append(export.Accounts[0].Keys, &pb.AccessKey{Id: id, Secret: testImportedKey})
		require.Contains(t, fmt.Sprint(c.importKeys(export).Omissions), "upgrade finalize")
		require.NoError(t, c.finalizeUpgrade(nil))
		require.Empty(t, c.importKeys(export).Omissions)
		require.True(t, c.mayRead(id, "acme"))
		export.Accounts[0].Keys = export.Accounts[0].Keys[:1]
		c.importKeys(export)
		require.False(t, c.mayRead(id, "acme"))
	})
}

func TestImportFollowsLoweredLimitsAndAuditsThePolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		export := makeAccountExport(testAccountID, "acme")
		export.Buckets = append(export.Buckets, &pb.ExportedBucket{Name: "second", LinkId: testLinkID, AccountId: testAccountID,
			MinRetention: &pb.RetentionPeriod{Days: 30}, Access: &pb.BucketAccess{Policy: makeBucketPolicy("Allow", testUserARN)}})
		for _, bucket := range export.Buckets {
			c.createLinkedBucket(bucket.Name, pb.LinkRole_LINK_ROLE_SECONDARY)
		}
		require.Empty(t, c.importKeys(export).Omissions)
		require.True(t, c.mayRead("acme", "acme") && c.mayRead("acme", "second"))
		export.Buckets[1].MinRetention = nil
		c.importKeys(export)
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "second"}})
		require.NoError(t, err)
		require.Nil(t, result.Buckets[0].Config.MinRetention)
		c.stopAll()
		require.Regexp(t, "bucket policy imported.*"+testUserARN, c.log.String())
	})
}

func TestSecondaryKeepsItsOwnDenyUntilTheFileHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
		c.changeNamedBucket("acme", &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: makeBucketPolicy("Deny", "*")}})
		for _, effect := range []policy.Effect{policy.Allow, policy.NoEffect} {
			require.NotEmpty(t, c.importKeys(exportedRights{policy.Allow, effect}.makeExport()).Omissions)
			require.False(t, c.mayRead("acme", "acme"))
		}
		for _, effect := range []policy.Effect{policy.Deny, policy.NoEffect} {
			require.Empty(t, c.importKeys(exportedRights{policy.Allow, effect}.makeExport()).Omissions)
		}
		require.True(t, c.mayRead("acme", "acme"))
	})
}

func (c *testCluster) setClientPolicy(stored *pb.BucketPolicy) {
	c.changeNamedBucket("acme", &pb.BucketChange{Change: &pb.BucketChange_SetPolicy{SetPolicy: stored}})
}

func TestImportWithoutChangedRightsKeepsThePolicyOfAPrimary(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Latest} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, version)
			c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_PRIMARY)
			export := exportedRights{policy.NoEffect, policy.Allow}.makeExport()
			export.Accounts[0].Keys = append(export.Accounts[0].Keys, &pb.AccessKey{Id: "deleted", Secret: testImportedKey},
				&pb.AccessKey{Id: "local", Secret: testImportedKey})
			c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: "local", Secret: testImportedKey}}})
			c.importKeys(export)
			require.True(t, c.mayRead("acme", "acme"))
			c.setClientPolicy(&pb.BucketPolicy{})
			for _, id := range []string{"deleted", "granted"} {
				c.changeKey(&pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_Delete{Delete: true}})
			}
			for range 2 {
				require.Len(t, c.importKeys(export).Omissions, 4, "three keys and the policy")
				require.False(t, c.mayRead("acme", "acme"), version)
				require.NoError(t, c.finalizeUpgrade(nil))
			}
		})
	}
}

func TestFormerPrimaryKeepsADenyWhileItsOwnKeyExceedsTheFile(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Latest} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, version)
			c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
			c.setClientPolicy(makeBucketPolicy("Deny", "*"))
			key := &pb.AccessKey{Id: "own", Secret: testImportedKey, Grants: []*pb.Grant{{Bucket: "acme", Actions: []string{"read"}}}}
			c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: key.Id, Secret: key.Secret}}})
			c.changeKey(&pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Grant{Grant: key.Grants[0]}})
			export := &pb.KeyExport{Keys: []*pb.AccessKey{key},
				Buckets: []*pb.ExportedBucket{{Name: "acme", LinkId: testLinkID, Access: &pb.BucketAccess{Policy: makeBucketPolicy("Deny", "*")}}}}
			c.importKeys(export)
			export.Keys, export.Buckets[0].Access = nil, nil
			require.Contains(t, fmt.Sprint(c.importKeys(export).Omissions), "keeps a policy")
			require.False(t, c.mayRead("own", "acme"), version)
			export.Keys = []*pb.AccessKey{key}
			c.importKeys(export)
			require.True(t, c.mayRead("own", "acme"), version)
		})
	}
}

func TestFormerPrimaryKeepsADenyWhileItsOwnKeyHasAGrantOnEveryBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
		c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: "own", Secret: testImportedKey}}})
		c.changeKey(&pb.AccessKeyChange{Id: "own", Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "*", Actions: []string{"read"}}}})
		require.True(t, c.mayRead("own", "acme"))
		export := &pb.KeyExport{
			Buckets: []*pb.ExportedBucket{{Name: "acme", LinkId: testLinkID, Access: &pb.BucketAccess{Policy: makeBucketPolicy("Deny", "*")}}}}
		c.importKeys(export)
		export.Buckets[0].Access = nil
		require.Contains(t, fmt.Sprint(c.importKeys(export).Omissions), "keeps a policy")
		require.False(t, c.mayRead("own", "acme"))
	})
}

func TestKeptDenyIsNotBoundToADeletedUser(t *testing.T) {
	for _, effect := range []string{"Allow", "Deny"} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, clusterversion.Latest)
			c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
			export, imported := makeAccountExport(testAccountID, "acme"), makeBucketPolicy(effect, testUserARN)
			imported.UserIds[0].Value, export.Buckets[0].Access = []byte("AIDADELETED"), &pb.BucketAccess{Policy: imported}
			c.importKeys(export)
			require.True(t, c.mayRead("acme", "acme"))
			c.setClientPolicy(makeBucketPolicy("Deny", testUserARN))
			for range 3 {
				c.importKeys(export)
				require.False(t, c.mayRead("acme", "acme"), effect)
			}
		})
	}
}

func TestImportKeepsADenyThatIsSetWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
		c.importKeys(exportedRights{policy.Allow, policy.NoEffect}.makeExport())
		// The client's change precedes the import's one, which has been computed already.
		var hasSetPolicy bool
		setPolicy := func(command *pb.SystemCommand) {
			if begin := command.GetBeginBucketChange(); begin.GetChange().GetSetPolicy() != nil && !hasSetPolicy {
				hasSetPolicy = true
				earlier := command.CloneVT()
				earlier.GetBeginBucketChange().Requester = &pb.BucketRequester{AccessKeyId: "client"}
				earlier.GetBeginBucketChange().Change = &pb.BucketChange{Name: "acme", RequestId: []byte("client"),
					Change: &pb.BucketChange_SetPolicy{SetPolicy: makeBucketPolicy("Deny", "*")}}
				encoded, _ := earlier.MarshalVT()
				_, err := c.applyCommand(keys.MakeSystemKey(), encoded)
				assert.NoError(t, err)
			}
		}
		c.interceptSystem.Store(&setPolicy)
		c.importKeys(exportedRights{policy.Allow, policy.Allow}.makeExport())
		require.True(t, hasSetPolicy)
		require.False(t, c.mayRead("acme", "acme"))
	})
}

func TestExportHasThePolicyOfAnAccountsUnlinkedBucket(t *testing.T) {
	var export *pb.KeyExport
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		c.createAccount()
		c.createLinkedBucket("linked", pb.LinkRole_LINK_ROLE_PRIMARY)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_NONE)
		for _, name := range []string{"linked", "acme"} {
			c.changeNamedBucket(name, &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}})
		}
		c.setClientPolicy(makeBucketPolicy("Deny", testUserARN))
		export = c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ExportKeys{ExportKeys: "a"}}).KeyExport
	})
	export.Accounts = makeAccountExport(testAccountID, "acme").Accounts
	for _, role := range []pb.LinkRole{pb.LinkRole_LINK_ROLE_SECONDARY, pb.LinkRole_LINK_ROLE_NONE} {
		synctest.Test(t, func(t *testing.T) {
			c := newImportingCluster(t, clusterversion.Latest)
			c.createLinkedBucket("linked", pb.LinkRole_LINK_ROLE_SECONDARY)
			c.createLinkedBucket("acme", role)
			earlier := makeAccountExport(testAccountID, "linked")
			earlier.Accounts[0].Users, earlier.Accounts[0].Keys = nil, nil
			earlier.Accounts[0].Account.Settings.MaxBuckets = new(uint32(2))
			c.importKeys(earlier)
			c.changeNamedBucket("acme", &pb.BucketChange{Change: &pb.BucketChange_SetAccountId{SetAccountId: testAccountID}})
			c.importKeys(export)
			require.True(t, c.mayRead("acme", "linked"))
			require.False(t, c.mayRead("acme", "acme"), role)
		})
	}
}

func TestImportedKeyThatBecomesTheRootKeyStaysInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newImportingCluster(t, clusterversion.Latest)
		c.createLinkedBucket("acme", pb.LinkRole_LINK_ROLE_SECONDARY)
		export := exportedRights{own: policy.Allow}.makeExport()
		export.Keys[0].ExpiresAtUs = time.Now().Add(time.Hour).UnixMicro()
		c.importKeys(export)
		c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: "granted", Secret: testImportedKey, ReplacesRoot: true}}})
		export.Keys = nil
		c.importKeys(export)
		require.True(t, c.mayRead("granted", "acme"))
		principal, err := c.nodes[1].GetPrincipal(c.ctx, "granted", "")
		require.NoError(t, err)
		require.Zero(t, principal.Key.ExpiresAtUs)
	})
}
