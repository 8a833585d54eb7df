package objectstatetest

import (
	"crypto/md5"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// NewPart returns a part whose write begins at uptime, with every chunk in one volume. Its MD5 is
// that of its write ID.
func NewPart(number uint32, size, uptime int64, volumeID uint64) *pb.Part {
	writeID := object.NewWriteID(uptime)
	digest := md5.Sum(writeID[:])
	part := &pb.Part{Number: number, WriteId: writeID[:], Size: size, Md5: digest[:]}
	for offset := int64(0); offset < size; offset += object.ChunkSize {
		part.VolumeIds = append(part.VolumeIds, volumeID)
	}
	return part
}

// NewPut returns a PutObject command.
func NewPut(now *pb.CommandTime, part *pb.Part, attributes *pb.ObjectAttributes) *pb.Command {
	return &pb.Command{Time: now, Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{Part: part, Attributes: attributes}}}
}

// NewDelete returns a DeleteObject command. version may be nil.
func NewDelete(now *pb.CommandTime, version *pb.VersionID) *pb.Command {
	return &pb.Command{Time: now, Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: version}}}
}

// NewCreateUpload returns a CreateUpload command. checksum may be nil.
func NewCreateUpload(now *pb.CommandTime, checksum *pb.Checksum) *pb.Command {
	request := &pb.CreateUpload{Checksum: checksum, Nonce: object.NewRandomID()}
	return &pb.Command{Time: now, RequiredVersion: clusterversion.Latest, Operation: &pb.Command_CreateUpload{CreateUpload: request}}
}

// NewCommitPart returns a CommitPart command.
func NewCommitPart(now *pb.CommandTime, uploadID []byte, part *pb.Part) *pb.Command {
	return &pb.Command{Time: now, Operation: &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: uploadID, Part: part}}}
}

// NewComplete returns a CompleteUpload command that lists parts.
func NewComplete(now *pb.CommandTime, uploadID []byte, parts []*pb.Part) *pb.Command {
	request := &pb.CompleteUpload{UploadId: uploadID}
	hasher := md5.New()
	for index, part := range parts {
		if index == 0 || part.Number != parts[index-1].Number+1 {
			request.Parts = append(request.Parts, &pb.PartRun{First: part.Number})
		}
		request.Parts[len(request.Parts)-1].Count++
		hasher.Write(part.Md5)
	}
	request.EtagDigest = hasher.Sum(nil)
	return &pb.Command{Time: now, Operation: &pb.Command_CompleteUpload{CompleteUpload: request}}
}

// NewAbort returns an AbortUpload command.
func NewAbort(now *pb.CommandTime, uploadID []byte) *pb.Command {
	return &pb.Command{Time: now, Operation: &pb.Command_AbortUpload{AbortUpload: &pb.AbortUpload{UploadId: uploadID}}}
}
