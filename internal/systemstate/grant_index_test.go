package systemstate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func (r *testRange) createKey(id string) {
	_, err := r.changeKey("", &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: id, Secret: "12345678"}}})
	require.NoError(r, err)
}

// The test is not parallel, because it counts allocations.
func TestBucketDeletionDecodesOnlyKeysWithAGrant(t *testing.T) {
	const keyCount = 1000
	// Version 5 has no index, and decodes the keys whose record contains the name of the bucket.
	for version, idPrefix := range map[clusterversion.Version]string{clusterversion.Version5: "key-", clusterversion.Latest: "key-b"} {
		r := newRangeAtVersion(t, version)
		// Decoding a key allocates, and the other work of a deletion does not depend on the number of keys.
		countAllocations := func() float64 {
			// With the race detector, Pebble makes one iterator in ten copy every record. Decoding would show in every run.
			counts := make([]float64, 20)
			for index := range counts {
				counts[index] = testing.AllocsPerRun(1, func() { r.runChanges(withRequester("root", makeCreate("b")), withRequester("root", makeDelete())) })
			}
			return slices.Min(counts)
		}
		initialCount := countAllocations()
		for index := range keyCount {
			r.createKey(fmt.Sprint(idPrefix, index))
		}
		require.Less(t, countAllocations()-initialCount, float64(keyCount/2), "version %d", version)
	}
}

func TestGrantIndexFollowsTheGrants(t *testing.T) {
	t.Parallel()
	r := newRangeAtVersion(t, clusterversion.Version5)
	r.runChanges(withRequester("root", makeCreate("b")))
	changeKey := func(change *pb.AccessKeyChange) {
		_, err := r.changeKey("", change)
		require.NoError(t, err)
	}
	createGrantee := func(id string) {
		r.createKey(id)
		for _, prefix := range []string{"first/", "second/"} {
			changeKey(&pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "b", Prefix: prefix, Actions: []string{"read"}}}})
		}
	}
	listIndexedIDs := func() (ids []string) {
		records, err := scanKind[pb.AccessKey](r.openView(keys.SpaceSystem.GetSpan()), kindGrantIndex)
		require.NoError(t, err)
		for _, record := range records {
			ids = append(ids, record.Id)
		}
		return ids
	}
	createGrantee("earlier")
	require.Empty(t, listIndexedIDs())
	_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version6}})
	require.NoError(t, err)
	for _, id := range []string{"deleted", "later", "revoked"} {
		createGrantee(id)
	}
	changeKey(&pb.AccessKeyChange{Id: "deleted", Change: &pb.AccessKeyChange_Delete{Delete: true}})
	for _, revocation := range [][2]string{{"later", "first/"}, {"revoked", "first/"}, {"revoked", "second/"}} {
		changeKey(&pb.AccessKeyChange{Id: revocation[0], Change: &pb.AccessKeyChange_Revoke{Revoke: &pb.Grant{Bucket: "b", Prefix: revocation[1]}}})
	}
	require.Equal(t, []string{"earlier", "later"}, listIndexedIDs())

	r.runChanges(withRequester("root", makeDelete()))
	require.Empty(t, listIndexedIDs())
	accessKeys, err := ReadAccessKeys(r.openView(keys.SpaceSystem.GetSpan()))
	require.NoError(t, err)
	for _, key := range accessKeys {
		require.Empty(t, collectGrantedNames(key.Grants), key.Id)
	}
}
