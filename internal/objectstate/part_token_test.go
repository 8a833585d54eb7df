package objectstate_test

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const partTokenFloorLag = 3 * hour

func makePartToken(text string, number uint32, uploadID []byte, uptime int64) *pb.RequestToken {
	id, fingerprint := md5.Sum(fmt.Appendf(nil, "%s %d", text, number)), md5.Sum(uploadID)
	return &pb.RequestToken{
		Id: id[:], Fingerprint: fingerprint[:8], DeclaredBody: []byte{1, 0}, WindowUs: hour, StartedUptimeUs: uptime,
	}
}

type tokenUpload struct {
	key   string
	id    []byte
	parts map[uint32]*pb.Part
}

type sentPart struct {
	upload  *tokenUpload
	command *pb.Command
}

// tokenHistory sends the same commands to three stores. ordinary creates its uploads at cluster version 4, so each token
// has a record. general has packed tokens like packed, but neither the fast path nor a cache that outlasts a command.
type tokenHistory struct {
	t                         *testing.T
	random                    *rand.Rand
	ordinary, packed, general *objectstatetest.Store
	version                   clusterversion.Version
	offset                    int64
	uploads                   []*tokenUpload
	sent                      []sentPart
	generation                uint64
	// outcomeCounts has the number of parts by their error code, and under "replayed" those with an earlier outcome.
	outcomeCounts map[string]int
}

func (h *tokenHistory) listStores() []*objectstatetest.Store {
	return []*objectstatetest.Store{h.ordinary, h.packed, h.general}
}

// normalizeOutcome leaves what a gateway uses of the outcome of an UploadPart. part, unless nil, is that of the command.
func normalizeOutcome(outcome *pb.Outcome, part *pb.Part) string {
	if outcome.GetError() != nil {
		return outcome.Error.String()
	}
	if outcome.GetPart() != nil {
		part = outcome.Part
	}
	return fmt.Sprintf("%d %d %x %v %x", part.GetNumber(), part.GetSize(), part.GetMd5(), part.GetChecksum(), outcome.GetUploadId())
}

func (h *tokenHistory) applyCommand(key string, command *pb.Command) *pb.Outcome {
	command.RequiredVersion = h.version
	ordinary, general := command.CloneVT(), command.CloneVT()
	if command.GetCreateUpload() != nil {
		ordinary.RequiredVersion = clusterversion.Version4
	}
	part := command.GetCommitPart().GetPart()
	if part != nil {
		general.Precondition = &pb.Precondition{}
	}
	h.general.RecreateMachines()
	expected, actual := h.ordinary.ApplyCommand(makeKey(key), ordinary), h.packed.ApplyCommand(makeKey(key), command)
	require.Equal(h.t, normalizeOutcome(expected, part), normalizeOutcome(actual, part), "%v", command)
	require.True(h.t, actual.EqualVT(h.general.ApplyCommand(makeKey(key), general)), "%v", command)
	return actual
}

func (h *tokenHistory) chooseUpload() *tokenUpload {
	return h.uploads[len(h.uploads)-1-h.random.IntN(min(len(h.uploads), 3))]
}

// createUploads opens one or two uploads of a key, which may be new.
func (h *tokenHistory) createUploads() {
	key := fmt.Sprint("image-", h.random.IntN(len(h.uploads)+1))
	for range 1 + h.random.IntN(2) {
		h.createUpload(key)
	}
}

func (h *tokenHistory) createUpload(key string) {
	upload := &tokenUpload{key: key, parts: map[uint32]*pb.Part{}}
	command := objectstatetest.NewCreateUpload(makeTime(h.offset), &pb.Checksum{Algorithm: checksum.CRC32})
	if h.random.IntN(2) == 0 {
		command.Token = makePartToken(fmt.Sprint("create ", len(h.uploads)), 0, nil, startUptime+h.offset)
	}
	if upload.id = h.applyCommand(upload.key, command).UploadId; upload.id != nil {
		h.uploads = append(h.uploads, upload)
	}
}

