package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// An answer without IsUnregistered ends the effect of --destroyed-storage-nodes, which an erased node needs in order to join.
func TestBootResponseIsUnregisteredUntilTheClusterVersionIsKnown(t *testing.T) {
	for version, expected := range map[clusterversion.Version]bool{0: true, clusterversion.Latest: false} {
		options := makeOptions(t, volumefile.NewMemoryFS(), fakeDisks{1, []string{"/disk"}})
		options.GetClusterVersion = func() clusterversion.Version { return version }
		runInBubble(t, options, func(t *testing.T, k *Keeper) {
			response, err := k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 1}, IsReadOnly: true})
			require.NoError(t, err)
			require.Equal(t, expected, response.IsUnregistered, "cluster version %d", version)
		})
	}
}
