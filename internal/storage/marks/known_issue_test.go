package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func TestKnownIssueWitnessWithTwoFailedDisksAbstainsDespiteCurrentFiles(t *testing.T) {
	fileSystem, disks := volumefile.NewMemoryFS(), fakeDisks{1, []string{"/first", "/second", "/third", "/fourth"}}
	options := makeOptions(t, fileSystem, disks)
	options.Disks = failedFirstDisk{failedFirstDisk{disks}}
	runInBubble(t, makeOptions(t, fileSystem, fakeDisks{1, []string{"/third", "/fourth"}}), func(t *testing.T, k *Keeper) {
		require.NoError(t, registerBootNumber(t, k, 1))
	})
	options.GetClusterVersion = func() clusterversion.Version { return 0 }
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		knownissue.RequireSymptom(t, k.waitForLoad(t.Context()) != nil, "the witness abstains until the cluster serves")
	})
}