func (h *tokenHistory) commitPart(upload *tokenUpload, command *pb.Command) {
	h.sent = append(h.sent, sentPart{upload, command})
	outcome, part := h.applyCommand(upload.key, command), command.GetCommitPart().Part
	switch {
	case outcome.Error != nil:
		h.outcomeCounts[outcome.Error.Code]++
	case outcome.Part != nil && string(outcome.Part.Md5) != string(part.Md5):
		h.outcomeCounts["replayed"]++
	default:
		upload.parts[part.Number] = part
	}
}

func (h *tokenHistory) newPart(number uint32) *pb.Part {
	part := objectstatetest.NewPart(number, 1+h.random.Int64N(100), startUptime+h.offset, testVolumeID)
	part.Checksum = &pb.Checksum{Algorithm: checksum.CRC32, Value: part.Md5[:4]}
	if h.random.IntN(30) == 0 {
		part.Checksum.Algorithm = checksum.CRC32C
	}
	return part
}

func (h *tokenHistory) sendNewPart() {
	upload, number := h.chooseUpload(), uint32(57+h.random.IntN(16))
	command := objectstatetest.NewCommitPart(makeTime(h.offset), upload.id, h.newPart(number))
	if h.random.IntN(10) > 0 {
		command.Token = makePartToken(fmt.Sprint(len(h.sent)), number, upload.id, startUptime+h.offset)
	}
	h.commitPart(upload, command)
}

// repeatPart sends a duplicate of an earlier command, a retry, or its token with another body or for another upload.
func (h *tokenHistory) repeatPart(earlier sentPart) {
	upload, command := earlier.upload, earlier.command.CloneVT()
	if request, choice := command.GetCommitPart(), h.random.IntN(6); choice > 0 && command.Token != nil {
		command.Time, request.Part = makeTime(h.offset), h.newPart(request.Part.Number)
		command.Token.StartedUptimeUs = startUptime + h.offset
		switch choice {
		case 1:
			command.Token.DeclaredBody[1]++
		case 2, 3:
			upload = h.chooseUpload()
			request.UploadId, command.Token.Fingerprint = upload.id, makePartToken("", 0, upload.id, 0).Fingerprint
		}
	}
	h.commitPart(upload, command)
}

func (h *tokenHistory) closeUpload() {
	upload := h.chooseUpload()
	command := objectstatetest.NewAbort(makeTime(h.offset), upload.id)
	if h.random.IntN(3) > 0 {
		var parts []*pb.Part
		for number := range uint32(80) {
			if part := upload.parts[number]; part != nil && h.random.IntN(8) > 0 {
				parts = append(parts, part)
			}
		}
		command = objectstatetest.NewComplete(makeTime(h.offset), upload.id, parts)
	}
	command.Token = makePartToken(fmt.Sprint("close ", h.random.IntN(20)), 0, upload.id, startUptime+h.offset)
	h.applyCommand(upload.key, command)
}

func (h *tokenHistory) compareRecordedOutcome(earlier sentPart, stores []*objectstatetest.Store) {
	token := earlier.command.Token.CloneVT()
	if token == nil {
		return
	}
	token.StartedUptimeUs = startUptime + h.offset
	var results []string
	for _, store := range stores {
		result := store.RunQuery(makeKey(earlier.upload.key), &pb.Query{Operation: &pb.Query_FindOutcome{FindOutcome: token}})
		results = append(results, fmt.Sprint(result.Outcome != nil, normalizeOutcome(result.Outcome, nil), result.Error))
		require.Equal(h.t, results[0], results[len(results)-1], "%v", earlier.command)
	}
}

