package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

var dateHistoryCount = flag.Int("date-histories", 1000, "number of random histories in TestChangedContentPassesNoDateCondition")

// firstVersion6Seed is the seed from which the histories of a new cluster run at cluster version 6.
const firstVersion6Seed = 1 << 30

// dateOmission is a part of the date rules that a history leaves out.
type dateOmission string

const (
	omitNothing          dateOmission = ""
	omitReservation      dateOmission = "a recovery uses only the archived dates"
	omitReservedAhead    dateOmission = "a reservation ends at the present"
	omitReservedSteps    dateOmission = "a reservation has no retired dates"
	omitLostDates        dateOmission = "a rebuilt range retires no dates"
	omitSharedSurvivors  dateOmission = "a rebuilt range shares no surviving date"
	omitEarlierRecovery  dateOmission = "a recovery replaces the dates of the previous one"
	omitRepeatedOwnDates dateOmission = "a step back shares no own date"
	omitShortOverlaps    dateOmission = "stops and steps forward retire no dates"
	omitRecentTraces     dateOmission = "a deletion without versioning leaves no trace"
	omitOldSharing       dateOmission = "a version from below cluster version 4 has a unique date"
	omitOldChanges       dateOmission = "a version from below cluster version 4 has never been promoted"
)

// dateObservation is a date that a client has received while the key had the content of that size.
type dateObservation struct {
	date, content int64
	// isLastModified is false for the Date header.
	isLastModified bool
}

// dateWrite has the seconds in which the write of a version began and was committed.
type dateWrite struct{ start, commit int64 }

// dateModel drives the real time rules, range state machine and date conditions through the history of one key.
type dateModel struct {
	t        *testing.T
	omission dateOmission
	version  clusterversion.Version
	// now is the controller's time, and reserved what the storage nodes have synced.
	now      *pb.TimeSample
	reserved *pb.DateLedger
	// staleTime, unless nil, is the time of a leader that has not learned of a confirmation, until staleEndUptime.
	staleTime      *pb.TimeSample
	staleEndUptime int64
	// stampError is how far the bounds of the next commit time are from the cluster time.
	stampError int64

	store *objectstatetest.Store
	log   []objectstatetest.Request
	// The archive has this many commands of the range, and this sample.
	archivedCount  int
	archivedSample *pb.TimeSample
	epoch          uint64
	// carriesTime means that a gateway keeps running during a recovery.
	carriesTime bool

	bucketID, generation uint64
	// storedUptime is that of a sample that the controller has certainly committed.
	storedUptime int64
	lastContent  int64
	observations []dateObservation
	// writes has the versions of the key by their content.
	writes map[int64]dateWrite
}

func newDateModel(t *testing.T, version clusterversion.Version, versioning pb.Versioning) *dateModel {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	m := &dateModel{t: t, version: version, now: clustertime.MakeInitialSample(start, 1), store: objectstatetest.NewStore(t), bucketID: 1}
	m.writes = map[int64]dateWrite{}
	m.setVersioning(versioning)
	m.advanceTime(time.Minute)
	m.archiveRange()
	m.archiveSample()
	return m
}

func (m *dateModel) advanceTime(duration time.Duration) {
	m.now = clustertime.ExtrapolateSample(m.now, m.now.UptimeUs+duration.Microseconds())
	m.reserveDates()
}

func (m *dateModel) reserveDates() {
	if m.version < clusterversion.Version5 {
		return
	}
	clustertime.StartLedger(m.now)
	// The last renewal of a lease can be 24 s old.
	renewal := clustertime.ExtrapolateSample(m.now, m.now.UptimeUs-(24*time.Second).Microseconds())
	if m.omission == omitReservedAhead {
		renewal.WallUs -= clustertime.ReservationLead.Microseconds()
	}
	reservation := clustertime.MakeReservation(renewal)
	if m.omission == omitReservedSteps {
		reservation.Retired = nil
	}
	m.reserved = clustertime.MergeLedgers(m.reserved, reservation)
}

