package accounts

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// maxCommitDelay bounds the traffic that a change of the controller loses, if the usage interval is longer.
	maxCommitDelay = 30 * time.Second
	// historyCommitDelay replaces it for the histories of few buckets.
	historyCommitDelay = 2 * time.Second
	// maxSampleInterval gives each day a sample, without which addSample would charge nothing for it.
	maxSampleInterval = 12 * time.Hour
	usageTick         = 250 * time.Millisecond
)

// pendingUsage is what the next commit adds to the records of one account.
type pendingUsage struct {
	traffic []*pb.UsageDay
	// sampledAt is 0 without a sample.
	sampledAt, storedBytes int64
}

// UsageRecorder commits the traffic of accounts and buckets that gateways report, and samples of the stored bytes.
type UsageRecorder struct {
	options Options
	index   *Index
	getWall func() int64

	mutex sync.Mutex
	// sequences holds the last counted report of each reporter.
	sequences map[uint64]uint64
	pending   map[string]*pendingUsage
	histories pendingHistories
}

// NewUsageRecorder returns the UsageRecorder of one term. getWall returns the cluster time in microseconds.
func NewUsageRecorder(options Options, index *Index, getWall func() int64) *UsageRecorder {
	return &UsageRecorder{options: options, index: index, getWall: getWall, sequences: map[uint64]uint64{}, pending: map[string]*pendingUsage{},
		histories: pendingHistories{}}
}

// AddReport ignores a repeated report, and one that an earlier controller may have counted.
func (r *UsageRecorder) AddReport(report *pb.UsageReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if report.GetControllerId() != r.options.Term.GetID() || report.Sequence <= r.sequences[report.ReporterId] {
		return
	}
	r.sequences[report.ReporterId] = report.Sequence
	r.histories.addTerms(report.Histories)
	for _, day := range report.Days {
		pending := r.getPendingLocked(day.AccountId)
		object.AddTraffic(findDay(&pending.traffic, day.AccountId, day.Day), day)
	}
}

func (r *UsageRecorder) getPendingLocked(accountID string) *pendingUsage {
	if r.pending[accountID] == nil {
		r.pending[accountID] = &pendingUsage{}
	}
	return r.pending[accountID]
}

// findDay adds the record if days lacks it.
func findDay(days *[]*pb.UsageDay, accountID string, day uint32) *pb.UsageDay {
	index := slices.IndexFunc(*days, func(candidate *pb.UsageDay) bool { return candidate.Day == day })
	if index < 0 {
		index, *days = len(*days), append(*days, &pb.UsageDay{AccountId: accountID, Day: day})
	}
	return (*days)[index]
}

// Run samples and commits until the term ends.
func (r *UsageRecorder) Run() {
	var sampledAt, committedAt, historiesCommittedAt time.Time
	for r.options.Term.SleepFor(usageTick) {
		interval := min(systemstate.GetUsageInterval(r.options.Term.GetState().Config.GetSettings()), maxSampleInterval)
		isSampleDue := time.Since(sampledAt) >= interval-usageTick
		if isSampleDue {
			sampledAt = time.Now()
			logFailure(r.options, "usage sample failed", r.sampleAccounts())
		}
		if isSampleDue || time.Since(committedAt) >= maxCommitDelay {
			committedAt = time.Now()
			logFailure(r.options, "usage commit failed", errors.Join(r.commitPending(), r.commitHistories()))
		} else if time.Since(historiesCommittedAt) >= historyCommitDelay && r.hasFewHistories() {
			historiesCommittedAt = time.Now()
			logFailure(r.options, "usage commit failed", r.commitHistories())
		}
	}
}

// sampleAccounts skips an account with an unavailable range. Its next sample covers that time.
func (r *UsageRecorder) sampleAccounts() error {
	entries, err := r.index.listEntries(func(*entry) bool { return true })
	measured, now := r.options.Buckets.MeasureBuckets(r.options.Term.GetContext(), listBucketIDs(entries)), r.getWall()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range entries {
		if sum := current.sumUsedBytes(measured); !sum.IsLowerBound {
			pending := r.getPendingLocked(current.account.Id)
			pending.sampledAt, pending.storedBytes = now, sum.Count
		}
	}
	return err
}

// commitPending reads and replaces records, of which this goroutine is the only writer. A failure loses the pending values.
func (r *UsageRecorder) commitPending() error {
	r.mutex.Lock()
	pending := r.pending
	r.pending = map[string]*pendingUsage{}
	r.mutex.Unlock()
	for ids := range slices.Chunk(slices.Collect(maps.Keys(pending)), maxLoadCount) {
		updated := &pb.UsageDays{}
		if err := r.options.Term.ReadView(func(view statemachine.View) error {
			for _, id := range ids {
				days, err := pending[id].updateRecords(view, id)
				if updated.Days = append(updated.Days, days...); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
		if _, err := r.options.Term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutUsage{PutUsage: updated}}); err != nil {
			return err
		}
	}
	return nil
}

func (p *pendingUsage) updateRecords(view statemachine.View, accountID string) (updated []*pb.UsageDay, _ error) {
	var dayNumbers []uint32
	if today := object.GetDay(p.sampledAt); p.sampledAt != 0 {
		dayNumbers = append(dayNumbers, today-1, today)
	}
	for _, day := range p.traffic {
		dayNumbers = append(dayNumbers, day.Day)
	}
	days, err := systemstate.ReadUsageDays(view, accountID, slices.Min(dayNumbers), slices.Max(dayNumbers))
	before := (&pb.UsageDays{Days: days}).CloneVT().Days
	for _, day := range p.traffic {
		object.AddTraffic(findDay(&days, accountID, day.Day), day)
	}
	if p.sampledAt != 0 {
		addSample(&days, accountID, p.sampledAt, p.storedBytes)
	}
	return slices.DeleteFunc(days, func(day *pb.UsageDay) bool { return slices.ContainsFunc(before, day.EqualVT) }), err
}

// addSample charges the time since the previous sample at the bytes of that one, if it is from the same or the previous day.
// After the clock has stepped back, no time is charged twice.
func addSample(days *[]*pb.UsageDay, accountID string, sampledAt, storedBytes int64) {
	today := findDay(days, accountID, object.GetDay(sampledAt))
	previous := today
	if index := slices.IndexFunc(*days, func(day *pb.UsageDay) bool { return day.Day == today.Day-1 }); today.SampledAtUs == 0 && index >= 0 {
		previous = (*days)[index]
	}
	if start := previous.SampledAtUs; start != 0 {
		getByteHours := func(duration int64) float64 {
			return float64(previous.StoredBytes) * (time.Duration(max(0, duration)) * time.Microsecond).Hours()
		}
		midnight := object.GetDayStart(today.Day)
		previous.ByteHours += getByteHours(midnight - start)
		today.ByteHours += getByteHours(sampledAt - max(start, midnight))
		previous.SampledAtUs = max(start, midnight)
	}
	today.StoredBytes, today.SampledAtUs = storedBytes, max(sampledAt, today.SampledAtUs)
}
