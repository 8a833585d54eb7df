package systemstate

import (
	"bytes"
	"cmp"
	"regexp"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// tenantPattern matches every bucket name and access key ID, and the empty name that restores the default.
var tenantPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,128}$`)

// beginBucketChange returns the outcome of the change, or else the pending change of the bucket,
// which may belong to another request. The controller finishes that one and proposes again.
func (t *transaction) beginBucketChange(request *pb.BeginBucketChange) (*pb.SystemResult, error) {
	change := request.GetChange()
	if err := checkChangeIdentity(change); err != nil {
		return nil, err
	}
	if outcome := t.getOutcome(change.RequestId); outcome != nil {
		return outcome, nil
	}
	if t.state.Recovery.GetAreBucketsUnreconciled() {
		return nil, object.NewError(object.SlowDown, "the recovered bucket records are not reconciled with the object ranges yet")
	}
	if pending := (&pb.PendingBucketChange{}); t.getRecord(makeRecordKey(kindPendingChange, change.Name), pending) {
		return t.mergeFence(pending, change), nil
	}
	if request.Requester == nil && t.state.ClusterVersion >= clusterversion.Version3 {
		return nil, object.NewError(object.SlowDown, "the cluster version was raised during the change of bucket %q", change.Name)
	}
	if err := t.claimToken(change); err != nil {
		return nil, err
	}

	published := t.getBucket(change.Name, change.GetSetTags() == nil)
	target, rejection := t.makeTarget(published, request)
	var newOwner *pb.Account
	if rejection == nil {
		t.recordPolicyOrigin(target, request)
		newOwner, rejection = t.applyAccountLimits(published, target, request)
	}
	if rejection != nil {
		outcome := makeResult(nil, rejection)
		t.putOutcome(change.RequestId, outcome)
		return outcome, nil
	}
	pending := &pb.PendingBucketChange{RequestId: change.RequestId, Target: target}
	if published == nil {
		usedKey := makeNumberedKey(kindUsedBucketID, target.Id)
		if target.Id == 0 || t.getRecord(usedKey, &pb.Empty{}) {
			return nil, object.NewError(object.SlowDown, "create bucket %q: bucket ID %016x is not available", change.Name, target.Id)
		}
		t.putRecord(usedKey, &pb.Empty{})
		t.endFormat1Grants(change.Name)
		if key, predecessor := makeRecordKey(kindDeletedBucket, change.Name), (&pb.Bucket{}); t.getRecord(key, predecessor) {
			pending.PredecessorId, target.MinConfigVersion = predecessor.Id, predecessor.MinConfigVersion
			if t.state.ClusterVersion >= clusterversion.Version6 {
				target.PredecessorIds = append([]uint64{predecessor.Id}, predecessor.PredecessorIds...)
			}
			t.deleteRecord(key)
		}
	} else if newOwner == nil && target.Config.EqualVT(published.Config) {
		if target.Tenant != published.Tenant && t.state.ClusterVersion < clusterversion.Version5 {
			// Gateways then read their cached tenants again.
			t.putChangedConfig()
		}
		return t.publishChange(pending, false), nil
	}
	if newOwner != nil {
		t.addAccountBucket(newOwner, change.Name)
	}
	return t.putPendingStep(pending), nil
}

func checkChangeIdentity(change *pb.BucketChange) error {
	if change.GetName() == "" || len(change.RequestId) == 0 {
		return object.NewError(object.InvalidArgument, "a bucket change needs a name and a request_id")
	}
	return nil
}

func newBucketExistsError(name string) error {
	return object.NewError(object.BucketAlreadyOwnedByYou, "bucket %q exists already", name)
}

// claimToken binds the client's token to the first request that uses it.
func (t *transaction) claimToken(change *pb.BucketChange) error {
	claim := t.getOutcome(change.TokenId)
	if claim != nil && !bytes.Equal(claim.TokenRequestId, change.RequestId) {
		return object.NewError(object.IdempotentParameterMismatch, "the request token was used for a request with other parameters")
	}
	claim = &pb.SystemResult{TokenRequestId: change.RequestId}
	if t.state.ClusterVersion >= clusterversion.Version4 {
		claim.TokenSignedAtUs, claim.TokenClockOffsetUs = change.SignedAtUs, change.ClockOffsetUs
	}
	t.putOutcome(change.TokenId, claim)
	return nil
}

// advanceBucketChange ignores a report for any step but the current one. Of two controllers that
// ran the same freeze, the first report therefore decides between deleting and unfreezing.
func (t *transaction) advanceBucketChange(report *pb.AdvanceBucketChange) *pb.SystemResult {
	pending := &pb.PendingBucketChange{}
	if !t.getRecord(makeRecordKey(kindPendingChange, report.GetName()), pending) {
		return nil
	}
	config := pending.Target.Config
	switch {
	case pending.Target.Id != report.BucketId || config.Generation != report.Generation:
		return &pb.SystemResult{PendingChange: pending}
	case config.State != pb.BucketState_BUCKET_STATE_FROZEN:
		t.deleteRecord(makeRecordKey(kindPendingChange, report.Name))
		return t.publishChange(pending, true)
	case report.IsNotEmpty:
		if pending.NonemptyFinding != "" {
			t.putFinding(pending.Target.Id, pending.NonemptyFinding)
		}
		config.State = pb.BucketState_BUCKET_STATE_ACTIVE
		pending.Error = object.EncodeError(object.NewError(object.BucketNotEmpty,
			"bucket %q holds versions, delete markers or multipart uploads", report.Name))
	default:
		pending.Target.Config = &pb.BucketConfig{Generation: config.Generation, State: pb.BucketState_BUCKET_STATE_DELETED}
		if config.Link.GetImport() != nil { // Its agent has to learn of the deletion.
			pending.Target.Config.Link = config.Link
		}
	}
	return t.putPendingStep(pending)
}

// endInheritance also changes the target of a pending change, which would otherwise publish the predecessors again.
func (t *transaction) endInheritance(identity *pb.Bucket) {
	key, header := makeRecordKey(kindBucketHeader, identity.GetName()), &pb.Bucket{}
	if !t.getRecord(key, header) || header.Id != identity.Id {
		return
	}
	header.PredecessorIds = nil
	t.putRecord(key, header)
	if key, pending := makeRecordKey(kindPendingChange, header.Name), (&pb.PendingBucketChange{}); t.getRecord(key, pending) && pending.Target.Id == header.Id {
		pending.Target.PredecessorIds = nil
		t.putRecord(key, pending)
	}
}

func (t *transaction) putPendingStep(pending *pb.PendingBucketChange) *pb.SystemResult {
	pending.Target.Config.Generation++
	t.putRecord(makeRecordKey(kindPendingChange, pending.Target.Name), pending)
	return &pb.SystemResult{PendingChange: pending}
}

func (t *transaction) publishChange(pending *pb.PendingBucketChange, hasNewConfig bool) *pb.SystemResult {
	bucket := pending.Target
	t.evictChangedBucket(bucket)
	if bucket.Config.State == pb.BucketState_BUCKET_STATE_DELETED {
		t.deleteBucket(bucket)
	} else {
		t.putBucket(bucket, hasNewConfig)
	}
	t.observeLink(bucket)
	if t.state.HasBucketHeaders {
		bucket = makeHeader(bucket)
	}
	outcome := &pb.SystemResult{Error: pending.Error, Buckets: []*pb.Bucket{bucket}}
	t.putOutcome(pending.RequestId, outcome)
	return outcome
}

// makeTarget applies the S3 rules. The target keeps the generation of published, which may be nil.
func (t *transaction) makeTarget(published *pb.Bucket, request *pb.BeginBucketChange) (*pb.Bucket, error) {
	name := request.Change.Name
	if err := t.checkRequester(published, request); err != nil {
		return nil, err
	}
	if create := request.Change.GetCreate(); create != nil {
		if published != nil {
			return nil, newBucketExistsError(name)
		}
		config := &pb.BucketConfig{IsLockEnabled: create.IsLockEnabled, Link: create.Link, MaxRetention: create.MaxRetention}
		config.HasForeignIds, config.Versioning = create.HasForeignIds, create.Versioning
		if create.IsLockEnabled || object.HasPeer(create.Link) {
			config.Versioning = pb.Versioning_VERSIONING_ENABLED
		}
		createdAt := request.Time.GetWallUs() + request.Time.GetElapsedUs()
		bucket := &pb.Bucket{Name: name, Id: request.NewBucketId, CreatedAtUs: createdAt, Config: config, Tags: create.Tags}
		if request.Requester != nil {
			bucket.AccountId = request.Requester.AccountId
			bucket.CreatorKeyId = cmp.Or(bucket.AccountId, request.Requester.AccessKeyId, t.state.RootKeyId)
		}
		return bucket, t.setTenant(bucket, "")
	}
	if published == nil {
		return nil, object.NewError(object.NoSuchBucket, "no bucket is named %q", name)
	}

	if err := checkLinkedChange(published, request.Change); err != nil {
		return nil, err
	}
	if expected := request.Change.ExpectedSettings; expected != nil && !hasExpectedSettings(published.Config, expected) {
		return nil, object.NewError(object.Conflict, "the versioning or the default retention of bucket %q has changed meanwhile", name)
	}
	if expected := request.Requester.GetExpectedPolicy(); expected != nil && !omitEmpty(expected).EqualVT(published.Access.GetPolicy()) {
		return nil, object.NewError(object.Conflict, "the policy of bucket %q has changed meanwhile", name)
	}
	if maximum := request.Change.ExpectedSettings.GetMaxRetention(); maximum != nil && !maximum.EqualVT(object.GetMaxRetention(published.Config)) {
		return nil, object.NewError(object.Conflict, "the maximum retention of bucket %q has changed meanwhile", name)
	}
	target := published.CloneVT()
	markClientSetting(target.Config.Link, request.Change)
	switch change := request.Change.Change.(type) {
	case *pb.BucketChange_Delete:
		target.Config.State = pb.BucketState_BUCKET_STATE_FROZEN
	case *pb.BucketChange_SetVersioning:
		return target, setVersioning(target, change.SetVersioning)
	case *pb.BucketChange_SetObjectLock:
		return target, setObjectLock(target, change.SetObjectLock.GetDefaultRetention())
	case *pb.BucketChange_SetLifecycle:
		setLifecycle(target.Config, change.SetLifecycle, request.Time)
	case *pb.BucketChange_SetTags:
		target.Tags = change.SetTags.GetAttributes()
	case *pb.BucketChange_SetMaxRetention:
		return target, setMaxRetention(target, change.SetMaxRetention)
	case *pb.BucketChange_SetQuotaBytes:
		return target, setQuota(target, change.SetQuotaBytes)
	case *pb.BucketChange_SetQuotaState:
		setQuotaState(target, change.SetQuotaState)
	case *pb.BucketChange_SetEncryption:
		target.Config.Encryption = change.SetEncryption
	case *pb.BucketChange_ChangeLink:
		return target, changeLink(target, change.ChangeLink, request)
	case *pb.BucketChange_SetFeed:
		return target, setFeed(target, change.SetFeed, request)
	case *pb.BucketChange_ChangeNotifications:
		return target, changeNotifications(target, change.ChangeNotifications, request)
	case *pb.BucketChange_SetPolicy, *pb.BucketChange_SetCors, *pb.BucketChange_SetMinRetention, *pb.BucketChange_SetAccountId,
		*pb.BucketChange_RefreshAccountLimits, *pb.BucketChange_SetFeatureRemoval:
		return target, applyAccessChange(target, request.Change)
	case *pb.BucketChange_SetTenant:
		return target, t.setTenant(target, change.SetTenant)
	default:
		return nil, object.NewError(object.InvalidArgument, "the request for bucket %q names no change", name)
	}
	return target, nil
}

// hasExpectedSettings compares the versioning and the default retention, and if expected has an import, whether a client has set them.
func hasExpectedSettings(config, expected *pb.BucketConfig) bool {
	own, assumed := config.Link.GetImport(), expected.Link.GetImport()
	return expected.Versioning == config.Versioning && expected.DefaultRetention.EqualVT(config.DefaultRetention) &&
		(assumed == nil || assumed.HasClientVersioning == own.GetHasClientVersioning() && assumed.HasClientRetention == own.GetHasClientRetention())
}

// markClientSetting keeps the passes of an import from overwriting what change sets. Their own changes have ExpectedSettings.
func markClientSetting(link *pb.Link, change *pb.BucketChange) {
	if !object.HasActiveImport(link) || object.IsRereading(link) || change.ExpectedSettings != nil {
		return
	}
	switch change.Change.(type) {
	case *pb.BucketChange_SetVersioning:
		link.Import.HasClientVersioning = true
	case *pb.BucketChange_SetObjectLock:
		link.Import.HasClientRetention = true
	}
}

// checkRequester refuses a change that relies on a grant for another bucket of this name.
func (t *transaction) checkRequester(published *pb.Bucket, request *pb.BeginBucketChange) error {
	grant := object.NamedGrant{ConfigVersion: request.Change.ConfigVersion, PredatesVersion6: t.state.ClusterVersion < clusterversion.Version6}
	switch requester := request.Requester; {
	case published == nil:
		return nil
	case requester == nil:
		// Cluster version 2 compares only configuration versions. Its message is part of the stored outcome.
		if !grant.CoversBucket(published) {
			return object.NewError(object.AccessDenied,
				"The grant of the access key on bucket %q ended when that bucket was deleted.", published.Name)
		}
		return nil
	case requester.GrantedBucketId == nil || request.Change.GetCreate() != nil:
		return nil
	default:
		grant.AccessKeyID, grant.AccountID, grant.BucketID = requester.AccessKeyId, requester.AccountId, *requester.GrantedBucketId
		return grant.CheckBucket(published)
	}
}

// setTenant selects, for an empty tenant, the account, or else the creator of the bucket unless that is the root key.
func (t *transaction) setTenant(bucket *pb.Bucket, tenant string) error {
	if !tenantPattern.MatchString(tenant) {
		return object.NewError(object.InvalidArgument, "tenant %.130q does not match %v", tenant, tenantPattern)
	}
	if bucket.Tenant = cmp.Or(tenant, bucket.AccountId); bucket.Tenant == "" && bucket.CreatorKeyId != t.state.RootKeyId {
		bucket.Tenant = bucket.CreatorKeyId
	}
	return nil
}

func setVersioning(bucket *pb.Bucket, versioning pb.Versioning) error {
	if versioning != pb.Versioning_VERSIONING_ENABLED && versioning != pb.Versioning_VERSIONING_SUSPENDED {
		return object.NewError(object.InvalidArgument, "versioning is %v, expected enabled or suspended", versioning)
	}
	if versioning == pb.Versioning_VERSIONING_SUSPENDED && bucket.Config.IsLockEnabled {
		return object.NewError(object.InvalidBucketState, "bucket %q has object lock enabled, so versioning cannot be suspended", bucket.Name)
	}
	bucket.Config.Versioning = versioning
	return nil
}

func setObjectLock(bucket *pb.Bucket, retention *pb.DefaultRetention) error {
	if bucket.Config.Versioning != pb.Versioning_VERSIONING_ENABLED {
		return object.NewError(object.InvalidBucketState, "object lock requires that versioning is enabled on bucket %q", bucket.Name)
	}
	if retention != nil && (retention.Mode == pb.RetentionMode_RETENTION_MODE_NONE || (retention.Days == 0) == (retention.Years == 0)) {
		return object.NewError(object.InvalidArgument,
			"default retention has mode %v, %d days and %d years, expected a mode and either days or years",
			retention.Mode, retention.Days, retention.Years)
	}
	bucket.Config.IsLockEnabled, bucket.Config.DefaultRetention = true, retention
	return nil
}

func setMaxRetention(bucket *pb.Bucket, maximum *pb.RetentionPeriod) error {
	if maximum.GetDays() == 0 && maximum.GetYears() == 0 {
		maximum = nil
	} else if period := object.GetDefaultPeriod(bucket.Config); object.IsShorterPeriod(maximum, period) {
		return object.NewError(object.InvalidArgument, "the maximum retention %s is shorter than the default retention %s of bucket %q",
			object.FormatPeriod(maximum), object.FormatPeriod(period), bucket.Name)
	}
	bucket.Config.MaxRetention = maximum
	return nil
}

// setLifecycle gives each expiration date an uptime deadline. A rule that keeps its ID and date
// never gets an earlier deadline, so storing it again while the clocks are ahead expires nothing.
func setLifecycle(config *pb.BucketConfig, lifecycle *pb.Lifecycle, now *pb.CommandTime) {
	previousRules := make(map[string]*pb.LifecycleRule)
	for _, rule := range config.Lifecycle.GetRules() {
		previousRules[rule.Id] = rule
	}
	wall := clock.GetEarliestWall(now)
	config.Lifecycle = nil
	for _, rule := range lifecycle.GetRules() {
		config.Lifecycle, rule.ExpirationUptimeUs = lifecycle, 0
		if rule.ExpirationDateUs == 0 {
			continue
		}
		rule.ExpirationUptimeUs = now.GetUptimeUs() + now.GetElapsedUs() + max(0, rule.ExpirationDateUs-wall)
		if previous := previousRules[rule.Id]; previous.GetExpirationDateUs() == rule.ExpirationDateUs {
			rule.ExpirationUptimeUs = max(rule.ExpirationUptimeUs, previous.ExpirationUptimeUs)
		}
	}
}
