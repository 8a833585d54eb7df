package metadata

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// loggedStep is a command, or without one a split at Key.
type loggedStep struct {
	Key, Command []byte
	IsSplit      bool `json:",omitzero"`
	// Digest covers the records of all ranges and the state of this one, as the release left them after the step.
	Digest uint32
}

type replayedRange struct {
	span    keys.Span
	machine statemachine.Machine
}

// replaySteps applies steps to an empty cluster, and returns the digest after each.
func replaySteps(t *testing.T, steps []loggedStep) (digests []uint32) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	var ranges []replayedRange
	addRange := func(span keys.Span, state []byte) {
		machine, err := NewMachine(span, state)
		require.NoError(t, err)
		ranges = append(ranges, replayedRange{span, machine})
	}
	for _, space := range []keys.Space{keys.SpaceSystem, keys.SpaceVolume, keys.SpaceObject} {
		addRange(space.GetSpan(), nil)
	}
	for _, step := range steps {
		index := slices.IndexFunc(ranges, func(r replayedRange) bool { return r.span.Contains(step.Key) })
		target, batch := ranges[index], db.NewIndexedBatch()
		if step.IsSplit {
			require.NoError(t, target.machine.Split(batch, step.Key))
			ranges = slices.Delete(ranges, index, index+1)
			addRange(keys.Span{Start: target.span.Start, End: step.Key}, target.machine.EncodeState())
			addRange(keys.Span{Start: step.Key, End: target.span.End}, target.machine.EncodeState())
		} else {
			_, err := target.machine.Apply(batch, step.Key, step.Command, false)
			require.NoError(t, err)
		}
		require.NoError(t, batch.Commit(pebble.NoSync))
		digest := crc32.ChecksumIEEE(target.machine.EncodeState())
		iterator, err := db.NewIter(nil)
		require.NoError(t, err)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			digest = crc32.Update(crc32.Update(digest, crc32.IEEETable, iterator.Key()), crc32.IEEETable, iterator.Value())
		}
		require.NoError(t, iterator.Close())
		digests = append(digests, digest)
	}
	return digests
}

// After an upgrade, a replica applies log entries that its peers have already applied with the previous release.
// The fixture holds the commands of that release's state machine tests, each sequence with the digests that it gave there.
func TestFormat1LogAppliesIdentically(t *testing.T) {
	compressed, err := os.ReadFile("testdata/format-1-log.json.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	var sequences map[string][]loggedStep
	require.NoError(t, json.Unmarshal(encoded, &sequences))
	require.NotEmpty(t, sequences)
	for name, steps := range sequences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index, digest := range replaySteps(t, steps) {
				require.Equal(t, steps[index].Digest, digest, "step %d, command %x", index, steps[index].Command)
			}
		})
	}
}