func (m *dateModel) confirmClock(step time.Duration) {
	m.staleTime, m.staleEndUptime = m.now.CloneVT(), m.now.UptimeUs+clustertime.MaxTimeAge.Microseconds()
	m.now.UptimeUs++
	m.storedUptime = m.now.UptimeUs
	clustertime.ConfirmSample(m.now, m.now.WallUs+step.Microseconds(), true)
	m.reserveDates()
}

// restartCluster resumes from a stored sample that is lag older than the last request.
func (m *dateModel) restartCluster(lag, clockStep time.Duration) {
	clockWall := m.now.WallUs + clockStep.Microseconds()
	lag = min(lag, time.Duration(m.now.UptimeUs-m.storedUptime)*time.Microsecond)
	m.storedUptime = m.now.UptimeUs + 1
	m.now.WallUs, m.now.UptimeUs, m.staleTime = m.now.WallUs-lag.Microseconds(), m.now.UptimeUs+1, nil
	clustertime.ResumeAfterStop(m.now, clockWall)
	m.reserveDates()
}

func (m *dateModel) archiveRange()  { m.archivedCount = len(m.log) }
func (m *dateModel) archiveSample() { m.archivedSample = m.now.CloneVT() }

// recoverCluster rebuilds the system range, the object range or both from the archive.
func (m *dateModel) recoverCluster(losesSample, losesRange bool, clockStep time.Duration) {
	m.staleTime = nil
	if losesRange {
		m.log, m.store = m.log[:m.archivedCount], objectstatetest.NewStore(m.t)
		for _, request := range m.log {
			m.store.ApplyRequest(request)
		}
		m.epoch += 1 << 32
		mark := &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: m.epoch}}
		m.appendCommand(testName.Key, &pb.Command{RequiredVersion: clusterversion.Version3, Operation: mark})
	}
	query := &pb.Query{Operation: &pb.Query_InspectRange{InspectRange: &pb.InspectRange{}}}
	inspection := m.store.RunQuery(m.makeKey(""), query).Inspection
	if losesSample {
		clockWall := m.now.WallUs + clockStep.Microseconds()
		carried := &pb.CarriedTime{WallUs: m.now.WallUs, UnverifiedOffsetUs: m.now.UnverifiedOffsetUs, Epoch: m.now.Epoch}
		m.now = m.archivedSample.CloneVT()
		m.now.UptimeUs++
		if m.carriesTime {
			clustertime.ResumeFromCarriedTimes(m.now, []*pb.CarriedTime{carried})
		} else {
			clustertime.ResumeAfterStop(m.now, clockWall)
		}
		clustertime.ResumeAfterRecovery(m.now, nil, inspection.Sample, 0)
		if m.omission != omitReservation {
			clustertime.AddReservedDates(m.now, m.reserved)
		}
		m.storedUptime = m.now.UptimeUs
		m.reserveDates()
	}
	if losesRange {
		m.reconcileRange(inspection.Recovery)
	}
}

func (m *dateModel) reconcileRange(recovery *pb.RangeRecovery) {
	switch m.omission {
	case omitSharedSurvivors:
		recovery.LossStartUptimeUs = m.now.UptimeUs + time.Minute.Microseconds()
	case omitEarlierRecovery:
		recovery.RetiredDates = nil
	}
	request := &pb.ReconcileRange{Epoch: m.epoch, LastVolumeId: 1, FloorLagUs: testCommitFloor.Microseconds()}
	if m.omission != omitLostDates {
		request.RetiredDates = clustertime.RetireLostDates(m.now, recovery)
	}
	require.Nil(m.t, m.applyCommand(testName.Key, &pb.Command{Operation: &pb.Command_ReconcileRange{ReconcileRange: request}}).Error)
	m.applyCommand(testName.Key, &pb.Command{Operation: &pb.Command_ResumeDeletions{ResumeDeletions: m.epoch}})
}

func (m *dateModel) makeKey(objectKey string) keys.RangeKey {
	return keys.MakeObjectKey(m.bucketID, objectKey)
}

