package objectstate

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// maxLifecycleScanCount bounds the records of one step, and so the apply time of its command.
const maxLifecycleScanCount = 512

type lifecycleActionKind int

const (
	actionNone lifecycleActionKind = iota
	actionAbortUpload
	actionExpireCurrent
	actionDeleteVersion
)

type lifecycleAction struct {
	kind     lifecycleActionKind
	key      keys.RangeKey
	uploadID []byte
	// versionID is nil for an upload.
	versionID *pb.VersionID
	ruleID    string
	// contentUptime is the creation uptime of the version whose content the action removes, or 0.
	contentUptime int64
}

// computeHash returns a value that is part of logged commands, and so must never change.
func (a *lifecycleAction) computeHash() uint64 {
	hash := fnv.New64a()
	hash.Write(a.key)
	hash.Write(a.uploadID)
	hash.Write(binary.BigEndian.AppendUint64(nil, a.versionID.GetSequence()))
	hash.Write([]byte(a.ruleID))
	return hash.Sum64()
}

// lifecycleScan finds the due actions among the uploads or the versions of one bucket. The leader
// runs it to find work, and apply runs it again to decide.
type lifecycleScan struct {
	*reader
	rules   []*pb.LifecycleRule
	now     commandTime
	day     int64
	actions []lifecycleAction
}

// versionPosition is what lifecycle rules need to know of the other versions of a key.
type versionPosition struct {
	// newerCount counts the newer versions, including the current one.
	newerCount uint32
	// noncurrentSince is the creation uptime of the next newer version.
	noncurrentSince int64
}

func affectsColumn(rule *pb.LifecycleRule, column keys.Column) bool {
	if column == keys.ColumnUpload {
		return rule.AbortUploadDays > 0
	}
	return rule.ExpirationDays > 0 || rule.ExpirationDateUs != 0 || rule.GetExpiredObjectDeleteMarker() || rule.NoncurrentDays > 0
}

// findLifecycleActions scans from cursor, a record key of key in the upload or version column, to at
// most the end of the bucket. It returns the cursor of the first record that it has not examined.
func (r *reader) findLifecycleActions(key keys.RangeKey, cursor []byte, now commandTime, day int64) (actions []lifecycleAction, nextCursor []byte) {
	column := keys.Column(cursor[0])
	bucketID, _, _ := key.ParseObjectKey()
	_, upper := r.getBucketSpan(bucketID).GetBounds(column)
	scan := &lifecycleScan{reader: r, now: now, day: day}
	for _, rule := range r.readLifecycleRules(key) {
		if rule.IsEnabled && affectsColumn(rule, column) {
			scan.rules = append(scan.rules, rule)
		}
	}
	switch {
	case len(scan.rules) == 0, r.state.Recovery.GetHoldsDeletions(), suspendsLifecycle(r.readBucket(key).GetLink()):
	case column == keys.ColumnUpload:
		nextCursor = scan.scanUploads(cursor, upper)
	default:
		nextCursor = scan.scanVersions(key, cursor, upper)
	}
	if nextCursor == nil {
		nextCursor = upper
	}
	return scan.actions, nextCursor
}

func suspendsLifecycle(link *pb.Link) bool {
	return object.CheckPrimary(link) != nil || object.IsRereading(link)
}

func (s *lifecycleScan) hasAge(startUptime int64, dayCount uint32) bool {
	return dayCount > 0 && (s.now.uptime-startUptime)/s.day >= int64(dayCount)
}

func matchesPrefix(rule *pb.LifecycleRule, key keys.RangeKey) bool {
	_, objectKey, _ := key.ParseObjectKey()
	prefix := rule.GetPrefix()
	return len(objectKey) >= len(prefix) && string(objectKey[:len(prefix)]) == prefix
}

func matchesSize(rule *pb.LifecycleRule, size int64) bool {
	return (rule.SizeGreaterThan == nil || size > *rule.SizeGreaterThan) && (rule.SizeLessThan == nil || size < *rule.SizeLessThan)
}

func matchesTags(rule *pb.LifecycleRule, details *pb.VersionDetails) bool {
	for _, required := range rule.Tags {
		if !slices.ContainsFunc(details.GetAttributes().GetTags(), required.EqualVT) {
			return false
		}
	}
	return true
}

func (s *lifecycleScan) scanUploads(cursor, upper []byte) (nextCursor []byte) {
	scannedCount := 0
	for recordKey, value := range s.scanRecords(cursor, upper) {
		if scannedCount++; scannedCount > maxLifecycleScanCount {
			return bytes.Clone(recordKey)
		}
		key, uploadID := s.parseRecordKey(nil, recordKey)
		if s.mayHaveLostCompletion(uploadID) {
			continue
		}
		var upload pb.UploadRecord
		s.decodeMessage(&upload, value)
		if index := slices.IndexFunc(s.rules, func(rule *pb.LifecycleRule) bool {
			return s.hasAge(upload.InitiatedUptimeUs, rule.AbortUploadDays) && matchesPrefix(rule, key) && matchesTags(rule, upload.Details)
		}); index >= 0 {
			s.actions = append(s.actions, lifecycleAction{kind: actionAbortUpload, key: key, uploadID: bytes.Clone(uploadID), ruleID: s.rules[index].Id})
		}
	}
	return nil
}

