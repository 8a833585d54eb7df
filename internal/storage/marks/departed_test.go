package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func TestBootResponseNamesDecommissionedWitnesses(t *testing.T) {
	var storageNodes []*pb.NamedAddress
	options := makeOptions(t, volumefile.NewMemoryFS(), fakeDisks{1, []string{"/"}})
	options.GetContacts = func() *pb.Contacts { return &pb.Contacts{StorageNodes: storageNodes} }
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		entry := &pb.BootEntry{StoreId: 5, Number: 1, BootId: 10, WitnessAddresses: []string{"former:1", "current:1"}}
		response, err := k.registerBoot(t.Context(), &pb.BootRequest{Entry: entry})
		require.NoError(t, err)
		require.Empty(t, response.DepartedAddresses, "the node has no contacts")

		storageNodes = []*pb.NamedAddress{{Address: "current:1"}, {Address: "added:1"}}
		response, err = k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5}, IsReadOnly: true})
		require.NoError(t, err)
		require.Equal(t, []string{"former:1"}, response.DepartedAddresses)
	})
}
