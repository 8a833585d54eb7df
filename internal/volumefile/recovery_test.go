package volumefile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

type shardState int

const (
	stateUnknown shardState = iota
	statePresent
	stateAbsent
)

// crashImage is a disk after a power loss, with what had been acknowledged by then.
type crashImage struct {
	fileSystem *MemoryFS
	states     map[testShard]shardState
}

// crashRecorder takes crash images before every write and sync.
type crashRecorder struct {
	mutex  sync.Mutex
	states map[testShard]shardState
	images []crashImage
}

func recordCrashes(fileSystem *MemoryFS, states map[testShard]shardState, seed uint64) *crashRecorder {
	r, random := &crashRecorder{states: states}, rand.New(rand.NewPCG(seed, 0))
	fileSystem.SetInterceptor(func(operation Operation, _ string) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if operation != OperationRead {
			for _, source := range []*rand.Rand{nil, random, random} {
				r.images = append(r.images, crashImage{fileSystem.CloneAfterCrash(source), maps.Clone(r.states)})
			}
		}
		return nil
	})
	return r
}

func (r *crashRecorder) runChange(t *testing.T, shards []testShard, target shardState, change func() error) {
	setStates := func(state shardState) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, shard := range shards {
			if r.states[shard] != target {
				r.states[shard] = state
			}
		}
	}
	setStates(stateUnknown)
	require.NoError(t, change())
	setStates(target)
}

// checkImage recovers an image, and resolves the unknown states to what it finds.
func checkImage(t *testing.T, image crashImage) {
	store := openStore(t, newTestOptions(image.fileSystem))
	defer store.Close()
	member, err := store.GetMember(testVolumeID)
	require.NoError(t, err)
	var present []testShard
	for shard, state := range image.states {
		if err := readShard(t, member, shard); err == nil {
			require.NotEqual(t, stateAbsent, state, "deleted shard %+v is back", shard)
			present = append(present, shard)
		} else {
			require.ErrorIs(t, err, object.NoSuchShard)
			require.NotEqual(t, statePresent, state, "acknowledged shard %+v is lost", shard)
		}
	}
	added := testShard{9999, 5000}
	require.NoError(t, writeShards(member, true, added))
	require.NoError(t, member.ReclaimSpace(t.Context(), skipThrottle))
	require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
	store.Close()
	requireShards(t, reopenMember(t, newTestOptions(image.fileSystem.CloneAfterCrash(nil))), append(present, added))
}

func TestCrashAtEveryOperationKeepsAcknowledgedState(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			fileSystem, random := NewMemoryFS(), rand.New(rand.NewPCG(seed, 1))
			member := createMember(t, newTestOptions(fileSystem))
			recorder := recordCrashes(fileSystem, map[testShard]shardState{}, seed)
			var live []testShard
			writeBatch := func(round int, isRepair bool) {
				var shards []testShard
				for index := range 1 + random.IntN(5) {
					shards = append(shards, testShard{10*round + index, []int{0, 50, 4096, 9000, 40_000}[random.IntN(5)]})
				}
				if round%5 == 1 {
					shards[0].size = alignedPayloadSize + 100
				}
				written := slices.Concat(shards, live[:min(1, len(live))])
				recorder.runChange(t, written, statePresent, func() error {
					if !isRepair && round%2 == 0 {
						return writeShardsTogether(t, member, written...)
					}
					return writeShards(member, isRepair, written...)
				})
				live = append(live, shards...)
			}
			for round := range 12 {
				if round == 7 {
					require.NoError(t, member.SealWrites())
				}
				writeBatch(round, round >= 7)
				if round%3 == 2 {
					deleted := live[:len(live)/2]
					recorder.runChange(t, deleted, stateAbsent, func() error { return member.DeleteShards(getIDs(deleted)) })
					live = live[len(deleted):]
					var once sync.Once
					require.NoError(t, member.ReclaimSpace(t.Context(), func(context.Context, int64) error {
						once.Do(func() { writeBatch(100+round, true) })
						return nil
					}))
				}
			}
			member.store.Close()
			require.Greater(t, len(recorder.images), 100)
			for index, image := range recorder.images {
				if index%4 == 1 { // Crash again during recovery.
					crashed := image.fileSystem.CloneAfterCrash(nil)
					nested := recordCrashes(crashed, image.states, seed)
					recovering := reopenMember(t, newTestOptions(crashed))
					require.NoError(t, recovering.LoadIndex())
					recovering.store.Close()
					for _, nestedImage := range nested.images {
						checkImage(t, nestedImage)
					}
				}
				checkImage(t, image)
			}
		})
	}
}

// buildMixedFile returns a member with every kind of record. A footer is optional.
func buildMixedFile(t testing.TB, hasFooter bool) (fileSystem *MemoryFS, member *Member, live, deleted []testShard) {
	fileSystem = NewMemoryFS()
	member = createMember(t, newTestOptions(fileSystem))
	shards := makeShards(0, 9, 300)
	require.NoError(t, writeShards(member, false, shards[:4]...))
	require.NoError(t, writeShards(member, false, shards[4:7]...))
	require.NoError(t, member.DeleteShards(getIDs(shards[:1])))
	if hasFooter {
		require.NoError(t, sealWithFooter(member))
	}
	require.NoError(t, writeShards(member, true, shards[7:]...))
	require.NoError(t, member.DeleteShards(getIDs(shards[1:2])))
	return fileSystem, member, shards[2:], shards[:2]
}