func (m *dateModel) appendCommand(objectKey string, command *pb.Command) *pb.Outcome {
	m.log = append(m.log, objectstatetest.NewRequest(m.t, m.makeKey(objectKey), command))
	return m.store.ApplyRequest(m.log[len(m.log)-1])
}

func (m *dateModel) applyCommand(objectKey string, command *pb.Command) *pb.Outcome {
	command.Time, command.RequiredVersion = &pb.CommandTime{WallUs: m.now.WallUs, UptimeUs: m.now.UptimeUs}, m.version
	if m.version < clusterversion.Version4 {
		return m.appendCommand(objectKey, command)
	}
	leader, sampleUptime := m.now, m.now.UptimeUs
	if m.staleTime != nil && m.now.UptimeUs < m.staleEndUptime && m.version >= clusterversion.Version5 {
		leader, sampleUptime = clustertime.ExtrapolateSample(m.staleTime, m.now.UptimeUs), m.staleTime.UptimeUs
	}
	command.CommitTime = &pb.CommitTime{
		SampleUptimeUs: sampleUptime, LatestUptimeUs: leader.UptimeUs + m.stampError, ChecksLegacyDates: true,
		EarliestWallUs: leader.WallUs - m.stampError, LatestWallUs: leader.WallUs + m.stampError,
	}
	if deletion := command.GetDeleteObject(); deletion != nil {
		deletion.ListsDeletedDate = true
	}
	return m.appendCommand(objectKey, command)
}

func (m *dateModel) setVersioning(versioning pb.Versioning) {
	m.generation++
	config := &pb.BucketConfig{Generation: m.generation, Versioning: versioning}
	m.applyCommand("", &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
}

// replaceBucket gives the name to a new bucket. Like the controller, it waits for the end of an overlap and for the archive.
func (m *dateModel) replaceBucket(versioning pb.Versioning) {
	m.advanceTime(clustertime.GetRemainingOverlap(m.now))
	m.bucketID++
	m.setVersioning(versioning)
	m.advanceTime(3 * time.Second)
	m.storedUptime = m.now.UptimeUs - time.Second.Microseconds()
	m.archiveRange()
}

func (m *dateModel) makePart() *pb.Part {
	m.lastContent++
	return objectstatetest.NewPart(1, m.lastContent, m.now.UptimeUs, 1)
}

// putObject returns the LastModified in whole seconds.
func (m *dateModel) putObject() int64 { return m.startPut()() }

// startPut returns a function that commits a PutObject which begins now.
func (m *dateModel) startPut() (commit func() int64) {
	put := objectstatetest.NewPut(nil, m.makePart(), nil)
	if m.version >= clusterversion.Version4 {
		put.GetPutObject().StartedAtUs, put.GetPutObject().IsShortTransfer = m.now.WallUs, true
	}
	return func() int64 { return m.commitVersion(put, put.GetPutObject().StartedAtUs) }
}

// commitVersion returns the LastModified in whole seconds.
func (m *dateModel) commitVersion(command *pb.Command, startedAt int64) int64 {
	version := m.applyCommand(testName.Key, command).Version
	if _, isRepeated := m.writes[version.GetSize()]; m.version >= clusterversion.Version6 && !isRepeated {
		m.writes[version.GetSize()] = dateWrite{truncateDate(startedAt), truncateDate(command.CommitTime.LatestWallUs)}
	}
	return truncateDate(version.GetLastModifiedUs())
}

// startUpload returns a function that completes a multipart upload which is created now.
func (m *dateModel) startUpload() (complete func() int64) {
	creation := objectstatetest.NewCreateUpload(nil, nil)
	uploadID := m.applyCommand(testName.Key, creation).UploadId
	return func() int64 {
		part := m.makePart()
		m.applyCommand(testName.Key, objectstatetest.NewCommitPart(nil, uploadID, part))
		return m.commitVersion(objectstatetest.NewComplete(nil, uploadID, []*pb.Part{part}), creation.CommitTime.GetLatestWallUs())
	}
}

func (m *dateModel) deleteObject(id *pb.VersionID) {
	m.applyCommand(testName.Key, objectstatetest.NewDelete(nil, id))
	if m.omission == omitRecentTraces && m.version >= clusterversion.Version5 {
		lower, upper := keys.SpaceObject.GetSpan().GetBounds(keys.ColumnTrace)
		require.NoError(m.t, m.store.DB.DeleteRange(lower, upper, nil))
	}
}

// deleteOtherKeys writes and deletes more keys than a range lists dates of.
func (m *dateModel) deleteOtherKeys() {
	for index := range 17 {
		m.applyCommand(strconv.Itoa(index), objectstatetest.NewPut(nil, m.makePart(), nil))
		m.applyCommand(strconv.Itoa(index), objectstatetest.NewDelete(nil, nil))
	}
}

func (m *dateModel) expireTraces() {
	request := &pb.ExpireRecords{Cursor: []byte{byte(keys.ColumnTrace)}, FloorLagUs: 4 * testCommitFloor.Microseconds()}
	m.applyCommand("", &pb.Command{Operation: &pb.Command_ExpireRecords{ExpireRecords: request}})
}

func (m *dateModel) listVersionIDs() (ids []*pb.VersionID) {
	request := &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Prefix: []byte(testName.Key), Limit: 1000}
	entries, _ := m.store.ListPage(m.makeKey(testName.Key), request)
	for _, entry := range entries {
		ids = append(ids, &pb.VersionID{Sequence: entry.Sequence, IsNull: entry.IsNull})
	}
	return ids
}

