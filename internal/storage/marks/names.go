package marks

import (
	"path/filepath"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// nameEncoding is how a file holds the marks whose spans begin or end at an object key. The other marks and the boots
// are in plain text, so they do not depend on the disk's copy of the cluster key.
type nameEncoding int

const (
	// namesOmitted keeps them in memory, while neither the cluster nor a file has told the node which encoding is allowed.
	namesOmitted nameEncoding = iota
	namesPlain
	namesSealed
)

func hasObjectKey(mark *pb.Mark) bool {
	_, start, _ := keys.RangeKey(mark.StartKey).ParseObjectKey()
	_, end, _ := keys.RangeKey(mark.EndKey).ParseObjectKey()
	return len(start)+len(end) > 0
}

func (k *Keeper) selectEncoding() nameEncoding {
	if version := k.options.GetClusterVersion(); version >= clusterversion.Version3 && k.options.GetKey() != nil {
		return namesSealed
	} else if version != 0 && version < clusterversion.Version3 {
		return namesPlain
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return max(k.loadedEncoding, k.encoding)
}

func (k *Keeper) encodeFrames(marks []*pb.Mark, boots []*pb.BootEntry, sets *pb.StorageSetRecord) (frames []*pb.WitnessFrame) {
	var plain, sealed []*pb.Mark
	for _, mark := range marks {
		if k.encoding == namesPlain || !hasObjectKey(mark) {
			plain = append(plain, mark)
		} else if k.encoding == namesSealed {
			sealed = append(sealed, mark)
		}
	}
	clusterID := k.options.Disks.GetClusterID()
	for batch := range slices.Chunk(plain, maxFrameMarkCount) {
		frames = append(frames, &pb.WitnessFrame{ClusterId: clusterID, Marks: batch})
	}
	for batch := range slices.Chunk(sealed, maxFrameMarkCount) {
		encoded, _ := (&pb.WitnessFrame{Marks: batch}).MarshalVT() // Cannot fail: the schema has no required or validated field.
		frames = append(frames, &pb.WitnessFrame{ClusterId: clusterID, SealedMarks: k.options.GetKey().SealMarks(encoded)})
	}
	for batch := range slices.Chunk(boots, maxFrameMarkCount) {
		frames = append(frames, &pb.WitnessFrame{ClusterId: clusterID, Boots: batch})
	}
	if sets != nil {
		encoded, _ := sets.MarshalVT() // Cannot fail, as above.
		frames = append(frames, &pb.WitnessFrame{ClusterId: clusterID, StorageSets: encoded})
	}
	return frames
}

// decodeMarks requires the mutex. Sealed marks that it cannot open are lost, like those of a damaged frame.
func (k *Keeper) decodeMarks(directory string, frame *pb.WitnessFrame) []*pb.Mark {
	if slices.ContainsFunc(frame.Marks, hasObjectKey) {
		k.loadedEncoding, k.plainDirectories[directory] = max(k.loadedEncoding, namesPlain), true
	}
	if len(frame.SealedMarks) == 0 {
		return frame.Marks
	}
	if key, opened := k.options.GetKey(), (&pb.WitnessFrame{}); key != nil {
		if encoded, err := key.OpenMarks(frame.SealedMarks); err == nil && opened.UnmarshalVT(encoded) == nil {
			k.loadedEncoding = namesSealed
			return opened.Marks
		}
	}
	if !k.hasUnopenedFrame {
		k.options.Logger.Warn("no stored cluster key opens part of the witness file, which will be replaced", "directory", directory)
	}
	k.hasUnopenedFrame = true
	return nil
}

// removePlainFiles follows the creation of a file, which supersedes those on the other disks.
func (k *Keeper) removePlainFiles() {
	disks := k.listWorkingDisks()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, disk := range disks {
		if k.hasFileIn(disk.Path) {
			k.plainDirectories[disk.Path] = k.encoding == namesPlain
		}
		if k.encoding != namesSealed || !k.plainDirectories[disk.Path] {
			continue
		}
		delete(k.plainDirectories, disk.Path)
		go func() { // That disk may hang.
			if err := k.options.FS.RemoveFile(filepath.Join(disk.Path, fileName)); err != nil {
				k.options.Logger.Warn("removing a former witness file failed", "directory", disk.Path, "error", err)
			}
		}()
	}
}
