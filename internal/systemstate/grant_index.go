package systemstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// From cluster version 6, each bucket name in the grants of a key has a record, so that the deletion of a bucket reads no other key.
const kindGrantIndex recordKind = 72 // by bucket name, 00 and key ID: pb.AccessKey with only its ID

func makeGrantIndexKey(bucketName, keyID string) []byte {
	return makeRecordKey(kindGrantIndex, bucketName+"\x00"+keyID)
}

func collectGrantedNames(grants []*pb.Grant) map[string]bool {
	names := map[string]bool{}
	for _, grant := range grants {
		names[grant.Bucket] = true
	}
	delete(names, object.GrantWildcard)
	return names
}

// updateGrantIndex precedes the write or the deletion of the key with keyID, after which that has grants.
func (t *transaction) updateGrantIndex(keyID string, grants []*pb.Grant) {
	if t.state.ClusterVersion < clusterversion.Version6 {
		return
	}
	stored := &pb.AccessKey{}
	t.getRecord(makeRecordKey(kindAccessKey, keyID), stored)
	storedNames, names := collectGrantedNames(stored.Grants), collectGrantedNames(grants)
	for _, grant := range stored.Grants {
		if storedNames[grant.Bucket] && !names[grant.Bucket] {
			t.deleteRecord(makeGrantIndexKey(grant.Bucket, keyID))
		}
	}
	t.putGrantIndex(keyID, grants, storedNames)
}

func (t *transaction) putGrantIndex(keyID string, grants []*pb.Grant, indexedNames map[string]bool) {
	for _, grant := range grants {
		if grant.Bucket != object.GrantWildcard && !indexedNames[grant.Bucket] {
			t.putRecord(makeGrantIndexKey(grant.Bucket, keyID), &pb.AccessKey{Id: keyID})
		}
	}
}

// buildGrantIndex runs once, in the command that raises the cluster version to 6.
func (t *transaction) buildGrantIndex() {
	visitRecords(t, kindAccessKey, func(key *pb.AccessKey) { t.putGrantIndex(key.Id, key.Grants, nil) })
}

// visitGrantees calls visit, in ID order, with at least the keys that have a grant on bucketName.
func (t *transaction) visitGrantees(bucketName string, visit func(*pb.AccessKey)) {
	if t.state.ClusterVersion < clusterversion.Version6 {
		encodedName := []byte(bucketName)
		t.visitValues(makeRecordKey(kindAccessKey, ""), makeRecordKey(kindAccessKey+1, ""), func(_, value []byte) (err error) {
			if !bytes.Contains(value, encodedName) {
				return nil
			}
			key := &pb.AccessKey{}
			if err = key.UnmarshalVT(value); err == nil {
				visit(key)
			}
			return err
		})
		return
	}
	lower := makeGrantIndexKey(bucketName, "")
	visitBounds(t, lower, keys.GetPrefixEnd(lower), func(indexed *pb.AccessKey) {
		if key := (&pb.AccessKey{}); t.getRecord(makeRecordKey(kindAccessKey, indexed.Id), key) {
			visit(key)
		}
	})
}