func (h *tokenHistory) runStep() {
	if len(h.sent) == 0 {
		h.sendNewPart()
	}
	earlier := h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 40))]
	switch choice := h.random.IntN(100); {
	case choice < 48:
		h.sendNewPart()
	case choice < 66:
		h.repeatPart(earlier)
	case choice < 74:
		h.compareRecordedOutcome(earlier, h.listStores())
	case choice < 79:
		h.createUploads()
	case choice < 82:
		h.closeUpload()
	case choice < 85 && earlier.command.Token != nil:
		renewal := &pb.Command{Time: makeTime(h.offset), Operation: &pb.Command_RenewToken{RenewToken: &pb.Empty{}}}
		renewal.Token = earlier.command.Token
		h.applyCommand(earlier.upload.key, renewal)
	case choice < 91:
		h.offset += h.random.Int64N(2 * hour)
	case choice < 93:
		h.packed.RecreateMachines()
	case choice < 94:
		h.generation++
		for _, store := range h.listStores() {
			configureBucket(h.t, store, &pb.BucketConfig{
				Generation: h.generation, Quota: &pb.Quota{MaxBytes: 1, IsExceeded: h.generation%4 == 0},
			})
		}
	case choice < 96:
		for _, store := range h.listStores() {
			store.SplitRange(makeKey(earlier.upload.key))
			store.WriteOutPartLogs()
		}
	default:
		for _, store := range h.listStores() {
			advanceFloors(h.t, store, makeTime(h.offset), partTokenFloorLag)
			reclaimGarbage(h.t, store, startUptime+h.offset)
			runPass(h.t, store, makeExpiryScan(makeTime(h.offset), partTokenFloorLag))
		}
	}
}

// copyTokens returns a store that has inherited the tokens of store.
func copyTokens(t *testing.T, store *objectstatetest.Store) *objectstatetest.Store {
	successor := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	for page := (&pb.TokenPage{NextKey: makeKey("")}); len(page.NextKey) > 0; {
		scan := &pb.ScanTokens{StartSuffix: page.NextSuffix}
		page = store.RunQuery(page.NextKey, &pb.Query{Operation: &pb.Query_ScanTokens{ScanTokens: scan}}).TokenPage
		inherit := &pb.Command_InheritTokens{InheritTokens: &pb.TokenRecords{Records: page.Records}}
		applySuccessfully(t, successor, "", &pb.Command{Operation: inherit})
	}
	return successor
}

func (h *tokenHistory) checkFinalState() {
	for _, upload := range h.uploads {
		h.applyCommand(upload.key, objectstatetest.NewAbort(makeTime(h.offset), upload.id))
	}
	columns := []keys.Column{keys.ColumnPart, keys.ColumnGarbage}
	require.Equal(h.t, h.ordinary.DumpRecords(columns...), h.packed.DumpRecords(columns...))
	onDemand := configureBucket(h.t, objectstatetest.NewStore(h.t), &pb.BucketConfig{Generation: 1})
	stores := append(h.listStores(), copyTokens(h.t, h.packed), onDemand)
	for _, earlier := range h.sent {
		if token := earlier.command.Token; token != nil {
			page := h.packed.RunQuery(makeKey(earlier.upload.key), &pb.Query{Operation: &pb.Query_ScanTokens{ScanTokens: &pb.ScanTokens{Token: token}}}).TokenPage
			applySuccessfully(h.t, onDemand, "", &pb.Command{Operation: &pb.Command_InheritTokens{InheritTokens: &pb.TokenRecords{Records: page.Records}}})
		}
		h.compareRecordedOutcome(earlier, stores)
	}
	advanceFloors(h.t, h.packed, makeTime(h.offset+2*day), partTokenFloorLag)
	runPass(h.t, h.packed, makeExpiryScan(makeTime(h.offset+2*day), partTokenFloorLag))
	require.Zero(h.t, h.packed.CountRecords(keys.ColumnToken))
}

func TestPackedTokensEqualOrdinaryRecords(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Version6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			compareTokenHistories(t, version)
		})
	}
}

