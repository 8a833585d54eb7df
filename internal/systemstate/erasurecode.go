package systemstate

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MinParityCount is the number of disk losses that every new coded volume survives.
	MinParityCount = 2
	// MaxShardCount bounds the data and parity shards of a code together.
	MaxShardCount = 32
)

// ValidateParityCount checks a code that an operator chooses. It is no part of ValidateSettings, because
// a weaker code that format 1 has stored must neither change how its log applies nor block other settings.
func ValidateParityCount(code *pb.RedundancyCode) error {
	if code.GetParityCount() < MinParityCount {
		return object.NewError(object.InvalidArgument, "erasure code %d+%d does not survive the loss of %d disks; use at least %d parity shards",
			code.GetDataCount(), code.GetParityCount(), MinParityCount, MinParityCount)
	}
	return nil
}
