package s3api

import (
	"cmp"
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	compositeType  = "COMPOSITE"
	fullObjectType = "FULL_OBJECT"
)

// checksumKind holds the spellings of one algorithm.
type checksumKind struct {
	algorithm             pb.ChecksumAlgorithm
	name, header, element string
}

var checksumKinds = [...]checksumKind{
	{checksum.CRC32, "CRC32", "x-amz-checksum-crc32", "ChecksumCRC32"},
	{checksum.CRC32C, "CRC32C", "x-amz-checksum-crc32c", "ChecksumCRC32C"},
	{checksum.CRC64NVME, "CRC64NVME", "x-amz-checksum-crc64nvme", "ChecksumCRC64NVME"},
	{checksum.SHA1, "SHA1", "x-amz-checksum-sha1", "ChecksumSHA1"},
	{checksum.SHA256, "SHA256", "x-amz-checksum-sha256", "ChecksumSHA256"},
	{checksum.SHA512, "SHA512", "x-amz-checksum-sha512", "ChecksumSHA512"},
	{checksum.MD5, "MD5", "x-amz-checksum-md5", "ChecksumMD5"},
	{checksum.XXHash64, "XXHASH64", "x-amz-checksum-xxhash64", "ChecksumXXHASH64"},
	{checksum.XXHash3, "XXHASH3", "x-amz-checksum-xxhash3", "ChecksumXXHASH3"},
	{checksum.XXHash128, "XXHASH128", "x-amz-checksum-xxhash128", "ChecksumXXHASH128"},
}

func findChecksumKind(matches func(*checksumKind) bool) *checksumKind {
	for index := range checksumKinds {
		if matches(&checksumKinds[index]) {
			return &checksumKinds[index]
		}
	}
	return nil
}

func getChecksumKind(algorithm pb.ChecksumAlgorithm) *checksumKind {
	return findChecksumKind(func(kind *checksumKind) bool { return kind.algorithm == algorithm })
}

func findChecksumByHeader(name string) *checksumKind {
	return findChecksumKind(func(kind *checksumKind) bool { return kind.header == name })
}

func findChecksumByElement(name string) *checksumKind {
	return findChecksumKind(func(kind *checksumKind) bool { return kind.element == name })
}

func (k *checksumKind) decodeValue(text string) ([]byte, error) {
	value, err := base64.StdEncoding.DecodeString(text)
	if size := checksum.GetSize(k.algorithm); err != nil || len(value) != size {
		return nil, object.NewError(object.BadDigest, "A %s checksum must be the base64 encoding of %d bytes, not %.64q.", k.name, size, text)
	}
	return value, nil
}

// findChecksumHeader returns the only x-amz-checksum-ALGORITHM header, or a nil kind.
func (c *call) findChecksumHeader() (kind *checksumKind, value string, err error) {
	for _, field := range c.Header {
		if !strings.HasPrefix(field.Name, "x-amz-checksum-") {
			continue
		}
		if candidate := findChecksumByHeader(field.Name); candidate != nil {
			if kind != nil {
				return nil, "", object.NewError(object.InvalidRequest, "The request has more than one checksum: %s and %s.", kind.header, field.Name)
			}
			kind, value = candidate, field.Value
		}
	}
	return kind, value, nil
}

// isPlaceholderChecksum reports whether value is the checksum of zero bytes, which a presigner without the body puts in the query.
func (c *call) isPlaceholderChecksum(kind *checksumKind, value string) bool {
	return c.Header[c.sentHeaderCount:].HasField(kind.header) && value == base64.StdEncoding.EncodeToString(checksum.New(kind.algorithm).Sum(nil))
}

// parseChecksumAlgorithm returns the algorithm that the client asks the server to compute, if any.
func (c *call) parseChecksumAlgorithm() (pb.ChecksumAlgorithm, error) {
	name := cmp.Or(c.Header.Get("x-amz-checksum-algorithm"), c.Header.Get("x-amz-sdk-checksum-algorithm"))
	if name == "" {
		return 0, nil
	}
	kind := findChecksumKind(func(kind *checksumKind) bool { return strings.EqualFold(kind.name, name) })
	if kind == nil {
		var names []string
		for _, kind := range checksumKinds {
			names = append(names, kind.name)
		}
		return 0, (&enumeration{supported: names, undefinedCode: object.InvalidRequest}).checkValue("x-amz-checksum-algorithm", name)
	}
	return kind.algorithm, c.checkAlgorithmEnabled(kind.algorithm)
}

