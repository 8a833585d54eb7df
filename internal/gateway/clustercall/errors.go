package clustercall

import (
	"errors"

	"github.com/rangestore/rangestore/internal/object"
)

// ConvertMetadataError reports a failure without a code, such as a canceled context, as an unknown outcome.
func ConvertMetadataError(err error) error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*object.Error](err); ok {
		return coded
	}
	return object.NewError(object.ServiceUnavailable, "metadata request: %v", err)
}

// ConvertVolumeError keeps the codes used between nodes, such as NotFound, from reaching a client.
func ConvertVolumeError(operation string, err error) error {
	code := object.GetCode(err)
	if code != object.SlowDown && code != object.StorageFull {
		code = object.ServiceUnavailable
	}
	return object.NewError(code, "%s: %v", operation, err)
}
