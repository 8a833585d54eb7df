package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

// maxParallelPresenceChecks bounds the requests with which one span confirms its removals, or counts parts.
const maxParallelPresenceChecks = 8

const reasonUnlisted = "the source has it, but omits it from its listing, so other versions of its key may be missing here"

// comparison is a window of the source with the imported versions of its keys.
type comparison struct {
	window importscan.Window
	local  []importscan.LocalVersion
	// localIDs has the ID of each of local.
	localIDs map[versionName]*pb.VersionID
}

// makeScanPosition returns the start of a scan of the keys of window.
func makeScanPosition(window importscan.Window) *pb.ScanPosition {
	position := &pb.ScanPosition{Key: []byte(window.AfterKey + "\x00")}
	if !window.IsLast {
		position.EndKey = []byte(window.LastKey + "\x00")
	}
	return position
}

// isLocked never takes a version for unlocked that a later command cannot remove.
func isLocked(scanned *pb.Change, now *pb.CommandTime) bool {
	return now.GetUptimeUs() < scanned.LockEndUptimeUs || clock.GetEarliestWall(now) < scanned.Version.Attributes.GetRetention().GetRetainUntilUs()
}

// visitComparisons divides window between keys, so that no part has far more versions here than one page of a scan.
func (i *Importer) visitComparisons(ctx context.Context, window importscan.Window, visit func(comparison) error) error {
	next := comparison{localIDs: map[versionName]*pb.VersionID{}}
	for position := makeScanPosition(window); position != nil; {
		scanned, err := i.Replica.getFeed().ScanVersions(ctx, i.Replica.BucketID, position, MaxPageChangeCount)
		if err != nil {
			return err
		}
		now := i.Replica.GetTime()
		for _, change := range scanned.Changes {
			id, key := change.Version.GetId(), string(change.Key)
			if epoch, _ := object.SplitVersionSequence(id.GetSequence()); id == nil || epoch > 0 || !window.ContainsKey(key) {
				continue
			}
			if count := len(next.local); count >= MaxPageChangeCount && next.local[count-1].Key != key {
				next.window, window = window.SplitAfter(next.local[count-1].Key)
				if err := visit(next); err != nil {
					return err
				}
				next = comparison{localIDs: map[versionName]*pb.VersionID{}}
			}
			version := importscan.SequencedVersion{Version: s3source.MakeListedVersion(change), Sequence: id.Sequence}
			next.local = append(next.local, importscan.LocalVersion{SequencedVersion: version, IsLocked: isLocked(change, now)})
			next.localIDs[versionName{key, id.Sequence}] = id
		}
		position = scanned.NextPosition
	}
	next.window = window
	return visit(next)
}

func makeSkip(version importscan.Version, reason string) *pb.SkippedVersion {
	return &pb.SkippedVersion{Key: []byte(version.Key), VersionId: version.ID, Reason: reason}
}

// foreignName identifies a version at the source.
type foreignName struct{ key, id string }

// planChanges returns the changes that make the keys of a window equal to the source, and the differences that remain. The
// removal of an ID immediately precedes its addition.
func (i *Importer) planChanges(ctx context.Context, compared comparison) (changes []*pb.Change, skipped []*pb.SkippedVersion, _ error) {
	plan := importscan.Compare(compared.window.Versions, compared.local)
	if key := compared.window.OversizedKey; key != "" {
		skipped = append(skipped, makeSkip(importscan.Version{Key: key}, fmt.Sprintf("the key has more than %d versions", importscan.MaxKeyVersionCount)))
	}
	for _, skip := range plan.Skips {
		skipped = append(skipped, makeSkip(skip.Version, string(skip.Reason)))
	}
	isHidden, err := i.findHiddenVersions(ctx, compared.window, plan.Removals)
	if err != nil {
		return nil, nil, err
	}
	removals := map[foreignName]*pb.Change{}
	for index, version := range plan.Removals {
		if isHidden[index] {
			skipped = append(skipped, makeSkip(version.Version, reasonUnlisted))
			continue
		}
		// A removal needs no ETag, so it has the form of a delete marker's.
		removed := &pb.Version{Id: compared.localIDs[versionName{version.Key, version.Sequence}], IsDeleteMarker: true}
		removals[foreignName{version.Key, version.ID}] = &pb.Change{Key: []byte(version.Key), Type: pb.ChangeType_CHANGE_TYPE_REMOVED, Version: removed}
	}
	takeRemoval := func(version importscan.SequencedVersion) {
		if name := (foreignName{version.Key, version.ID}); removals[name] != nil {
			changes = append(changes, removals[name])
			delete(removals, name)
		}
	}
	additions, failures, err := i.makeAdditions(ctx, plan.Additions)
	if err != nil {
		return nil, nil, err
	}
	for index, version := range plan.Additions {
		if i.Versioning == pb.Versioning_VERSIONING_NEVER_ENABLED && version.ID != object.NullVersionID {
			return nil, nil, object.NewError(object.Conflict, "the source lists version %q of key %q, although it has reported no versioning", version.ID, version.Key)
		}
		if err := failures[index]; err != nil {
			// A version that it would replace stays.
			delete(removals, foreignName{version.Key, version.ID})
			// The next pass finds the successor of a version that is gone. A final pass has none.
			if i.getFinishID() != 0 || !errors.Is(err, s3source.ErrVersionGone) {
				skipped = append(skipped, makeSkip(version.Version, s3source.GetReason(err)))
			}
		} else {
			takeRemoval(version)
			changes = append(changes, additions[index])
		}
	}
	if i.getFinishID() == 0 {
		postponeRemovals(removals, compared.local, plan.Additions)
	}
	for _, version := range plan.Removals {
		takeRemoval(version)
	}
	replacements, err := i.planETagReplacements(ctx, compared, plan.Additions)
	return append(changes, replacements...), skipped, cmp.Or(err, ctx.Err())
}