// findVersionPosition counts the versions of key before cursor, up to the largest count that a rule retains.
func (s *lifecycleScan) findVersionPosition(key keys.RangeKey, cursor []byte) (position versionPosition) {
	var maxRetainedCount uint32
	for _, rule := range s.rules {
		maxRetainedCount = max(maxRetainedCount, rule.NewerNoncurrentVersions)
	}
	prefix, _ := getKeyBounds(keys.ColumnVersion, key)
	for recordKey, value := range s.scanRecordsBackward(prefix, cursor) {
		if position.newerCount == 0 {
			var successor version
			s.decodeVersionFields(&successor, recordKey[len(prefix):], value)
			position.noncurrentSince = successor.createdUptime
		}
		if position.newerCount++; position.newerCount > maxRetainedCount {
			break
		}
	}
	return position
}

func (s *lifecycleScan) scanVersions(firstKey keys.RangeKey, cursor, upper []byte) (nextCursor []byte) {
	position := s.findVersionPosition(firstKey, cursor)
	previousKey := bytes.Clone(firstKey)
	var key keys.RangeKey
	var suffix []byte
	var v version
	// A due current delete marker is removed only if the next record shows that it is the only version.
	isMarkerPending := false
	scannedCount := 0
	for recordKey, value := range s.scanRecords(cursor, upper) {
		if key, suffix = s.parseRecordKey(key, recordKey); !bytes.Equal(key, previousKey) {
			position, previousKey = versionPosition{}, append(previousKey[:0], key...)
		} else if isMarkerPending {
			s.actions = s.actions[:len(s.actions)-1]
		}
		if scannedCount++; scannedCount > maxLifecycleScanCount {
			return bytes.Clone(recordKey)
		}
		kind, ruleID := s.selectVersionAction(key, &v, s.decodeVersionFields(&v, suffix, value), position)
		if kind != actionNone {
			action := lifecycleAction{kind: kind, key: bytes.Clone(key), versionID: v.describeID(), ruleID: ruleID}
			if kind == actionDeleteVersion && !v.isDeleteMarker {
				action.contentUptime = v.createdUptime
			}
			s.actions = append(s.actions, action)
		}
		isMarkerPending = kind == actionDeleteVersion && position.newerCount == 0
		position = versionPosition{newerCount: position.newerCount + 1, noncurrentSince: v.createdUptime}
	}
	return nil
}

func (s *lifecycleScan) isVersionDue(rule *pb.LifecycleRule, v *version, position versionPosition) bool {
	if position.newerCount > 0 {
		// The successor of a displaced version can be older than it.
		if v.sequence > displacedStartSequence && v.sequence < displacedEndSequence && s.state.FormatVersion >= clusterversion.Version6 {
			position.noncurrentSince = max(position.noncurrentSince, v.createdUptime)
		}
		return position.newerCount > rule.NewerNoncurrentVersions && s.hasAge(position.noncurrentSince, rule.NoncurrentDays)
	}
	if v.isDeleteMarker && rule.GetExpiredObjectDeleteMarker() {
		return true
	}
	hasPassedDate := rule.ExpirationDateUs != 0 && s.now.wall >= rule.ExpirationDateUs && s.now.uptime >= rule.ExpirationUptimeUs
	return hasPassedDate || s.hasAge(v.createdUptime, rule.ExpirationDays)
}

// selectVersionAction decodes the details only of a version that is otherwise due.
func (s *lifecycleScan) selectVersionAction(
	key keys.RangeKey, v *version, encodedDetails []byte, position versionPosition,
) (kind lifecycleActionKind, ruleID string) {
	var details *pb.VersionDetails
	for _, rule := range s.rules {
		if !s.isVersionDue(rule, v, position) || !matchesPrefix(rule, key) || !matchesSize(rule, v.size) {
			continue
		}
		if details == nil {
			details = &pb.VersionDetails{}
			s.decodeMessage(details, encodedDetails)
		}
		switch {
		case !matchesTags(rule, details):
		case position.newerCount == 0 && !v.isDeleteMarker:
			return actionExpireCurrent, rule.Id
		case checkUnlocked(details, s.now, false) == nil:
			return actionDeleteVersion, rule.Id
		}
	}
	return actionNone, ""
}

