package objectstate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var (
	newPartKey      = keys.MakeObjectKey(1, "image")
	newPartUploadID = []byte{7: 1, 15: 0}
)

func openMemoryDB(t testing.TB) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func encodeCommand(t testing.TB, command *pb.Command) []byte {
	encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
	require.NoError(t, err)
	return encoded
}

// makeNewPart returns a command with every field that a gateway sets. From cluster version 5 that includes a token.
func makeNewPart(version clusterversion.Version, number uint32) *pb.Command {
	part := &pb.Part{
		Number: number, WriteId: []byte("\x00\x0023456789abcdef"), Size: object.ChunkSize + 1, Md5: []byte("fedcba9876543210"),
		Checksum: &pb.Checksum{Algorithm: checksum.CRC32, Value: []byte("crc.")}, VolumeIds: []uint64{7, 1 << 40},
		Encryption: pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY, DataKeyIndex: 2,
	}
	var token *pb.RequestToken
	if version >= clusterversion.Version5 {
		token = &pb.RequestToken{
			Id: fmt.Appendf(nil, "%016d", number), Fingerprint: []byte("87654321"), WindowUs: 1 << 20, StartedUptimeUs: 1 << 30,
			DeclaredBody: []byte("\x0512345678"),
		}
	}
	return &pb.Command{
		Token:           token,
		Time:            &pb.CommandTime{WallUs: 1 << 50, UptimeUs: 1 << 30, ElapsedUs: 3, SignedAtUs: 1 << 49, UnverifiedOffsetUs: 5},
		Operation:       &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: newPartUploadID, Part: part}},
		RequiredVersion: version, IsRetentionBounded: true,
	}
}

// newMachineWithUpload returns a machine whose upload newPartUploadID has part 1, and the batch with its records.
func newMachineWithUpload(t testing.TB, db *pebble.DB, version clusterversion.Version) (*machine, *pebble.Batch) {
	m, batch := &machine{span: keys.SpaceObject.GetSpan(), state: &pb.ObjectRangeState{}}, db.NewIndexedBatch()
	for _, command := range []*pb.Command{
		{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 1}}},
		{Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}, RequiredVersion: version},
		makeNewPart(version, 1),
	} {
		_, err := m.Apply(batch, newPartKey, encodeCommand(t, command), false)
		require.NoError(t, err)
	}
	require.NoError(t, m.FinishEntry(batch))
	return m, batch
}

// compareWithGeneralPath applies command to two equal machines, one of which has only the generated decoder.
func compareWithGeneralPath(t *testing.T, db *pebble.DB, command []byte) (isApplied bool) {
	var machines [2]*machine
	var batches [2]*pebble.Batch
	version := clusterversion.Version2 + clusterversion.Version(len(command)%2)
	if bytes.Contains(command, []byte("00000000")) {
		version = clusterversion.Version5 // The command has a token.
	}
	for index := range machines {
		machines[index], batches[index] = newMachineWithUpload(t, db, version)
		defer batches[index].Close()
	}
	actual, expected := machines[0].beginTransaction(batches[0], newPartKey), machines[1].beginTransaction(batches[1], newPartKey)
	if isApplied = actual.tryCommitNewPart(command); isApplied {
		require.Nil(t, expected.applyEncodedCommand(command), "command %x", command)
	}
	require.NoError(t, actual.endTransaction())
	require.NoError(t, expected.endTransaction(), "command %x", command)
	for index, m := range machines {
		require.NoError(t, m.FinishEntry(batches[index]))
	}
	require.Equal(t, batches[1].Repr(), batches[0].Repr(), "command %x", command)
	require.Equal(t, machines[1].EncodeState(), machines[0].EncodeState(), "command %x", command)
	return isApplied
}

func TestNewPartPathEqualsGeneralPath(t *testing.T) {
	db, random := openMemoryDB(t), rand.New(rand.NewPCG(1, 0))
	for _, version := range []clusterversion.Version{0, clusterversion.Version3, clusterversion.Version5} {
		original := encodeCommand(t, makeNewPart(version, 2))
		require.True(t, compareWithGeneralPath(t, db, original))
		require.False(t, compareWithGeneralPath(t, db, encodeCommand(t, makeNewPart(version, 1))), "a duplicate")
		for index := range original {
			compareWithGeneralPath(t, db, original[:index])
			compareWithGeneralPath(t, db, slices.Concat(original, original[index:]))
			for _, mask := range []byte{1, 2, 4, 8, 16, 32, 64, 128, original[index], byte(random.Uint32())} {
				mutated := slices.Clone(original)
				mutated[index] ^= mask
				compareWithGeneralPath(t, db, mutated)
			}
		}
	}
	require.False(t, compareWithGeneralPath(t, db, encodeCommand(t, makeNewPart(clusterversion.Latest+1, 2))))
}

func FuzzNewPartPath(f *testing.F) {
	db := openMemoryDB(f)
	f.Add(encodeCommand(f, makeNewPart(0, 2)))
	f.Add(encodeCommand(f, makeNewPart(clusterversion.Version3, 200)))
	f.Add(encodeCommand(f, makeNewPart(clusterversion.Version5, 200)))
	f.Fuzz(func(t *testing.T, command []byte) { compareWithGeneralPath(t, db, command) })
}

func TestNewPartAllocatesNothing(t *testing.T) {
	requireNoAllocation(t, clusterversion.Version3)
	requireNoAllocation(t, clusterversion.Version5)
}

func requireNoAllocation(t *testing.T, version clusterversion.Version) {
	const partCount = 1000
	m, batch := newMachineWithUpload(t, openMemoryDB(t), version)
	defer batch.Close()
	var commands [][]byte
	for number := range uint32(partCount) {
		commands = append(commands, encodeCommand(t, makeNewPart(version, number+2)))
	}
	// The average is rounded down, so it ignores the growth of buffers.
	require.Zero(t, testing.AllocsPerRun(partCount-1, func() {
		if _, err := m.Apply(batch, newPartKey, commands[0], true); err != nil {
			t.Fatal(err)
		}
		commands = commands[1:]
	}))
}
