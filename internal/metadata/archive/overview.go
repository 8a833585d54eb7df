package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/archivestore"
)

// overview condenses a scan. Its size depends on the ranges and the tails, but not on the number of logs and pieces.
type overview struct {
	// blobs has the manifests and the tails.
	blobs             catalog
	readable, durable inventory
	// pieceGroups is keyed by the name of the first piece.
	pieceGroups map[Name]pieceGroup
	// hasLogs includes the chains whose logs are all unreadable.
	hasLogs   map[chainID]bool
	blobCount int
}

// inventory describes the blobs that one blobFilter accepts.
type inventory struct {
	// bases are the complete ones.
	bases map[Name]bool
	// logs has the results of joinLogs.
	logs map[chainID][]Name
}

// pieceGroup changes whenever a base gets another piece.
type pieceGroup struct{ count, highestIndex uint64 }

// getGroupName is equal for the logs of a chain, and for the pieces of a base. Such names are adjacent in a scan.
func (n Name) getGroupName() Name {
	switch n.Kind {
	case KindLog:
		return Name{Kind: KindLog, Position: Position{RangeID: n.RangeID, Epoch: n.Epoch}}
	case KindPiece:
		return n.MakePieceName(0)
	default:
		return n
	}
}

// visitGroups calls visit for each group of scan, in the order of the kinds' names. It omits the names of later formats,
// which are therefore never deleted. visit must not retain members, but may retain its values.
func visitGroups(ctx context.Context, scan archivestore.Scan, visit func(group Name, members catalog)) error {
	group, members := Name{}, catalog{}
	for blob, err := range scan.Blobs {
		if err != nil {
			return err
		}
		name, err := ParseName(blob.Name)
		if err != nil {
			continue
		}
		if next := name.getGroupName(); next != group {
			if len(members) > 0 {
				visit(group, members)
			}
			if group, members = next, make(catalog, len(members)); ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
		members[name] = append(members[name], blob)
	}
	if len(members) > 0 {
		visit(group, members)
	}
	return nil
}

func readOverview(ctx context.Context, scan archivestore.Scan) (*overview, error) {
	o := &overview{blobs: catalog{}, pieceGroups: map[Name]pieceGroup{}, hasLogs: map[chainID]bool{},
		readable: inventory{map[Name]bool{}, map[chainID][]Name{}}, durable: inventory{map[Name]bool{}, map[chainID][]Name{}}}
	manifests := map[Name]Name{}
	addGroup := func(group Name, members catalog, target inventory, filter blobFilter) {
		if group.Kind == KindLog {
			target.logs[group.getChainID()] = joinLogs(members.listLogs(filter))
			return
		}
		manifest, isListed := manifests[group.MakePieceName(0)]
		if members[manifest] = o.blobs[manifest]; isListed && members.hasBlob(manifest, filter) {
			target.bases[manifest] = true
		}
	}
	return o, visitGroups(ctx, scan, func(group Name, members catalog) {
		o.blobCount += len(members)
		switch group.Kind {
		case KindTail:
			o.blobs[group] = members[group]
			return
		case KindBase:
			o.blobs[group], manifests[group.MakePieceName(0)] = members[group], group
		case KindLog:
			o.hasLogs[group.getChainID()] = true
		case KindPiece:
			last := slices.MaxFunc(slices.Collect(maps.Keys(members)), func(left, right Name) int { return cmp.Compare(left.Index, right.Index) })
			o.pieceGroups[group] = pieceGroup{uint64(len(members)), last.Index}
		}
		addGroup(group, members, o.readable, isReadable)
		addGroup(group, members, o.durable, isDurable)
	})
}

// listLogs returns the names that filter accepts, by start progress and with longer logs first. c has only the logs of one chain.
func (c catalog) listLogs(filter blobFilter) (logs []Name) {
	for name := range c {
		if c.hasBlob(name, filter) {
			logs = append(logs, name)
		}
	}
	slices.SortFunc(logs, func(left, right Name) int {
		return cmp.Or(cmp.Compare(left.StartProgress, right.StartProgress), cmp.Compare(right.Progress, left.Progress))
	})
	return logs
}

// joinLogs gives consecutive logs of one era the name that their merge would have. It keeps those that begin an era or end in a split.
// logs is a result of listLogs.
func joinLogs(logs []Name) (joined []Name) {
	lastIndexes := map[uint64]int{}
	for _, log := range logs {
		if log.PreviousEraID == log.EraID && log.RightRangeID == 0 {
			if index, isFound := lastIndexes[log.EraID]; isFound && log.StartProgress <= joined[index].Progress {
				joined[index].Progress = max(joined[index].Progress, log.Progress)
				continue
			}
			lastIndexes[log.EraID] = len(joined)
		}
		joined = append(joined, log)
	}
	return joined
}

// findRestorableProgress returns the highest progress that bases and logs restore, by position without progress. The tailSegments
// of a range count only if they include a split, because the checkpoint of the right side then depends on them.
func (i inventory) findRestorableProgress(tailSegments map[chainID][]Name) map[Position]uint64 {
	logs, isVisited, highest := maps.Clone(i.logs), map[Position]bool{}, map[Position]uint64{}
	for id, segments := range tailSegments {
		if slices.ContainsFunc(segments, func(segment Name) bool { return segment.RightRangeID != 0 }) {
			logs[id] = slices.Concat(logs[id], segments)
		}
	}
	var visitPosition func(Position)
	visitPosition = func(position Position) {
		if isVisited[position] {
			return
		}
		era := Position{position.RangeID, position.Epoch, position.EraID, 0}
		isVisited[position], highest[era] = true, max(highest[era], position.Progress)
		for _, log := range logs[position.getChainID()] {
			if !log.CanAdvance(position) {
				continue
			}
			if visitPosition(log.Position); log.RightRangeID != 0 {
				visitPosition(Position{log.RightRangeID, log.Epoch, log.EraID, log.Progress})
			}
		}
	}
	for base := range i.bases {
		visitPosition(base.Position)
	}
	return highest
}
