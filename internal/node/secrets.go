package node

import (
	"context"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// checkClusterKey fails if the store has a replica of the system range whose cluster key the node's secret does not
// unwrap. A replica that cannot be read is left to the store's handling of damage.
func (n *Node) checkClusterKey(store *replica.Store) error {
	location, _ := store.LocateRange(keys.MakeSystemKey())
	if location == nil {
		return nil
	}
	view, err := store.ReadReplica(context.Background(), location.Range.RangeId, 0, keys.MakeSystemKey())
	if err != nil {
		return nil
	}
	defer view.Iterator.Close()
	if state, _ := systemstate.ReadState(view); state.WrappedClusterKey != nil {
		_, err = n.credentials.GetSecret().UnwrapKey(state.WrappedClusterKey)
	}
	return err
}

// purgeFormat1Secrets removes the text of the access secrets from a migrated store, after the controller has sealed them.
func (n *Node) purgeFormat1Secrets(ctx context.Context, store *replica.Store) {
	err := store.PurgeFormat1Values(ctx, func(view statemachine.View) (bool, error) {
		state, err := systemstate.ReadState(view)
		return state.ClusterVersion >= clusterversion.Base, err
	})
	if err != nil && ctx.Err() == nil {
		n.options.Logger.Warn("purging the secrets of format 1 failed, and is repeated at the next start", "error", err)
	}
}
