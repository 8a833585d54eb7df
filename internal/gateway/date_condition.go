package gateway

import (
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
)

// dateMatch is what an HTTP date proves about the selected version.
type dateMatch int

const (
	// dateMayBeModified means that a client can have received the date with other content.
	dateMayBeModified dateMatch = iota
	// dateFollowsChange means that the version has been selected ever since the date.
	dateFollowsChange
	// dateNamesVersion means that the date is the version's own, and that no other content has had it.
	dateNamesVersion
)

// evaluateDateCondition compares date, in whole seconds, with the version of layout. It is the only judge of
// If-Modified-Since, If-Unmodified-Since and a date in If-Range. sample may be nil.
func evaluateDateCondition(date int64, layout *pb.QueryResult, sample *pb.TimeSample) dateMatch {
	mayHaveIssued := func(uptime int64) bool {
		return clustertime.MayHaveIssued(layout.RetiredDates, date, uptime) ||
			clustertime.MayHaveIssued(clustertime.GetLedger(sample).Retired, date, uptime) ||
			clustertime.MayHaveIssued(sample.GetAnnouncedDates(), date, uptime)
	}
	ownDate, changedAt := getOwnDate(layout), getChangeTime(layout, sample)
	switch {
	case date != ownDate && (date <= changedAt || mayHaveIssued(clustertime.AnyUptime)):
		return dateMayBeModified
	case date != ownDate:
		return dateFollowsChange
	case layout.DateUniqueness == pb.DateUniqueness_DATE_UNIQUENESS_SHARED:
		return dateMayBeModified
	// DatedUptimeUs is 0 for a version that is selected by its ID, and so has only one content.
	case layout.DatedUptimeUs != 0 && mayHaveIssued(layout.DatedUptimeUs):
		return dateMayBeModified
	case layout.DateUniqueness == pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN:
		// The leader runs the fourth release, which takes such a date for unchanged, but not for a strong validator.
		return dateFollowsChange
	}
	return dateNamesVersion
}

func getChangeTime(layout *pb.QueryResult, sample *pb.TimeSample) int64 {
	changedAt := max(getOwnDate(layout), layout.ChangedAtUs)
	if layout.LacksChangeTime {
		return max(changedAt, sample.GetLedgerStartWallUs())
	}
	return changedAt
}

// needsNewerSample reports whether a date counts as following a change that may be later than sample. The controller may have lost
// time since, so that the change has an earlier time than a date that another node had issued before it.
func (c *ReadConditions) needsNewerSample(layout *pb.QueryResult, sample *pb.TimeSample) bool {
	followsChange := func(date int64) bool {
		return date != 0 && date != getOwnDate(layout) && evaluateDateCondition(date, layout, sample) == dateFollowsChange
	}
	// The heartbeat may have begun that long before the sample.
	return (followsChange(c.IfModifiedSince) || followsChange(c.IfUnmodifiedSince)) &&
		getChangeTime(layout, sample) >= sample.GetWallUs()-clustertime.MaxTimeAge.Microseconds()
}

// getConfirmedSample returns a sample that lists or announces every step before the call. It returns nil if the node
// can have missed one, as during a slow query, and for an admin command, which has no Cluster.
func (g *Gateway) getConfirmedSample() *pb.TimeSample {
	if g.cluster == nil || !g.cluster.IsReady() {
		return nil
	}
	return g.cluster.GetTimeSample()
}

// getOwnDate returns the Last-Modified header of the version of layout.
func getOwnDate(layout *pb.QueryResult) int64 {
	return time.UnixMicro(layout.Version.LastModifiedUs).Truncate(time.Second).UnixMicro()
}