func truncateDate(wall int64) int64 { return time.UnixMicro(wall).Truncate(time.Second).UnixMicro() }

// queryObject returns nil unless the current version is an object.
func (m *dateModel) queryObject() *pb.QueryResult {
	layout := m.store.RunQuery(m.makeKey(testName.Key), &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}})
	if layout.Version == nil || layout.Version.IsDeleteMarker {
		return nil
	}
	if layout.LacksChangeTime && m.omission == omitOldSharing {
		layout.DateUniqueness = pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE
	}
	layout.LacksChangeTime = layout.LacksChangeTime && m.omission != omitOldChanges
	return layout
}

func (m *dateModel) readObject() {
	if layout := m.queryObject(); layout != nil {
		m.observations = append(m.observations,
			dateObservation{getOwnDate(layout), layout.Version.Size, true},
			dateObservation{truncateDate(m.now.WallUs), layout.Version.Size, false})
	}
}

// getSample returns the sample that a gateway has.
func (m *dateModel) getSample() *pb.TimeSample {
	if m.omission != omitRepeatedOwnDates && m.omission != omitShortOverlaps {
		return m.now
	}
	sample := m.now.CloneVT()
	for _, interval := range sample.Dates.Retired {
		if m.omission == omitRepeatedOwnDates {
			interval.SharedFromUptimeUs = clustertime.AnyUptime
		} else if interval.SharedFromUptimeUs == clustertime.AnyUptime {
			interval.LastSecond = 0
		}
	}
	return sample
}

func (m *dateModel) evaluateDate(date int64) dateMatch {
	return evaluateDateCondition(date, m.queryObject(), m.getSample())
}

// findViolation describes a date that passes for unchanged although a client has received it with other content.
func (m *dateModel) findViolation() string {
	layout := m.queryObject()
	if layout == nil || m.version < clusterversion.Version5 {
		return ""
	}
	sample := m.getSample()
	for _, observed := range m.observations {
		// No store can tell a Date header from an own date of the same second.
		isAmbiguous := !observed.isLastModified && observed.date == getOwnDate(layout)
		if write, isKnown := m.writes[layout.Version.Size]; isKnown {
			isAmbiguous = isAmbiguous && (observed.date <= write.start || observed.date == write.commit)
		}
		if observed.content != layout.Version.Size && !isAmbiguous && evaluateDateCondition(observed.date, layout, sample) != dateMayBeModified {
			return fmt.Sprintf("%+v passes for %v at %v", observed, layout, sample)
		}
	}
	return ""
}

