package metadataclient

import (
	"context"
	"math"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const volumePageSize = 1000

type systemReader = func(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error)

// GetVolume returns the current record of a volume, or object.NotFound.
func (c *Client) GetVolume(ctx context.Context, volumeID uint64) (*pb.Volume, error) {
	return getVolume(ctx, c.QuerySystem, volumeID)
}

func getVolume(ctx context.Context, querySystem systemReader, volumeID uint64) (*pb.Volume, error) {
	result, err := querySystem(ctx, keys.MakeVolumeKey(volumeID), &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: 1}})
	if err != nil {
		return nil, err
	}
	if len(result.Volumes) == 0 || result.Volumes[0].Id != volumeID {
		return nil, object.NewError(object.NotFound, "volume %d has no record", volumeID)
	}
	return result.Volumes[0], nil
}

// PutVolume stores volume if the stored generation (0 if absent) is volume.Generation - 1, and
// otherwise returns object.Conflict.
func (c *Client) PutVolume(ctx context.Context, volume *pb.Volume) error {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_PutVolume{PutVolume: volume}}
	if volume.InitialMemberCount != 0 {
		command.RequiredVersion = clusterversion.Version6
	} else if volume.TracksFormerMembers || volume.RefutedSlots != 0 {
		command.RequiredVersion = clusterversion.Version5
	}
	_, err := c.ProposeSystem(ctx, keys.MakeVolumeKey(volume.Id), command)
	return err
}

// ScanVolumes calls visit for each volume record from firstVolumeID, in ID order.
func (c *Client) ScanVolumes(ctx context.Context, firstVolumeID uint64, visit func(*pb.Volume)) error {
	return scanVolumes(ctx, c.QuerySystem, firstVolumeID, visit)
}

func scanVolumes(ctx context.Context, querySystem systemReader, firstVolumeID uint64, visit func(*pb.Volume)) error {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: volumePageSize}}
	for key := keys.MakeVolumeKey(firstVolumeID); key.GetSpace() == keys.SpaceVolume; {
		result, err := querySystem(ctx, key, query)
		if err != nil {
			return err
		}
		for _, volume := range result.Volumes {
			visit(volume)
		}
		if key = result.RangeEndKey; len(result.Volumes) == volumePageSize {
			key = keys.MakeVolumeKey(result.Volumes[volumePageSize-1].Id + 1)
		}
	}
	return nil
}

// FindLastVolumeID returns the highest ID among the records of object volumes, or 0. It needs two queries per bit of the result.
func (c *Client) FindLastVolumeID(ctx context.Context) (uint64, error) {
	return findLastVolumeID(ctx, c.QuerySystem)
}

func findLastVolumeID(ctx context.Context, querySystem systemReader) (lastID uint64, _ error) {
	// No object volume has an ID from endID.
	for endID := uint64(object.FirstArchiveVolumeID); lastID+1 < endID; {
		probedID := min(2*lastID+1, lastID+(endID-lastID)/2)
		foundID, err := findNextVolumeID(ctx, querySystem, probedID)
		if err != nil {
			return 0, err
		}
		if foundID < endID {
			lastID = foundID
		} else {
			endID = probedID
		}
	}
	return lastID, nil
}

// findNextVolumeID returns the lowest ID from firstID that has a record, or math.MaxUint64.
func findNextVolumeID(ctx context.Context, querySystem systemReader, firstID uint64) (uint64, error) {
	for key := keys.MakeVolumeKey(firstID); key.GetSpace() == keys.SpaceVolume; {
		result, err := querySystem(ctx, key, &pb.SystemQuery{Operation: &pb.SystemQuery_ScanVolumes{ScanVolumes: 1}})
		if err != nil {
			return 0, err
		}
		if len(result.Volumes) > 0 {
			return result.Volumes[0].Id, nil
		}
		key = result.RangeEndKey
	}
	return math.MaxUint64, nil
}
