package sites

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// The checks of access take at most 1/accessPauseFactor of the time, because they read every key.
const (
	accessPauseFactor = 100
	minAccessInterval = time.Second
)

// runAccessChecks finds the secondaries that only the root key could read after a disaster.
func (m *Manager) runAccessChecks() {
	var checkedVersions [2]uint64
	for pause := minAccessInterval; m.Term.SleepFor(pause); {
		state, startedAt := m.Term.GetState(), time.Now()
		versions := [2]uint64{state.LinkChangeCount, state.Config.Version}
		if state.LinkChangeCount != 0 && versions != checkedVersions && m.refreshAgents(state) == nil && m.checkAccess(state.Config.RootKeyId) == nil {
			checkedVersions = versions
		}
		pause = max(minAccessInterval, accessPauseFactor*time.Since(startedAt))
	}
}

func (m *Manager) checkAccess(rootKeyID string) error {
	secondaries := slices.DeleteFunc(m.listAgents(), func(a *agent) bool { return !object.IsReplica(a.getAssignment().getLink()) })
	if len(secondaries) == 0 {
		return nil
	}
	var accessKeys []*pb.AccessKey
	if err := m.Term.ReadView(func(view statemachine.View) (err error) {
		accessKeys, err = systemstate.ReadAccessKeys(view)
		return err
	}); err != nil {
		return err
	}
	readers := map[string][]*pb.AccessKey{}
	for _, key := range accessKeys {
		for _, grant := range key.Grants {
			if key.Id != rootKeyID && !key.IsDisabled && authorization.IsAllowed(key, authorization.Read, grant.Bucket, grant.Prefix) {
				readers[grant.Bucket] = append(readers[grant.Bucket], key)
			}
		}
	}
	for _, a := range secondaries {
		bucket := a.getAssignment().bucket
		hasReader := bucket.AccountId != "" || len(readers[object.GrantWildcard]) > 0 ||
			slices.ContainsFunc(readers[bucket.Name], func(key *pb.AccessKey) bool { return object.GetNamedGrant(key, bucket.Name).CoversBucket(bucket) })
		a.lacksAccess.Store(!hasReader)
	}
	return nil
}
