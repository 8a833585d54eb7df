package systemstate

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// raiseClusterVersion never lowers the version. The controller has checked that every node supports it.
func (t *transaction) raiseClusterVersion(version uint32) *pb.SystemResult {
	if t.state.ClusterVersion < clusterversion.Version6 && version >= clusterversion.Version6 {
		t.buildGrantIndex()
	}
	t.state.ClusterVersion = max(t.state.ClusterVersion, version)
	return t.putChangedConfig()
}

// createClusterKey keeps the key that the cluster has.
func (t *transaction) createClusterKey(wrapped []byte) *pb.SystemResult {
	if t.state.WrappedClusterKey == nil {
		t.state.WrappedClusterKey = wrapped
	}
	return t.putChangedConfig()
}

// sealAccessSecrets replaces the secrets that format 1 stored as text. It skips keys that were deleted meanwhile.
func (t *transaction) sealAccessSecrets(request *pb.SealAccessSecrets) *pb.SystemResult {
	for _, sealed := range request.GetKeys() {
		if recordKey, key := makeRecordKey(kindAccessKey, sealed.Id), (&pb.AccessKey{}); t.getRecord(recordKey, key) {
			key.Secret, key.SealedSecret = "", sealed.SealedSecret
			t.putRecord(recordKey, key)
		}
	}
	return t.putChangedConfig()
}

// putChangedConfig stores the state, and makes the nodes of an initialized cluster fetch their configuration again.
func (t *transaction) putChangedConfig() *pb.SystemResult {
	if t.state.ConfigVersion > 0 {
		t.raiseConfigVersion()
	}
	return t.putState()
}