// randomDateHistory chooses the events of a dateModel.
type randomDateHistory struct {
	*dateModel
	random         *rand.Rand
	initialVersion clusterversion.Version
	// pending commits a PutObject or an upload that is in progress. An upload can complete again after a recovery.
	pending []func() int64
	events  []string
}

type dateEvent struct {
	name   string
	weight int
	run    func()
}

func (h *randomDateHistory) chooseDuration(limits ...time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limits[h.random.IntN(len(limits))]))).Truncate(time.Millisecond)
}

// chooseStep often returns to a date that a client has received.
func (h *randomDateHistory) chooseStep() time.Duration {
	if len(h.observations) > 0 && h.random.IntN(2) == 0 {
		date := h.observations[h.random.IntN(len(h.observations))].date
		return time.Duration(date-h.now.WallUs) * time.Microsecond
	}
	return h.chooseDuration(2*time.Second, 20*time.Second, 10*time.Minute) * time.Duration(2*h.random.IntN(2)-1)
}

func (h *randomDateHistory) listEvents() []dateEvent {
	return []dateEvent{
		{"tick", 24, func() { h.advanceTime(h.chooseDuration(time.Second, time.Second, 3*time.Second, 40*time.Second)) }},
		{"night", 1, func() { h.advanceTime(14 * time.Hour); h.expireTraces() }},
		{"put", 16, func() { h.putObject() }},
		{"read", 24, h.readObject},
		{"start put", 3, func() { h.pending = append(h.pending, h.startPut()) }},
		{"start upload", 3, func() { h.pending = append(h.pending, h.startUpload()) }},
		{"commit", 7, func() {
			if len(h.pending) > 0 {
				h.pending[h.random.IntN(len(h.pending))]()
			}
		}},
		{"delete", 6, func() { h.deleteObject(nil) }},
		{"delete version", 8, func() {
			if ids := h.listVersionIDs(); len(ids) > 0 {
				h.deleteObject(ids[h.random.IntN(2)*h.random.IntN(len(ids))])
			}
		}},
		{"delete other keys", 1, h.deleteOtherKeys},
		{"replace bucket", 2, func() {
			// Below cluster version 5, a key can have a date beyond every period, which only its bucket records.
			if h.initialVersion == clusterversion.Version5 {
				h.pending = nil
				h.replaceBucket(pb.Versioning(h.random.IntN(2)))
			}
		}},
		{"change versioning", 1, func() { h.setVersioning(pb.Versioning(1 + h.random.IntN(2))) }},
		{"confirm", 3, func() {
			if step := h.chooseStep(); step.Abs() > 100*time.Millisecond {
				h.confirmClock(step)
			}
		}},
		{"restart", 3, func() { h.restartCluster(h.chooseDuration(clustertime.PeriodMargin), h.chooseStep()) }},
		{"archive range", 6, h.archiveRange},
		{"archive sample", 4, h.archiveSample},
		{"recover", 4, func() {
			if lost := 1 + h.random.IntN(3); h.version >= clusterversion.Version5 {
				h.recoverCluster(lost&1 != 0, lost&2 != 0, h.chooseStep())
			}
		}},
		{"finalize", 5, func() {
			if h.version < clusterversion.Version5 && len(h.events) > 40 {
				h.version++
				h.advanceTime(clustertime.PeriodMargin)
				h.archiveRange()
				h.archiveSample()
			}
		}},
	}
}

