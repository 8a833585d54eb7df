package object

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

// StandardClass is the storage class of a version whose write has named none.
const StandardClass = pb.StorageClass_STORAGE_CLASS_STANDARD

var storageClassNames = [...]string{
	StandardClass: "STANDARD",
	pb.StorageClass_STORAGE_CLASS_REDUCED_REDUNDANCY:  "REDUCED_REDUNDANCY",
	pb.StorageClass_STORAGE_CLASS_STANDARD_IA:         "STANDARD_IA",
	pb.StorageClass_STORAGE_CLASS_ONEZONE_IA:          "ONEZONE_IA",
	pb.StorageClass_STORAGE_CLASS_INTELLIGENT_TIERING: "INTELLIGENT_TIERING",
	pb.StorageClass_STORAGE_CLASS_GLACIER_IR:          "GLACIER_IR",
}

// ListStorageClassNames returns the storage classes of S3 that allow a read without a restore.
func ListStorageClassNames() []string { return slices.Clone(storageClassNames[:]) }

// GetStorageClassName returns the name that S3 uses. A class that this build does not know is read like the standard one.
func GetStorageClassName(class pb.StorageClass) string {
	if uint(class) >= uint(len(storageClassNames)) {
		class = StandardClass
	}
	return storageClassNames[class]
}

// ParseStorageClass ignores letter case. It returns StandardClass for an empty or unknown name.
func ParseStorageClass(name string) (class pb.StorageClass, isKnown bool) {
	index := slices.IndexFunc(storageClassNames[:], func(candidate string) bool { return strings.EqualFold(candidate, name) })
	return pb.StorageClass(max(index, 0)), index >= 0 || name == ""
}