// checkAlgorithmEnabled keeps an algorithm from the replicas of a release that would refuse it.
func (c *call) checkAlgorithmEnabled(algorithm pb.ChecksumAlgorithm) error {
	if !checksum.NeedsVersion5(algorithm) {
		return nil
	}
	return c.requireVersion5("The checksum algorithm " + checksum.GetAlgorithmName(algorithm))
}

// parseUploadChecksum returns the algorithm and type of a new multipart upload, or nil.
func (c *call) parseUploadChecksum() (*pb.Checksum, error) {
	algorithm, err := c.parseChecksumAlgorithm()
	if err != nil {
		return nil, err
	}
	kind, checksumType := getChecksumKind(algorithm), strings.ToUpper(c.Header.Get("x-amz-checksum-type"))
	switch {
	case kind == nil && checksumType == "":
		return nil, nil
	case kind == nil:
		return nil, object.NewError(object.InvalidRequest, "x-amz-checksum-type requires x-amz-checksum-algorithm.")
	case checksumType == fullObjectType && checksum.IsCRC(algorithm), checksumType == "" && algorithm == checksum.CRC64NVME:
		return &pb.Checksum{Algorithm: algorithm}, nil
	case checksumType == compositeType && algorithm != checksum.CRC64NVME, checksumType == "":
		return &pb.Checksum{Algorithm: algorithm, IsComposite: true}, nil
	}
	return nil, object.NewError(object.InvalidRequest, "The checksum type %.32q cannot be used with %s.", checksumType, kind.name)
}

// parseObjectChecksum returns the checksum that Complete expects for the whole object, or nil.
func (c *call) parseObjectChecksum() (*pb.Checksum, error) {
	kind, text, err := c.findChecksumHeader()
	if kind == nil {
		return nil, err
	}
	if err := c.checkAlgorithmEnabled(kind.algorithm); err != nil {
		return nil, err
	}
	text, _, hasPartCount := strings.Cut(text, "-")
	value, err := kind.decodeValue(text)
	isComposite := hasPartCount || strings.EqualFold(c.Header.Get("x-amz-checksum-type"), compositeType)
	return &pb.Checksum{Algorithm: kind.algorithm, Value: value, IsComposite: isComposite}, err
}

func getChecksumType(value *pb.Checksum) string {
	if value.GetIsComposite() {
		return compositeType
	}
	return fullObjectType
}

func formatChecksum(value *pb.Checksum, partCount uint32) string {
	text := base64.StdEncoding.EncodeToString(value.Value)
	if value.IsComposite && partCount > 0 {
		return text + "-" + strconv.Itoa(int(partCount))
	}
	return text
}

// addChecksumHeader reports whether value holds a checksum. partCount is 0 for a part's checksum.
func (c *call) addChecksumHeader(value *pb.Checksum, partCount uint32) bool {
	if len(value.GetValue()) == 0 {
		return false
	}
	c.response.AddHeader(getChecksumKind(value.Algorithm).header, formatChecksum(value, partCount))
	return true
}

func (c *call) addVersionChecksumHeaders(version *pb.Version) {
	if c.addChecksumHeader(version.Checksum, version.PartCount) {
		c.response.AddHeader("x-amz-checksum-type", getChecksumType(version.Checksum))
	}
}

func (w *xmlWriter) writeChecksum(value *pb.Checksum, partCount uint32) bool {
	if len(value.GetValue()) == 0 {
		return false
	}
	w.writeText(getChecksumKind(value.Algorithm).element, formatChecksum(value, partCount))
	return true
}

func (w *xmlWriter) writeVersionChecksum(version *pb.Version) {
	if w.writeChecksum(version.Checksum, version.PartCount) {
		w.writeText("ChecksumType", getChecksumType(version.Checksum))
	}
}
