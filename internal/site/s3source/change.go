package s3source

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// isStorableDate reports whether a range accepts the time of a version or a retention.
func isStorableDate(date time.Time) bool { return date.UnixMicro() >= 0 && date.UTC().Year() < 10_000 }

// MakeAddition returns the change that adds a listed version, without a request. It has no attributes and no checksum, which
// arrive with the bytes. It fails only with ErrUnsupported.
func MakeAddition(added importscan.SequencedVersion) (_ *pb.Change, err error) {
	version := &pb.Version{
		Id:             &pb.VersionID{Sequence: added.Sequence, IsNull: added.ID == object.NullVersionID},
		IsDeleteMarker: added.IsDeleteMarker, Size: added.Size, LastModifiedUs: added.LastModifiedMs * 1000,
	}
	if !version.Id.IsNull {
		version.Id.Tag, version.Id.ForeignId = object.NewRandomID(), []byte(added.ID)
	}
	if !added.IsDeleteMarker {
		if version.Etag, err = parseETag(added.ETag); err != nil {
			return nil, err
		}
		version.PartCount = version.Etag.PartCount
	}
	switch {
	case len(added.Key) > object.MaxKeySize || !utf8.ValidString(added.Key):
		return nil, fmt.Errorf("%w: its key is not UTF-8 of at most %d bytes", ErrUnsupported, object.MaxKeySize)
	case !version.Id.IsNull && !object.IsForeignID(added.ID):
		return nil, fmt.Errorf("%w: its ID is too long, has a reserved prefix, or has a space, a character of XML or one outside of ASCII", ErrUnsupported)
	case !isStorableDate(time.UnixMilli(added.LastModifiedMs)):
		return nil, fmt.Errorf("%w: its date is not in the years from 1970 to 9999", ErrUnsupported)
	case version.PartCount == 0 && added.Size > object.MaxPartSize:
		return nil, fmt.Errorf("%w: it has %d bytes and no parts, expected at most %d", ErrUnsupported, added.Size, object.MaxPartSize)
	}
	return &pb.Change{Key: []byte(added.Key), Type: pb.ChangeType_CHANGE_TYPE_CREATED, Version: version}, nil
}

// MakeListedVersion reverses MakeAddition, also for the change that a scan returns of an imported version.
func MakeListedVersion(change *pb.Change) importscan.Version {
	version := change.Version
	listed := importscan.Version{
		Key: string(change.Key), ID: object.FormatVersionID(version.GetId()), IsDeleteMarker: version.GetIsDeleteMarker(),
		LastModifiedMs: version.GetLastModifiedUs() / 1000,
	}
	if etag := version.GetEtag(); etag != nil {
		listed.Size, listed.ETag = version.Size, string(object.AppendETag(nil, etag.Digest, etag.PartCount))
	}
	return listed
}

func parseETag(text string) (*pb.ETag, error) {
	digestText, countText, _ := strings.Cut(text, "-")
	// A text that does not parse differs from that of the result.
	digest, _ := hex.DecodeString(digestText)
	partCount, _ := strconv.ParseUint(countText, 10, 32)
	if len(digest) != md5.Size || partCount > object.MaxPartCount || string(object.AppendETag(nil, digest, uint32(partCount))) != text {
		return nil, fmt.Errorf("%w: ETag %q is not 32 lowercase hexadecimal digits with an optional part count", ErrUnsupported, text)
	}
	return &pb.ETag{Digest: digest, PartCount: uint32(partCount)}, nil
}
