package objectstate

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkPreconditionField is, like commitPartField, a frequent operation of pb.Command that changes no version.
const checkPreconditionField = 13

// maxUnstoredUptime bounds by how much a change before a stop exceeds the stored uptime, from which the next period continues.
const maxUnstoredUptime = time.Minute

// commitTime bounds the wall time at which a command took effect, in whole milliseconds. It is zero below cluster version 4.
type commitTime struct {
	// sampleUptime names the period, between steps of the cluster time, to which the wall times belong.
	sampleUptime     int64
	earliest, latest int64
}

// NeedsCommitTime reports whether the leader must append a pb.CommitTime to an encoded command.
func NeedsCommitTime(command []byte) bool {
	var version uint64
	for len(command) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(command)
		if tagSize < 0 || number == commitPartField || number == checkPreconditionField || number == feedField {
			return false
		}
		if command = command[tagSize:]; number == requiredVersionField {
			version, _ = protowire.ConsumeVarint(command)
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, command)
		if valueSize < 0 {
			return false
		}
		command = command[valueSize:]
	}
	return version >= uint64(clusterversion.Version4)
}

// observeCommitTime sets now.commit, and raises the upper bounds of a command that was delayed. Without a stamp, or with one from a
// clock that has missed time, the sender's time is all that is known.
func (now *commandTime) observeCommitTime(stamp *pb.CommitTime) {
	if stamp == nil || stamp.LatestUptimeUs < now.uptime {
		stamp = &pb.CommitTime{SampleUptimeUs: now.uptime, EarliestWallUs: now.latestWall, LatestWallUs: now.latestWall}
	}
	if now.commit = decodeCommitTime(stamp); stamp.LatestUptimeUs > now.latestUptime {
		now.latestWall, now.latestUptime = stamp.LatestWallUs, stamp.LatestUptimeUs
	}
}

func decodeCommitTime(message *pb.CommitTime) commitTime {
	return commitTime{message.GetSampleUptimeUs(), roundDownToMillisecond(message.GetEarliestWallUs()), roundDownToMillisecond(message.GetLatestWallUs())}
}

func (c commitTime) isKnown() bool { return c.latest != 0 }

// describeTime returns nil for the zero value.
func (c commitTime) describeTime() *pb.CommitTime {
	if !c.isKnown() {
		return nil
	}
	return &pb.CommitTime{SampleUptimeUs: c.sampleUptime, EarliestWallUs: c.earliest, LatestWallUs: c.latest}
}

// appendCommitTime encodes v.commit as its differences from the other times of v.
func appendCommitTime(destination []byte, v *version) []byte {
	for _, difference := range [...]int64{
		v.createdUptime - v.commit.sampleUptime,
		(v.commit.latest - v.lastModified) / microsecondsPerMillisecond,
		(v.commit.latest - v.commit.earliest) / microsecondsPerMillisecond,
	} {
		destination = binary.AppendUvarint(destination, protowire.EncodeZigZag(difference))
	}
	return destination
}

func readCommitTime(d *packed.Decoder, v *version) {
	v.commit.sampleUptime = v.createdUptime - protowire.DecodeZigZag(d.ReadVarint())
	v.commit.latest = v.lastModified + protowire.DecodeZigZag(d.ReadVarint())*microsecondsPerMillisecond
	v.commit.earliest = v.commit.latest - protowire.DecodeZigZag(d.ReadVarint())*microsecondsPerMillisecond
}

// getCommitWall returns the latest wall time at which v was committed.
func (v *version) getCommitWall() int64 {
	if v.commit.isKnown() {
		return v.commit.latest
	}
	return v.lastModified
}

// getLastCommit returns when v was committed or, if its details say so, brought back by a promotion.
func (v *version) getLastCommit() commitTime {
	if returned := v.details.GetReturned(); returned != nil {
		return decodeCommitTime(returned)
	}
	return v.commit
}

// sourceTimeUncertainty is how long before its time a change of a peer may have taken effect. The feed has only the upper bound.
const sourceTimeUncertainty = time.Second

// cutoff divides the changes of a range into those before and after the time of a rollback.
type cutoff struct {
	*pb.TimePosition
	// includesUncertain puts a change that may be on either side before that time.
	includesUncertain bool
	// link is nil unless the bucket has had a promotion.
	link *pb.Link
}