// compareTokenHistories begins each history at cluster version 5, and continues at finalVersion.
func compareTokenHistories(t *testing.T, finalVersion clusterversion.Version) {
	outcomeCounts, allColumns := map[string]int{}, keys.SpaceObject.GetColumns()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &tokenHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), generation: 1, outcomeCounts: outcomeCounts}
			h.version = clusterversion.Version5
			h.ordinary, h.packed, h.general = objectstatetest.NewStore(t), objectstatetest.NewStore(t), objectstatetest.NewStore(t)
			for _, store := range h.listStores() {
				configureBucket(t, store, &pb.BucketConfig{Generation: 1})
			}
			h.createUploads()
			for step := range 150 {
				if step == int(seed%3)*30 {
					h.version = finalVersion
				}
				h.runStep()
				require.Equal(t, h.general.DumpRecords(allColumns...), h.packed.DumpRecords(allColumns...))
			}
			h.checkFinalState()
		})
	}
	for _, code := range []object.Code{object.IdempotentParameterMismatch, object.NoSuchUpload, object.QuotaExceeded, object.InvalidRequest, "replayed"} {
		require.Greater(t, outcomeCounts[string(code)], 20, "%s in %v", code, outcomeCounts)
	}
}

func TestTokensOfNewPartsShareRecords(t *testing.T) {
	t.Parallel()
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	uploadID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	var parts []*pb.Part
	for number := uint32(1); number <= 128; number++ {
		parts = append(parts, objectstatetest.NewPart(number, 1, startUptime, testVolumeID))
		command := objectstatetest.NewCommitPart(makeTime(0), uploadID, parts[number-1])
		command.Token = makePartToken("token", number, uploadID, startUptime)
		applySuccessfully(t, store, "image", command)
	}
	applySuccessfully(t, store, "image", objectstatetest.NewComplete(makeTime(0), uploadID, parts))
	require.Equal(t, 2, store.CountRecords(keys.ColumnToken))
}

// Each case changes a pack of parts to which stored tokens refer.
func TestTokensOutliveTheirStoredParts(t *testing.T) {
	t.Parallel()
	now := makeTime(0)
	for name, makeCommands := range map[string]func(uploadID []byte, parts []*pb.Part) []*pb.Command{
		"replacement": func(uploadID []byte, parts []*pb.Part) []*pb.Command {
			replacement := objectstatetest.NewPart(2, 7, startUptime, testVolumeID)
			return []*pb.Command{objectstatetest.NewCommitPart(now, uploadID, replacement), objectstatetest.NewComplete(now, uploadID,
				slices.Concat(parts[:1], []*pb.Part{replacement}, parts[2:]))}
		},
		"omission": func(uploadID []byte, parts []*pb.Part) []*pb.Command {
			return []*pb.Command{objectstatetest.NewComplete(now, uploadID, parts[1:64])}
		},
		"abort": func(uploadID []byte, _ []*pb.Part) []*pb.Command {
			return []*pb.Command{objectstatetest.NewAbort(now, uploadID)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
			create := objectstatetest.NewCreateUpload(now, nil)
			create.RequiredVersion = clusterversion.Version6
			uploadID := applySuccessfully(t, store, "image", create).UploadId
			var parts []*pb.Part
			for number := uint32(1); number <= 70; number++ {
				parts = append(parts, objectstatetest.NewPart(number, 1, startUptime, testVolumeID))
				command := objectstatetest.NewCommitPart(now, uploadID, parts[number-1])
				command.Token = makePartToken("token", number, uploadID, startUptime)
				applySuccessfully(t, store, "image", command)
			}
			store.WriteOutPartLogs()
			for _, pack := range store.DumpRecords(keys.ColumnToken) {
				require.NotContains(t, pack, string(parts[0].Md5))
			}
			for _, command := range makeCommands(uploadID, parts) {
				applySuccessfully(t, store, "image", command)
			}
			reclaimGarbage(t, store, startUptime+hour)
			require.Zero(t, store.CountRecords(keys.ColumnGarbage))
			for _, holder := range []*objectstatetest.Store{store, copyTokens(t, store)} {
				for _, part := range parts {
					find := &pb.Query_FindOutcome{FindOutcome: makePartToken("token", part.Number, uploadID, startUptime)}
					require.Equal(t, part.Md5, holder.RunQuery(makeKey("image"), &pb.Query{Operation: find}).Outcome.GetPart().GetMd5())
				}
			}
		})
	}
}
