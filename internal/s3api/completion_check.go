package s3api

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkDeclaredChecksum verifies the part count at the end of a composite checksum, which the command of a Complete does not
// carry. It returns the declared checksum type, or "" if the request declares none.
func (c *call) checkDeclaredChecksum(request *gateway.CompleteUploadRequest) (checksumType string, err error) {
	checksumType = strings.ToUpper(c.Header.Get("x-amz-checksum-type"))
	if checksumType != "" && checksumType != compositeType && checksumType != fullObjectType {
		return "", object.NewError(object.InvalidRequest, "x-amz-checksum-type must be %s or %s, not %.32q.", compositeType, fullObjectType, checksumType)
	}
	_, text, _ := c.findChecksumHeader()
	if _, countText, hasPartCount := strings.Cut(text, "-"); hasPartCount {
		hasSameNumber := func(left, right gateway.CompletedPart) bool { return left.Number == right.Number }
		partCount := len(slices.CompactFunc(slices.Clone(request.Parts), hasSameNumber))
		if countText != strconv.Itoa(partCount) || checksumType == fullObjectType {
			return "", object.NewError(object.BadDigest, "The checksum %.64q does not describe the %d listed parts.", text, partCount)
		}
		checksumType = compositeType
	}
	return checksumType, nil
}

// checkUploadChecksumType compares checksumType, unless it is "", with that of the upload. It waits for the upload's range.
func (c *call) checkUploadChecksumType(request *gateway.CompleteUploadRequest, checksumType string) error {
	if checksumType == "" {
		return nil
	}
	// The type of an upload never changes, so this read cannot become stale.
	page, err := c.server.gateway.ListParts(c.Context, request.UploadName, nil, object.MaxPartCount, 0)
	if errors.Is(err, object.NoSuchUpload) || errors.Is(err, object.NoSuchBucket) {
		return nil // The request may repeat one that has succeeded.
	} else if err != nil {
		return err
	}
	// The range combines the checksums of the parts in the same way.
	combiner := checksum.NewCombiner(cmp.Or(page.Upload.GetChecksum(), request.ExpectedChecksum))
	return compareChecksumType(checksumType, combiner.GetChecksum())
}

func compareChecksumType(declaredType string, actual *pb.Checksum) error {
	if declaredType == "" || actual == nil || declaredType == getChecksumType(actual) {
		return nil
	}
	return object.NewError(object.BadDigest, "The request has a checksum of type %s, but the upload's %s checksum has the type %s.",
		declaredType, checksum.GetAlgorithmName(actual.Algorithm), getChecksumType(actual))
}

// compareCompletedVersion checks the result of a Complete. It can fail only for a repeated request, which has changed nothing,
// and for which the range compares only the parts.
func compareCompletedVersion(request *gateway.CompleteUploadRequest, checksumType string, version *pb.Version) error {
	switch expected := request.ExpectedChecksum; {
	case request.ExpectedSize != nil && *request.ExpectedSize != version.Size:
		return object.NewError(object.InvalidRequest, "x-amz-mp-object-size is %d, but the completed object has %d bytes.", *request.ExpectedSize, version.Size)
	case expected != nil && (expected.Algorithm != version.Checksum.GetAlgorithm() || !bytes.Equal(expected.Value, version.Checksum.GetValue())):
		return object.NewError(object.BadDigest, "%s is not the checksum of the completed object.", getChecksumKind(expected.Algorithm).header)
	}
	return compareChecksumType(checksumType, version.Checksum)
}