// One flipped bit costs at most one shard, is never served, and the loss is reported until repaired.
func TestFlippedBitAnywhereIsContained(t *testing.T) {
	for _, hasFooter := range []bool{false, true} {
		original, originalMember, live, _ := buildMixedFile(t, hasFooter)
		content := readFile(t, original, originalMember.path)
		for offset := range int64(len(content)) {
			// Most of the zeros are padding.
			if content[offset] == 0 && offset%61 != 0 && !slices.ContainsFunc(content[max(0, offset-4):offset], func(b byte) bool { return b != 0 }) || offset%3 == 2 {
				continue
			}
			damaged := original.CloneAfterCrash(nil)
			damaged.FlipBit(originalMember.path, offset, int(offset%8))
			member := reopenMember(t, newTestOptions(damaged))
			require.NoError(t, member.ScrubShards(t.Context(), skipThrottle))
			isReported := getInfo(t, member).IsDamaged
			lost := slices.DeleteFunc(slices.Clone(live), func(shard testShard) bool { return readShard(t, member, shard) == nil })
			require.LessOrEqual(t, len(lost), 1, "offset %d", offset)
			if len(lost) == 1 {
				require.True(t, isReported, "offset %d", offset)
				require.NoError(t, writeShards(member, true, lost...))
				requireShards(t, member, live)
			}
			member.store.Close()
		}
	}
}

func readFile(t testing.TB, fileSystem FS, path string) []byte {
	file, err := fileSystem.OpenFile(path)
	require.NoError(t, err)
	defer file.Close()
	size, _, err := file.GetSize()
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	return content
}

func overwriteFile(t testing.TB, fileSystem FS, path string, content []byte) {
	file, err := fileSystem.CreateFile(path)
	require.NoError(t, err)
	aligned := AllocateBlocks(len(content))
	copy(aligned, content)
	require.NoError(t, errors.Join(file.WriteAt([][]byte{aligned}, 0), file.Truncate(int64(len(content))), file.Close()))
}

func TestDamagedBlockLeavesTheRestOfTheShardReadable(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	shard := testShard{1, 1 << 20}
	require.NoError(t, writeShards(member, false, shard))
	fileSystem.FlipBit(member.path, findEntry(t, member, shard).getPayloadOffset()+500_000, 3)
	_, err := member.ReadShard(shard.getID(), 499_999, 2)
	require.ErrorIs(t, err, object.ShardDamaged)
	intact, err := member.ReadShard(shard.getID(), 600_000, 10)
	require.NoError(t, err)
	require.Equal(t, shard.getContent().Bytes[600_000:600_010], intact.Bytes)

	member = reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil)))
	listed, err := member.ListShards(nil, 10)
	require.NoError(t, err)
	require.True(t, listed.Shards[0].IsDamaged, "the mark survives a restart")
	require.Zero(t, getInfo(t, member).InventoryDigest)
	require.NoError(t, member.DeleteShards([]ChunkID{shard.getID()}))
	requireShards(t, member, nil)
}

func TestDamagedFooterIsRebuiltWhileServing(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	shards := makeShards(0, 400, 5000)
	require.NoError(t, writeShards(member, false, shards...))
	require.NoError(t, sealWithFooter(member))
	for index, trigger := range []func() error{
		func() error { return member.ScrubShards(t.Context(), skipThrottle) },
		func() error { return member.DeleteShards(getIDs(shards[:200])) },
		func() error { return writeShards(member, true, shards...) },
	} {
		fileSystem.FlipBit(member.path, member.file.footer.pagesOffset+BlockSize+100, 0)
		require.NoError(t, trigger())
		require.NoError(t, sealWithFooter(member))
		requireShards(t, member, shards[200*(index%2):])
	}
}

func TestZeroedRegionLosesOnlyItsRecords(t *testing.T) {
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	shards := makeShards(0, 100, 4096)
	for group := range slices.Chunk(shards, 10) {
		require.NoError(t, writeShards(member, false, group...))
	}
	content := readFile(t, fileSystem, member.path)
	clear(content[findEntry(t, member, shards[25]).offset:findEntry(t, member, shards[45]).offset])
	damaged := NewMemoryFS()
	overwriteFile(t, damaged, member.path, content)
	member = reopenMember(t, newTestOptions(damaged))
	require.True(t, getInfo(t, member).IsDamaged)
	require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
	requireShards(t, member, slices.Delete(shards, 25, 45))
}

