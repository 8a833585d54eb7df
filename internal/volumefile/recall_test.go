package volumefile

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/delegation"
)

func TestRepairedMemberCannotProveThatADelegatedShardWasNeverStored(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 2*BlockSize) },
		"deleted":   os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			options, id := newTestOptions(OSFS{}), delegation.NewID(0)
			options.Directory = t.TempDir()
			member := createMember(t, options)
			require.NoError(t, writeShards(member, false, makeShards(0, 6, BlockSize)...))
			response, err := member.ReadDelegatedShards(id)
			require.NoError(t, err)
			require.Zero(t, response.DamagedIndexes)

			require.NoError(t, changeFile(member.path))
			_, _ = member.GetInfo()
			requireReported(t, member)
			member, err = member.store.CreateMember(testVolumeID, member.slot, true)
			require.NoError(t, err)
			require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
			require.False(t, getInfo(t, member).IsDamaged)
			response, err = member.ReadDelegatedShards(id)
			require.NoError(t, err)
			require.EqualValues(t, uint64(math.MaxUint64), response.DamagedIndexes)
		})
	}
}