// runDateHistory returns the first violation in the history of seed, or "".
func runDateHistory(t *testing.T, seed int, omission dateOmission) string {
	random := rand.New(rand.NewPCG(1, uint64(seed)))
	version := [...]clusterversion.Version{3, 4, 5, 5}[random.IntN(4)]
	h := &randomDateHistory{dateModel: newDateModel(t, version, pb.Versioning(random.IntN(2))), random: random, initialVersion: version}
	h.omission, h.carriesTime = omission, seed%3 == 1
	if version == clusterversion.Version5 && omission == omitNothing && seed >= firstVersion6Seed {
		h.version = clusterversion.Version6
	}
	// Each history lacks some kinds of events, so that the others meet more often.
	var choices []dateEvent
	for _, event := range h.listEvents() {
		if event.weight > 10 || event.name == "finalize" || random.IntN(4) > 0 {
			choices = append(choices, slices.Repeat([]dateEvent{event}, event.weight)...)
		}
	}
	for range 100 {
		event := choices[random.IntN(len(choices))]
		h.stampError = h.chooseDuration(2*time.Millisecond, 2*time.Millisecond, time.Second).Microseconds()
		event.run()
		h.events = append(h.events, fmt.Sprintf("%s@%d.%03d", event.name, h.now.WallUs/1e6, h.now.WallUs/1e3%1e3))
		if violation := h.findViolation(); violation != "" {
			return fmt.Sprintf("seed %d from version %d: %s, after %v", seed, version, violation, h.events)
		}
	}
	return ""
}

// findDateViolation runs the histories in subtests, each of which closes its stores.
func findDateViolation(t *testing.T, startSeed, historyCount int, omission dateOmission) (violation string) {
	const batchSize = 100
	for firstSeed := startSeed; firstSeed < startSeed+historyCount && violation == "" && !t.Failed(); firstSeed += batchSize {
		t.Run(strconv.Itoa(firstSeed), func(t *testing.T) {
			for seed := firstSeed; seed < firstSeed+batchSize && violation == ""; seed++ {
				violation = runDateHistory(t, seed, omission)
			}
		})
	}
	return violation
}

func TestChangedContentPassesNoDateCondition(t *testing.T) {
	t.Parallel()
	require.Empty(t, findDateViolation(t, 0, *dateHistoryCount, omitNothing))
}

func TestChangedContentPassesNoDateConditionAtClusterVersion6(t *testing.T) {
	t.Parallel()
	require.Empty(t, findDateViolation(t, firstVersion6Seed, *dateHistoryCount, omitNothing))
}

func TestLateCompletionDoesNotTakeTheDateOfARead(t *testing.T) {
	t.Parallel()
	for _, uploadLead := range []time.Duration{0, 10 * time.Second} {
		m := newDateModel(t, clusterversion.Version6, pb.Versioning_VERSIONING_NEVER_ENABLED)
		complete := m.startUpload()
		m.advanceTime(uploadLead)
		m.putObject()
		m.advanceTime(time.Second)
		m.readObject()
		m.advanceTime(4 * time.Second)
		complete()
		require.Empty(t, m.findViolation())
	}
}

// The two clients send one request, so it has one answer; see "Limits" in docs/internals/dates.md.
func TestDateHeaderFromTheStartOfAnUploadEqualsItsOwnDate(t *testing.T) {
	t.Parallel()
	m := newDateModel(t, clusterversion.Version6, pb.Versioning_VERSIONING_NEVER_ENABLED)
	m.putObject()
	m.advanceTime(time.Minute)
	complete, readDate := m.startUpload(), truncateDate(m.now.WallUs)
	m.advanceTime(4 * time.Second)
	complete()
	require.Equal(t, getOwnDate(m.queryObject()), readDate)
	m.requireMatch(dateNamesVersion, readDate)
	for second := int64(1); second <= 4; second++ {
		m.requireMatch(dateMayBeModified, readDate+second*time.Second.Microseconds())
	}
}

func TestDateModelDetectsSeededOmissions(t *testing.T) {
	t.Parallel()
	// The search for a rare violation starts near a seed that has shown it.
	for omission, startSeed := range map[dateOmission]int{
		omitReservation: 0, omitReservedAhead: 0, omitReservedSteps: 0, omitLostDates: 0, omitSharedSurvivors: 0,
		omitEarlierRecovery: 10950, omitRepeatedOwnDates: 0, omitShortOverlaps: 0, omitRecentTraces: 0,
		omitOldSharing: 850, omitOldChanges: 900,
	} {
		t.Run(string(omission), func(t *testing.T) {
			violation := findDateViolation(t, startSeed, 10_000, omission)
			require.NotEmpty(t, violation)
			t.Logf("%.30s", violation)
		})
	}
}
