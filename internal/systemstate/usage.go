package systemstate

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	// KeptUsageDayCount is the number of days for which an account's usage is kept.
	KeptUsageDayCount    = 100
	defaultUsageInterval = 10 * time.Minute
	minUsageInterval     = time.Second
)

// GetUsageInterval returns the time between two samples of the usage of accounts.
func GetUsageInterval(settings *pb.Settings) time.Duration {
	return cmp.Or(time.Duration(settings.GetUsageIntervalUs())*time.Microsecond, defaultUsageInterval)
}

func makeUsageKey(accountID string, day uint64) []byte {
	return binary.BigEndian.AppendUint64(makeRecordKey(kindUsageDay, accountID), day)
}

// putUsage skips deleted accounts. It keeps the last records by count, so a clock that is ahead expires at most one a day.
func (t *transaction) putUsage(request *pb.UsageDays) {
	for _, day := range request.GetDays() {
		if _, err := t.getAccount(day.AccountId); err != nil {
			continue
		}
		key := makeUsageKey(day.AccountId, uint64(day.Day))
		if !t.getRecord(key, &pb.UsageDay{}) {
			t.expireUsage(day.AccountId)
		}
		t.putRecord(key, day)
	}
}

// expireUsage makes room for one more day.
func (t *transaction) expireUsage(accountID string) {
	var days []uint32
	lower, upper := getAccountBounds(kindUsageDay, accountID)
	visitBounds(t, lower, upper, func(stored *pb.UsageDay) { days = append(days, stored.Day) })
	for _, day := range days[:max(0, len(days)-KeptUsageDayCount)] {
		t.deleteRecord(makeUsageKey(accountID, uint64(day)))
	}
}

// ReadUsageDays returns the records of an account from firstDay to lastDay.
func ReadUsageDays(view statemachine.View, accountID string, firstDay, lastDay uint32) ([]*pb.UsageDay, error) {
	if firstDay > lastDay {
		return nil, nil
	}
	return scanRecords[pb.UsageDay](view, makeUsageKey(accountID, uint64(firstDay)), makeUsageKey(accountID, uint64(lastDay)+1), KeptUsageDayCount+1)
}
