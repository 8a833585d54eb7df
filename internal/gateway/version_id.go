package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const nullVersionID = object.NullVersionID

const (
	// finalizationTimeout allows for several heartbeat intervals.
	finalizationTimeout      = 3 * time.Second
	finalizationPollInterval = 20 * time.Millisecond
)

// AppendListedVersionID appends the text of the ID of an entry of ListVersions.
func AppendListedVersionID(destination []byte, entry *pb.ListEntry) []byte {
	if len(entry.ForeignId) > 0 {
		return append(destination, entry.ForeignId...)
	}
	return object.AppendVersionID(destination, entry.Sequence, entry.VersionTag, entry.IsNull)
}

// FormatVersionMarker returns the version-id-marker that continues a listing after entry, even once that is deleted.
func FormatVersionMarker(entry *pb.ListEntry) string {
	switch {
	case entry.IsNull:
		return string(object.AppendVersionID([]byte(object.NullMarkerPrefix), entry.Sequence, 0, false))
	case len(entry.ForeignId) > 0:
		return string(object.AppendVersionID([]byte(object.ForeignMarkerPrefix), entry.Sequence, 0, false))
	default:
		return string(AppendListedVersionID(nil, entry))
	}
}

// ParseVersionID returns nil for the empty text, which selects the current version. Only the range knows whether the bucket
// has foreign IDs, so it refuses a text that can only be one.
func ParseVersionID(text string) (*pb.VersionID, error) {
	switch text {
	case "":
		return nil, nil
	case nullVersionID:
		return &pb.VersionID{IsNull: true}, nil
	}
	id := &pb.VersionID{}
	if id.Sequence, id.Tag = object.ParseLocalID(text); id.Sequence != 0 && text == strings.ToLower(text) {
		return id, nil
	}
	if id.ForeignId = []byte(text); !object.IsForeignID(text) {
		return nil, object.NewMalformedIDError(text)
	}
	return id, nil
}

// parseVersionMarker accepts a version ID or the result of FormatVersionMarker. A marker is only a position, so the
// result has no tag. It has the text of an ID instead, which may be a foreign one.
func parseVersionMarker(text string) (*pb.VersionID, error) {
	for _, prefix := range [...]string{object.NullMarkerPrefix, object.ForeignMarkerPrefix} {
		if field, isPosition := strings.CutPrefix(text, prefix); isPosition {
			if sequence, tag := object.ParseLocalID(field); sequence != 0 && tag == 0 {
				return &pb.VersionID{Sequence: sequence, IsNull: prefix == object.NullMarkerPrefix}, nil
			}
		}
	}
	id, err := ParseVersionID(text)
	if id != nil && !id.IsNull {
		id.Tag, id.ForeignId = 0, []byte(text)
	}
	return id, err
}

// resolveVersionID is ParseVersionID for a selector that is sent to a range.
func (g *Gateway) resolveVersionID(ctx context.Context, text string) (*pb.VersionID, error) {
	id, err := ParseVersionID(text)
	if err != nil {
		return nil, err
	}
	return id, g.checkSelectorSupported(ctx, id)
}

// checkSelectorSupported adapts id, which may be nil, to the cluster version. A replica of version 4 would ignore its tag in a query,
// and stop at it in a command. So would one of version 5 with its foreign ID.
func (g *Gateway) checkSelectorSupported(ctx context.Context, id *pb.VersionID) error {
	// Admin commands have no Cluster, and take their IDs from listings.
	if id == nil || g.cluster == nil || g.cluster.GetClusterVersion() >= clusterversion.Version6 {
		return nil
	}
	required := clusterversion.Version6
	if id.Sequence != 0 {
		// `upgrade finalize` returns only once every serving gateway has version 6, so no version has been imported yet.
		if id.ForeignId, required = nil, clusterversion.Version5; id.Tag == 0 || g.cluster.GetClusterVersion() >= required {
			return nil
		}
	} else if len(id.ForeignId) == 0 {
		return nil
	}
	// Another gateway may have learned of the finalization first, and issued the ID.
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetClusterVersion{GetClusterVersion: &pb.Empty{}}}
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	if isOfFourthRelease := errors.Is(err, object.InvalidArgument); err != nil && !isOfFourthRelease {
		return clustercall.ConvertMetadataError(err)
	}
	if result.GetState().GetClusterVersion() < required {
		if id.Tag == 0 {
			return object.NewMalformedIDError(string(id.ForeignId))
		}
		return object.NewError(object.InvalidArgument,
			"version ID %q is not of this cluster, which issues IDs of that length only from cluster version %d",
			object.FormatVersionID(id), required)
	}
	return g.waitForClusterVersion(ctx, required)
}

func (g *Gateway) waitForClusterVersion(ctx context.Context, required clusterversion.Version) error {
	ctx, cancel := context.WithTimeout(ctx, finalizationTimeout)
	defer cancel()
	for g.cluster.GetClusterVersion() < required {
		if clock.WaitForDuration(ctx, finalizationPollInterval) != nil {
			return object.NewError(object.ServiceUnavailable,
				"the node has not received cluster version %d yet", required)
		}
	}
	return nil
}