func (t *transaction) applyLifecycle(request *pb.ApplyLifecycle) *pb.Outcome {
	key, _, err := keys.ParseRecordKey(nil, request.Cursor)
	if err != nil || !bytes.Equal(key, t.key) || request.DayUs <= 0 ||
		keys.Column(request.Cursor[0]) != keys.ColumnUpload && keys.Column(request.Cursor[0]) != keys.ColumnVersion {
		return makeRejection(object.NewError(object.InvalidArgument,
			"lifecycle cursor %x or day length %d µs is invalid for key %s", request.Cursor, request.DayUs, t.key))
	}
	bucket, outcome := t.getBucket(), &pb.Outcome{}
	actions, _ := t.findLifecycleActions(t.key, request.Cursor, t.now, request.DayUs)
	for _, action := range actions {
		if len(request.PlannedActionHashes) > 0 && !slices.Contains(request.PlannedActionHashes, action.computeHash()) {
			continue
		}
		// A refused action changes nothing and does not affect the others.
		if effect := (&pb.LifecycleEffect{RuleId: action.ruleID, RangeKey: action.key}); t.executeLifecycleAction(bucket, action, effect) {
			outcome.LifecycleEffects = append(outcome.LifecycleEffects, effect)
		}
	}
	return outcome
}

func (t *transaction) executeLifecycleAction(bucket *pb.BucketConfig, action lifecycleAction, effect *pb.LifecycleEffect) (isExecuted bool) {
	if action.kind == actionAbortUpload {
		effect.UploadId = action.uploadID
		return t.abortUpload(action.key, action.uploadID) == nil
	}
	h := t.getHead(action.key)
	var v *version
	var err error
	if action.kind == actionExpireCurrent {
		v, err = t.deleteCurrent(bucket, &h, false)
	} else if v = t.getVersion(action.key, action.versionID.Sequence); v != nil {
		err = t.deleteVersion(&h, v, false, false)
	}
	// The null version is gone if an earlier action has replaced it with a marker.
	if v == nil || err != nil {
		return false
	}
	effect.Version, effect.AddsMarker = v.describeOutcome(), action.kind == actionExpireCurrent && v.isDeleteMarker
	return true
}

// ScanLifecycle examines a bounded number of uploads or versions from cursor, which is nil at first.
// day is the length of a lifecycle day in microseconds.
func ScanLifecycle(view statemachine.View, cursor []byte, now *pb.CommandTime, day int64) (Step, error) {
	r, err := newViewReader(view)
	if err != nil {
		return Step{}, err
	}
	var step Step
	for _, column := range []keys.Column{keys.ColumnVersion, keys.ColumnUpload} {
		lower, upper := r.span.GetBounds(column)
		start := r.findFirstRecordKey(selectGreater(lower, cursor), upper)
		if start == nil || day <= 0 {
			continue
		}
		var actions []lifecycleAction
		step.Key, _ = r.parseRecordKey(nil, start)
		actions, step.NextCursor = r.findLifecycleActions(step.Key, start, observeTime(r.state, now), day)
		request := &pb.ApplyLifecycle{Cursor: start, DayUs: day}
		hasPeer := len(actions) > 0 && object.HasPeer(r.readBucket(step.Key).GetLink())
		for _, action := range actions {
			if hasPeer {
				step.requiredUptimes = append(step.requiredUptimes, action.contentUptime)
			}
			request.PlannedActionHashes = append(request.PlannedActionHashes, action.computeHash())
			effect := &pb.LifecycleEffect{RuleId: action.ruleID, RangeKey: action.key, UploadId: action.uploadID}
			if action.kind != actionAbortUpload {
				effect.Version = &pb.Version{Id: action.versionID}
			}
			step.PlannedEffects = append(step.PlannedEffects, effect)
		}
		if len(actions) > 0 {
			step.Command = &pb.Command{Time: now, Operation: &pb.Command_ApplyLifecycle{ApplyLifecycle: request}}
		}
		break
	}
	return step, r.releaseView()
}

// GetRequiredUptime returns the uptime until which a secondary must have the versions for all of a lifecycle step, or 0.
func (s *Step) GetRequiredUptime() (uptime int64) {
	for _, required := range s.requiredUptimes {
		uptime = max(uptime, required)
	}
	return uptime
}

// OmitUnreplicated spares the versions that were created after replicatedUptime, because a secondary may lack them.
func (s *Step) OmitUnreplicated(replicatedUptime int64) {
	request := s.Command.GetApplyLifecycle()
	for index, required := range slices.Backward(s.requiredUptimes) {
		if required > replicatedUptime {
			request.PlannedActionHashes = slices.Delete(request.PlannedActionHashes, index, index+1)
			s.PlannedEffects = slices.Delete(s.PlannedEffects, index, index+1)
		}
	}
	// A command without hashes would execute every action.
	if s.requiredUptimes = nil; len(s.PlannedEffects) == 0 {
		s.Command = nil
	}
}