// makeCutoffs returns the cutoffs of the changes that certainly, and that possibly, precede the time of request.
func (r *reader) makeCutoffs(request *pb.PlanRollback, link *pb.Link) [2]cutoff {
	certain := cutoff{TimePosition: request.FirstPosition}
	if link.GetEpoch() > 0 {
		certain.link = link
	}
	if certain.TimePosition == nil {
		certain.TimePosition = &pb.TimePosition{WallUs: request.TimeUs, EndUptimeUs: math.MaxInt64, LastWallUs: r.state.WallUs, LastUptimeUs: r.state.UptimeUs}
	}
	if request.LastPosition == nil || request.AcceptsUncertainTime {
		return [2]cutoff{certain, certain}
	}
	return [2]cutoff{certain, {request.LastPosition, true, certain.link}}
}

func (c cutoff) includesCommit(commit commitTime) bool {
	switch {
	case commit.sampleUptime < c.StartUptimeUs:
		return true
	case commit.sampleUptime >= c.EndUptimeUs:
		return false
	case c.includesUncertain:
		return commit.earliest <= c.WallUs
	}
	return commit.latest <= c.WallUs
}

// includesChange is includesCommit for a change that may be from before cluster version 4, and so have only a date and an uptime.
// That date may have been advanced, so it counts only if the wall time can have been there at that uptime.
func (c cutoff) includesChange(commit commitTime, date, uptime int64) bool {
	if !commit.isKnown() {
		age := c.LastUptimeUs - uptime
		switch estimate, margin := c.LastWallUs-age, clustertime.PeriodMargin.Microseconds(); {
		case uptime >= c.EndUptimeUs && date < roundDownToMillisecond(c.MinLaterWallUs):
			// No later period has this date. A recovery by the third release ends a period at the archived uptime, which can be of any age.
			uptime = c.EndUptimeUs - 1
		case date > estimate+age/clock.DriftDivisor+margin:
			date = estimate
		case date >= estimate-margin && uptime-maxUnstoredUptime.Microseconds() < c.EndUptimeUs:
			uptime = min(uptime, c.EndUptimeUs-1) // The date continues this period.
		}
		commit = commitTime{uptime, date, date}
	}
	return c.includesCommit(commit)
}

// includesSourceTime reports whether a peer has made a change before the cutoff. sourceTime is 0 for any other change.
// It has been converted to the clocks of this cluster, but belongs to none of its periods. That may have made it too late by uncertainty.
func (c cutoff) includesSourceTime(sourceTime, uncertainty int64) bool {
	return sourceTime != 0 && (sourceTime <= c.WallUs || c.includesUncertain && sourceTime-uncertainty <= c.WallUs+sourceTimeUncertainty.Microseconds())
}

// includesSourceCreation is includesSourceTime for a version. If that has arrived below cluster version 6, only its date
// bounds the time of its creation.
func (c cutoff) includesSourceCreation(sequence uint64, sourceTime, uncertainty, date int64) bool {
	if epoch, _ := object.SplitVersionSequence(sequence); sourceTime == 0 && c.includesUncertain && c.link != nil && (epoch%2 == 1) != c.link.HasOddEpochs {
		sourceTime = date
	}
	return c.includesSourceTime(sourceTime, uncertainty)
}

// includesVersion needs the details of v if c has a link.
func (c cutoff) includesVersion(v *version) bool {
	return c.includesChange(v.getLastCommit(), v.lastModified, v.createdUptime) ||
		c.includesSourceCreation(v.sequence, v.details.GetSourceCommitUs(), v.details.GetSourceUncertaintyUs(), v.lastModified)
}

// includesTracedVersion reports whether the version of trace had been created and not removed.
func (c cutoff) includesTracedVersion(sequence uint64, trace *pb.VersionTrace) bool {
	return c.includesCreation(sequence, trace) && !c.includesRemoval(trace)
}

func (c cutoff) includesRemoval(trace *pb.VersionTrace) bool {
	return c.includesChange(decodeCommitTime(trace.Removed), trace.RemovedAtUs, trace.ExpiryUptimeUs-traceLifetime) ||
		c.includesSourceTime(trace.SourceRemovedUs, trace.SourceRemovedUncertaintyUs)
}

func (c cutoff) includesCreation(sequence uint64, trace *pb.VersionTrace) bool {
	if trace.Removed == nil {
		// The third release recorded no uptime of the creation.
		return trace.LastModifiedUs <= c.WallUs
	}
	return c.includesChange(decodeCommitTime(trace.Created), trace.LastModifiedUs, trace.CreatedUptimeUs) ||
		c.includesSourceCreation(sequence, trace.SourceCreatedUs, trace.SourceCreatedUncertaintyUs, trace.LastModifiedUs)
}
