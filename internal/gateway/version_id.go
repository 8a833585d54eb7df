package gateway

import (
	"context"
	"encoding/binary"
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

const (
	nullVersionID     = object.NullVersionID
	versionFieldWidth = 16
	// nullMarkerPrefix starts a version-id-marker that names a null version by its sequence. A plain
	// "null" would lose its position once that version is deleted or replaced.
	nullMarkerPrefix = "null."
)

const (
	// finalizationTimeout allows for several heartbeat intervals.
	finalizationTimeout      = 3 * time.Second
	finalizationPollInterval = 20 * time.Millisecond
)

// AppendListedVersionID appends the text of the ID of an entry of ListVersions.
func AppendListedVersionID(destination []byte, entry *pb.ListEntry) []byte {
	return object.AppendVersionID(destination, entry.Sequence, entry.VersionTag, entry.IsNull)
}

// FormatVersionMarker returns the version-id-marker that continues a listing after entry, even once that is deleted.
func FormatVersionMarker(entry *pb.ListEntry) string {
	if entry.IsNull {
		return string(object.AppendVersionID([]byte(nullMarkerPrefix), entry.Sequence, 0, false))
	}
	return string(AppendListedVersionID(nil, entry))
}

// parseVersionField returns 0 unless text has 16 hexadecimal digits.
func parseVersionField(text string) uint64 {
	var encoded [8]byte
	if !decodeHex(encoded[:], text) {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[:])
}

// ParseVersionID returns nil for the empty text, which selects the current version.
func ParseVersionID(text string) (*pb.VersionID, error) {
	switch text {
	case "":
		return nil, nil
	case nullVersionID:
		return &pb.VersionID{IsNull: true}, nil
	}
	tagOffset := min(len(text), versionFieldWidth)
	id := &pb.VersionID{Sequence: parseVersionField(text[:tagOffset]), Tag: parseVersionField(text[tagOffset:])}
	if id.Sequence == 0 || id.Tag == 0 && tagOffset < len(text) {
		return nil, object.NewError(object.InvalidArgument,
			"version ID %.64q is neither null nor one or two nonzero numbers of 16 hexadecimal digits", text)
	}
	return id, nil
}

// parseVersionMarker accepts a version ID or the result of FormatVersionMarker. A marker is only a position, so the
// result has no tag.
func parseVersionMarker(text string) (*pb.VersionID, error) {
	if field, isNull := strings.CutPrefix(text, nullMarkerPrefix); isNull && parseVersionField(field) != 0 {
		return &pb.VersionID{Sequence: parseVersionField(field), IsNull: true}, nil
	}
	id, err := ParseVersionID(text)
	if id != nil {
		id.Tag = 0
	}
	return id, err
}

// resolveVersionID is ParseVersionID for a selector that is sent to a range. A replica of the fourth release would
// ignore its tag in a query, and stop at it in a command.
func (g *Gateway) resolveVersionID(ctx context.Context, text string) (*pb.VersionID, error) {
	id, err := ParseVersionID(text)
	// Admin commands have no Cluster, and take their IDs from listings.
	if id.GetTag() == 0 || g.cluster == nil || g.cluster.GetClusterVersion() >= clusterversion.Version5 {
		return id, err
	}
	// Another gateway may have learned of the finalization first, and issued the ID.
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetClusterVersion{GetClusterVersion: &pb.Empty{}}}
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	if isOfFourthRelease := errors.Is(err, object.InvalidArgument); err != nil && !isOfFourthRelease {
		return nil, clustercall.ConvertMetadataError(err)
	}
	if result.GetState().GetClusterVersion() < clusterversion.Version5 {
		return nil, object.NewError(object.InvalidArgument,
			"version ID %q is not of this cluster, which issues IDs of that length only from cluster version %d",
			text, clusterversion.Version5)
	}
	return id, g.waitForVersion5(ctx)
}

func (g *Gateway) waitForVersion5(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finalizationTimeout)
	defer cancel()
	for g.cluster.GetClusterVersion() < clusterversion.Version5 {
		if clock.WaitForDuration(ctx, finalizationPollInterval) != nil {
			return object.NewError(object.ServiceUnavailable,
				"the node has not received cluster version %d yet", clusterversion.Version5)
		}
	}
	return nil
}