// postponeRemovals leaves the removal of a key's current version to the next pass if this one adds a newer version, which may
// be gone before its copy. The key would otherwise vanish here, although the source has always had it.
func postponeRemovals(removals map[foreignName]*pb.Change, local []importscan.LocalVersion, additions []importscan.SequencedVersion) {
	if len(removals) == 0 {
		return
	}
	current := map[string]importscan.SequencedVersion{}
	for _, version := range local {
		current[version.Key] = version.SequencedVersion
	}
	for _, added := range additions {
		if version := current[added.Key]; added.Sequence > version.Sequence {
			delete(removals, foreignName{version.Key, version.ID})
		}
	}
}

// makeAdditions returns a change or a failure for each of versions. It fails unless every failure concerns only its version.
func (i *Importer) makeAdditions(ctx context.Context, versions []importscan.SequencedVersion) ([]*pb.Change, []error, error) {
	additions, failures := make([]*pb.Change, len(versions)), make([]error, len(versions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPresenceChecks)
	for index, version := range versions {
		additions[index], failures[index] = s3source.MakeAddition(version)
		// A unique ETag ends in "-1" for any number of parts.
		if additions[index].GetVersion().GetPartCount() != 1 || i.isAbandoned(additions[index]) {
			continue
		}
		group.Go(func() (err error) {
			additions[index].Version.PartCount, err = i.Source.CountParts(ctx, version.Version)
			if errors.Is(err, s3source.ErrVersionGone) || errors.Is(err, s3source.ErrUnsupported) {
				failures[index], err = err, nil
			}
			return err
		})
	}
	return additions, failures, group.Wait()
}

// planETagReplacements returns a change for each version that is current at the source under a unique ETag, because a write has
// consumed the listed one. The changes are idempotent, and follow the additions.
func (i *Importer) planETagReplacements(ctx context.Context, compared comparison, additions []importscan.SequencedVersion) (changes []*pb.Change, _ error) {
	replaced, err := i.Source.FindReplacedETags(ctx, compared.window)
	if err != nil || len(replaced) == 0 {
		return nil, err
	}
	sequences := map[importscan.Version]uint64{}
	for _, version := range compared.local {
		sequences[version.Version] = version.Sequence
	}
	for _, version := range additions {
		sequences[version.Version] = version.Sequence
	}
	for _, version := range replaced {
		if sequence := sequences[version.Version]; sequence != 0 {
			changes = append(changes, &pb.Change{
				Key: []byte(version.Key), Type: pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS, ConsumedEtags: []*pb.ETag{version.Consumed},
				CurrentId: &pb.VersionID{Sequence: sequence}, CurrentEtag: version.Current,
			})
		}
	}
	return changes, nil
}

// findHiddenVersions reports for each removal whether the source has its ID, although the window lacks it. MinIO lists no key
// "d/x" while it has a key "d".
func (i *Importer) findHiddenVersions(ctx context.Context, window importscan.Window, removals []importscan.SequencedVersion) ([]bool, error) {
	if len(removals) == 0 {
		return nil, nil
	}
	isListed, isHidden := make(map[foreignName]bool, len(window.Versions)), make([]bool, len(removals))
	for _, version := range window.Versions {
		isListed[foreignName{version.Key, version.ID}] = true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPresenceChecks)
	for index, version := range removals {
		if !isListed[foreignName{version.Key, version.ID}] {
			group.Go(func() (err error) {
				isHidden[index], err = i.Source.HasVersion(ctx, version.Version)
				return err
			})
		}
	}
	return isHidden, group.Wait()
}
