package systemstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (r *testRange) finalizeUpgrade() {
	r.isFormat1 = false
	_, err := r.applyCommand(&pb.SystemCommand{
		RequiredVersion: clusterversion.Version3, Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version3},
	})
	require.NoError(r, err)
}

func (r *testRange) initializeWithRoot() {
	request := &pb.Initialize{Settings: GetDefaultSettings(), RootKey: &pb.AccessKey{Id: "root", Secret: "12345678"}}
	_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_Initialize{Initialize: request}})
	require.NoError(r, err)
}

func newVersion3Range(t *testing.T) *testRange {
	r := newTestRange(t)
	r.finalizeUpgrade()
	r.initializeWithRoot()
	return r
}

func withRequester(keyID string, request *pb.BeginBucketChange) *pb.BeginBucketChange {
	request.Requester = &pb.BucketRequester{AccessKeyId: keyID}
	return request
}

func (r *testRange) recreateBucket(creatorKeyID string) {
	r.runChanges(withRequester("root", makeDelete()), withRequester(creatorKeyID, makeCreate("b")))
}

// listCoveringKeys returns the key ID of each grant that covers an existing bucket.
func (r *testRange) listCoveringKeys() (keyIDs []string) {
	view := r.openView(keys.SpaceSystem.GetSpan())
	accessKeys, err := ReadAccessKeys(view)
	require.NoError(r, err)
	require.NoError(r, MarkInactiveGrants(view, accessKeys))
	for _, key := range accessKeys {
		for _, grant := range key.Grants {
			if !grant.IsInactive {
				keyIDs = append(keyIDs, key.Id)
			}
		}
	}
	return keyIDs
}

func TestGrantPassesOnlyToABucketThatItsKeyCreates(t *testing.T) {
	r, create := newVersion3Range(t), withRequester("former", makeCreate("b"))
	r.addGrant("former", "create-bucket", "write")
	r.addGrant("next", "*")
	r.runChanges(create)
	r.addGrant("agent", "write")
	require.Equal(t, []string{"agent", "former"}, r.listCoveringKeys())
	r.recreateBucket("root")
	require.Empty(t, r.listCoveringKeys())
	r.recreateBucket("former")
	require.Equal(t, []string{"former"}, r.listCoveringKeys())
	r.recreateBucket("next")

	r.runChanges(create)
	_, err := r.runChange(withRequester("former", makeCreate("b")))
	require.ErrorIs(t, err, object.BucketAlreadyOwnedByYou)
	require.Equal(t, []string{"next"}, r.listCoveringKeys(), "neither a replayed nor a repeated creation binds a grant")
	deletion := withRequester("former", makeDelete())
	deletion.Requester.GrantedBucketId = new(create.NewBucketId)
	_, err = r.runChange(deletion)
	require.ErrorIs(t, err, object.AccessDenied)

	r.addGrant("former", "list")
	require.Equal(t, []string{"former[list]", "next[*]"}, r.listGrants(), "a new grant binds no action of an inactive one")
	require.Equal(t, []string{"former", "next"}, r.listCoveringKeys())
}

func TestGrantOnAnAbsentNameNeedsCreateBucket(t *testing.T) {
	r := newVersion3Range(t)
	r.addGrant("agent", "create-bucket")
	for grant, expected := range map[*pb.Grant]error{
		{Bucket: "absent", Actions: []string{"read"}}:            object.NoSuchBucket,
		{Bucket: "absent", Prefix: "p", Actions: []string{"*"}}:  object.NoSuchBucket,
		{Bucket: "b", Actions: []string{"read"}}:                 nil,
		{Bucket: object.GrantWildcard, Actions: []string{"tag"}}: nil,
	} {
		_, err := r.changeKey("", &pb.AccessKeyChange{Id: "agent", Change: &pb.AccessKeyChange_Grant{Grant: grant}})
		require.ErrorIs(t, err, expected, "%v", grant)
	}
	require.ElementsMatch(t, []string{"agent[create-bucket read]", "agent[tag]"}, r.listGrants())
}