// A client may store a copy of a member file. The search for the next record after a damaged header
// must not accept the records inside it.
func TestRecordsInsideAPayloadAreIgnored(t *testing.T) {
	source, sourceMember, _, _ := buildMixedFile(t, true)
	fileSystem := NewMemoryFS()
	member := createMember(t, newTestOptions(fileSystem))
	outer := testShard{100, len(readFile(t, source, sourceMember.path))}
	payload := outer.getContent()
	copy(payload.Bytes, readFile(t, source, sourceMember.path))
	member.WriteShard(outer.getHeader(), payload.GetSlice(), false, func(error) {})
	require.NoError(t, member.DeleteShards(nil))
	require.NoError(t, writeShards(member, false, testShard{101, 10}))
	fileSystem.FlipBit(member.path, BlockSize, 0)
	require.EqualValues(t, 1, getInfo(t, reopenMember(t, newTestOptions(fileSystem.CloneAfterCrash(nil)))).ShardCount)
}

func TestUnreadableDeviceDoesNotEmptyTheIndex(t *testing.T) {
	fileSystem := NewMemoryFS()
	shards := makeShards(0, 5, 1<<20)
	require.NoError(t, writeShards(createMember(t, newTestOptions(fileSystem)), false, shards...))
	crashed := fileSystem.CloneAfterCrash(nil)
	member := reopenMember(t, newTestOptions(crashed))
	readCount := 0
	crashed.SetInterceptor(func(operation Operation, _ string) error {
		if readCount++; operation == OperationRead && readCount > 2 {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, member.LoadIndex(), syscall.EIO)
	require.Equal(t, []uint64{testVolumeID}, member.store.GetSummary().DamagedVolumeIDs)
	crashed.SetInterceptor(nil)
	requireShards(t, member, shards)
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, member, _, _ := buildMixedFile(t, false)
	fileSystem := NewMemoryFS()
	overwriteFile(t, fileSystem, member.path, encodeFileHeader(formatVersion+1))
	require.ErrorContains(t, reopenMember(t, newTestOptions(fileSystem)).LoadIndex(), "format version 2")
}

// FuzzRecovery overwrites a part of a valid file and truncates it. Whatever remains must load, serve
// only right bytes, and accept repair.
func FuzzRecovery(f *testing.F) {
	var files [2][]byte
	var path string
	var shards []testShard
	for index := range files {
		fileSystem, member, live, deleted := buildMixedFile(f, index == 1)
		path, shards = member.path, slices.Concat(live, deleted)
		files[index] = readFile(f, fileSystem, path)
	}
	f.Add(false, uint16(0), []byte{}, uint16(0))
	f.Add(true, uint16(BlockSize+8), []byte{0xff, 0xff, 0x7f, 0}, uint16(65535))
	f.Add(true, uint16(2*BlockSize), files[1][BlockSize:2*BlockSize], uint16(65535))
	f.Add(true, uint16(4*BlockSize+4), []byte{200}, uint16(6*BlockSize+17))
	f.Add(false, uint16(3*BlockSize-trailerSize), make([]byte, 100), uint16(5*BlockSize-1))
	f.Fuzz(func(t *testing.T, hasFooter bool, offset uint16, patch []byte, size uint16) {
		content := slices.Clone(files[0])
		if hasFooter {
			content = slices.Clone(files[1])
		}
		copy(content[int(offset)%len(content):], patch)
		fileSystem := NewMemoryFS()
		overwriteFile(t, fileSystem, path, content[:min(len(content), int(size))])
		member := reopenMember(t, newTestOptions(fileSystem))
		for _, shard := range shards {
			require.Contains(t, []any{nil, object.NoSuchShard, object.ShardDamaged}, errors.Unwrap(readShard(t, member, shard)))
		}
		_, err := member.ListShards(nil, 100)
		require.NoError(t, err)
		require.NoError(t, writeShards(member, true, shards...))
		member.store.Close()
		member = reopenMember(t, newTestOptions(fileSystem))
		require.NoError(t, member.LoadIndex())
		require.NoError(t, member.ConfirmRepair(getInfo(t, member).LossCount))
		requireShards(t, member, shards)
	})
}

// FuzzRecordHeader gives the parser headers whose checksum is valid.
func FuzzRecordHeader(f *testing.F) {
	descriptor, err := testShard{1, 3}.getHeader().MarshalVT()
	require.NoError(f, err)
	for kind := range uint8(kindTrailer) + 1 {
		f.Add(kind, descriptor, []byte("abc"))
		f.Add(kind, make([]byte, 40), make([]byte, 41))
	}
	f.Fuzz(func(t *testing.T, kind uint8, descriptor, payload []byte) {
		options := newTestOptions(NewMemoryFS())
		member := (&Store{options: options}).newMember(testVolumeID, 0, true)
		var records batch
		records.addRecord(recordKind(kind), ChunkID{}, descriptor[:min(len(descriptor), maxDescriptorSize)], appendChecksums(nil, payload),
			buffer.Slice{Bytes: payload})
		segments, _ := records.encodeSegments(member.seed, BlockSize, &trailer{batchStart: BlockSize, footerOffset: BlockSize})
		overwriteFile(t, options.FS, member.path, slices.Concat(encodeFileHeader(formatVersion), slices.Concat(segments...)))
		listed, err := reopenMember(t, options).ListShards(nil, 10)
		require.NoError(t, err)
		require.LessOrEqual(t, len(listed.Shards), 1)
	})
}
