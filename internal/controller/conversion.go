package controller

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkConversion judges the conversion that an update of the settings starts or changes.
func (t *controllerTerm) checkConversion(settings *pb.Settings) error {
	conversion := settings.GetConversion()
	if conversion == nil || conversion.EqualVT(t.term.GetSettings().GetConversion()) {
		return nil
	}
	code := settings.ErasureCode
	if version := t.term.GetClusterVersion(); version < clusterversion.Version5 {
		return object.NewError(object.InvalidRequest,
			"a conversion needs cluster version %d, and the cluster has version %d; run `rangestore upgrade finalize`", clusterversion.Version5, version)
	}
	if !conversion.Code.EqualVT(code) {
		return object.NewError(object.InvalidArgument, "the conversion has the code %v, and erasure-code is %v", conversion.Code, code)
	}
	volumes := t.volumes.GetStatus()
	if !volumes.IsLoaded {
		return object.NewError(object.ServiceUnavailable, "the volume records are not loaded yet")
	}
	if err := t.volumes.CheckErasureCode(code); err != nil {
		return err
	}
	if code.DataCount < 2 || volumes.NewChunkCode.GetDataCount() < 2 {
		return object.NewError(object.InvalidRequest, "new large chunks are stored as copies, so there is no code to convert to")
	}
	for _, stored := range volumes.StoredCodes {
		if stored.Code.ParityCount > code.ParityCount && !conversion.AllowsLessParity {
			return object.NewError(object.InvalidRequest,
				"%d volumes have the code %d+%d, and would survive only %d lost nodes at %d+%d; --accept-less-parity allows that",
				stored.VolumeCount, stored.Code.DataCount, stored.Code.ParityCount, code.ParityCount, code.DataCount, code.ParityCount)
		}
	}
	return nil
}