func TestGrantOfAnEarlierFormatCoversOnlyTheBucketThatExistedAtFinalize(t *testing.T) {
	for _, isFormat1 := range []bool{true, false} {
		for _, hasBucket := range []bool{true, false} {
			r := openTestRange(t, isFormat1)
			r.initializeWithRoot()
			r.addGrant("agent", "write")
			r.addGrant("owner", "create-bucket", "write")
			if hasBucket {
				r.runChanges(makeCreate("b"))
			}
			r.finalizeUpgrade()
			if hasBucket {
				require.Equal(t, []string{"agent", "owner"}, r.listCoveringKeys())
				r.runChanges(withRequester("root", makeDelete()))
			}
			_, err := r.runChange(makeCreate("b"))
			require.ErrorIs(t, err, object.SlowDown, "a creation that was prepared before finalize would record no creator")
			r.runChanges(withRequester("root", makeCreate("b")))
			require.Empty(t, r.listCoveringKeys())
			r.recreateBucket("owner")
			require.Equal(t, []string{"owner"}, r.listCoveringKeys())
		}
	}
}

func TestTenantIsTheCreatorOrTheBucketUnlessItIsSet(t *testing.T) {
	for creatorKeyID, expected := range map[string]string{"customer": "customer", "root": "b"} {
		r := newVersion3Range(t)
		bucket, err := r.runChange(withRequester(creatorKeyID, makeCreate("b")))
		require.NoError(t, err)
		require.Equal(t, expected, object.GetTenantName(bucket))
		setTenant := func(tenant string) (string, error) {
			_, err := r.runChange(withRequester("", makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetTenant{SetTenant: tenant}})))
			stored, readErr := r.getBucket()
			require.NoError(t, readErr)
			return object.GetTenantName(stored), err
		}
		configVersion := r.beginTerm(2).ConfigVersion
		tenant, err := setTenant("acme")
		require.NoError(t, err)
		require.Equal(t, "acme", tenant)
		require.Greater(t, r.beginTerm(3).ConfigVersion, configVersion)
		_, err = setTenant("line\nbreak")
		require.ErrorIs(t, err, object.InvalidArgument)
		tenant, err = setTenant("")
		require.NoError(t, err)
		require.Equal(t, expected, tenant)
	}
}

func TestTenantChangeEvictsTheBucketAtVersion5(t *testing.T) {
	r := newVersion3Range(t)
	_, err := r.applyCommand(&pb.SystemCommand{
		RequiredVersion: clusterversion.Version5, Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version5},
	})
	require.NoError(t, err)
	_, err = r.runChange(withRequester("root", makeCreate("b")))
	require.NoError(t, err)
	knownVersion := r.beginTerm(2).ConfigVersion
	for index, tenant := range []string{"acme", "other", ""} {
		_, err := r.runChange(withRequester("", makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetTenant{SetTenant: tenant}})))
		require.NoError(t, err)
		currentVersion := r.beginTerm(uint64(3 + index)).ConfigVersion
		require.Greater(t, currentVersion, knownVersion, "tenant %q", tenant)
		changes, err := ReadAccessChanges(r.openView(keys.SpaceSystem.GetSpan()), currentVersion)
		require.NoError(t, err)
		evicted := MergeAccessChanges(changes, knownVersion, currentVersion).GetSubjects()
		require.Equal(t, []accesscache.Subject{accesscache.GetBucketSubject("b")}, evicted, "tenant %q", tenant)
		knownVersion = currentVersion
	}
}

func TestGrantsOnAReusedNameAreAmbiguous(t *testing.T) {
	for isFormat1, expected := range map[bool][]string{true: {"agent b", "owner b"}, false: {"owner b"}} {
		r := openTestRange(t, isFormat1)
		listGrants := func() (grants []string) {
			ambiguous, err := ListAmbiguousGrants(r.openView(keys.SpaceSystem.GetSpan()))
			require.NoError(t, err)
			for _, key := range ambiguous {
				for _, grant := range key.Grants {
					grants = append(grants, key.Id+" "+grant.Bucket)
				}
			}
			return grants
		}
		r.initializeWithRoot()
		r.addGrant("agent", "write")
		r.addGrant("owner", "create-bucket", "write")
		r.runChanges(makeCreate("b"))
		require.Empty(t, listGrants(), "the name was not reused")
		r.runChanges(makeDelete())
		require.Empty(t, listGrants(), "the name is unused")
		r.runChanges(makeCreate("b"))
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutSample{PutSample: &pb.TimeSample{WallUs: 1, UptimeUs: 1}}})
		require.NoError(t, err)
		r.addGrant("newer-than-the-bucket", "create-bucket", "write")
		r.finalizeUpgrade()
		require.Equal(t, expected, listGrants())
	}
}
