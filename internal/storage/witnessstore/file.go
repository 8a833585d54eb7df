package witnessstore

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// A file is a sequence of frames, each at a block boundary: the CRC-32 of what follows, the size of
// a pb.WitnessFrame, both in 4 little-endian bytes, and that message.
const (
	frameHeaderSize = 8
	// maxFrameMarkCount bounds what one damaged block loses.
	maxFrameMarkCount = 256
	// The file is rewritten when its appended frames exceed both this size and that of the table.
	minRewriteSize = 256 << 10
	// minReservedSize lets a small table grow while its disk is full.
	minReservedSize = 32 << 10
)

// markFile is the file that a node appends to.
type markFile struct {
	volumefile.File
	size, initialSize int64
}

// readFrames returns the intact frames at path. After an error it returns those that it could read too.
func readFrames(fileSystem volumefile.FS, path string) (frames []*pb.WitnessFrame, err error) {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, _, err := file.GetSize()
	content := make([]byte, size)
	for offset := int64(0); offset < size; offset += volumefile.BlockSize {
		_, readErr := file.ReadAt(content[offset:min(size, offset+volumefile.BlockSize)], offset)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			err = readErr
		}
	}
	for ; len(content) >= frameHeaderSize; content = content[min(len(content), volumefile.BlockSize):] {
		end, frame := frameHeaderSize+int(binary.LittleEndian.Uint32(content[4:])), &pb.WitnessFrame{}
		if end <= len(content) && crc32.ChecksumIEEE(content[4:end]) == binary.LittleEndian.Uint32(content) &&
			frame.UnmarshalVT(content[frameHeaderSize:end]) == nil {
			frames = append(frames, frame)
		}
	}
	return frames, err
}

// createFile atomically and durably replaces the file at path by one with frames. Once ctx has ended it changes
// no name, because another disk may be mounted there by now.
func createFile(ctx context.Context, fileSystem volumefile.FS, path string, frames []*pb.WitnessFrame) (*markFile, error) {
	created, err := fileSystem.CreateFile(path + ".new")
	if err != nil {
		return nil, err
	}
	file := &markFile{File: created}
	if err = errors.Join(file.appendFrames(frames), file.Sync(), ctx.Err()); err == nil {
		err = errors.Join(fileSystem.RenameFile(path+".new", path), fileSystem.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if file.initialSize = file.size; ctx.Err() == nil {
		reserveSpace(fileSystem, path+".new", 2*file.size+minReservedSize)
	}
	return file, nil
}

// replaceFile is createFile for a file that is not appended to.
func replaceFile(ctx context.Context, fileSystem volumefile.FS, path string, frames []*pb.WitnessFrame) error {
	file, err := createFile(ctx, fileSystem, path, frames)
	if err != nil {
		return err
	}
	return file.Close()
}

// reserveSpace fills the file that the next rewrite truncates, so that it finds space on a full disk. It takes what it can get.
func reserveSpace(fileSystem volumefile.FS, path string, size int64) {
	file, err := fileSystem.CreateFile(path)
	if err != nil {
		return
	}
	defer file.Close()
	if zeros := volumefile.AllocateBlocks(int(size)); file.WriteAt([][]byte{zeros}, 0) != nil {
		for offset := int64(0); offset < size && file.WriteAt([][]byte{zeros[:volumefile.BlockSize]}, offset) == nil; {
			offset += volumefile.BlockSize
		}
	}
}

// appendFrames does not sync.
func (f *markFile) appendFrames(frames []*pb.WitnessFrame) error {
	for _, frame := range frames {
		end := frameHeaderSize + frame.SizeVT()
		blocks := volumefile.AllocateBlocks(end)
		if _, err := frame.MarshalToSizedBufferVT(blocks[frameHeaderSize:end]); err != nil {
			return err
		}
		binary.LittleEndian.PutUint32(blocks[4:], uint32(end-frameHeaderSize))
		binary.LittleEndian.PutUint32(blocks, crc32.ChecksumIEEE(blocks[4:end]))
		if err := f.WriteAt([][]byte{blocks}, f.size); err != nil {
			return err
		}
		f.size += int64(len(blocks))
	}
	return nil
}

func (f *markFile) needsRewrite() bool {
	return f.size-f.initialSize > max(minRewriteSize, f.initialSize)
}

func hasObjectKey(mark *pb.Mark) bool {
	_, start, _ := keys.RangeKey(mark.StartKey).ParseObjectKey()
	_, end, _ := keys.RangeKey(mark.EndKey).ParseObjectKey()
	return len(start)+len(end) > 0
}

// sealMarks returns a frame in which key encrypts the marks that name objects. A nil key omits those. The others are in plain
// text, so they do not depend on the disks' copies of the key.
func sealMarks(clusterID uint64, marks []*pb.Mark, key *clusterkey.Key) *pb.WitnessFrame {
	frame, sealed := &pb.WitnessFrame{ClusterId: clusterID}, &pb.WitnessFrame{}
	for _, mark := range marks {
		if hasObjectKey(mark) {
			sealed.Marks = append(sealed.Marks, mark)
		} else {
			frame.Marks = append(frame.Marks, mark)
		}
	}
	if key != nil && len(sealed.Marks) > 0 {
		encoded, _ := sealed.MarshalVT() // Cannot fail: the schema has no required or validated field.
		frame.SealedMarks = key.SealMarks(encoded)
	}
	return frame
}

// openMarks returns the marks of frame. isComplete is false if key, which may be nil, does not open the sealed ones.
func openMarks(frame *pb.WitnessFrame, key *clusterkey.Key) (marks []*pb.Mark, isComplete bool) {
	if len(frame.SealedMarks) == 0 || key == nil {
		return frame.Marks, len(frame.SealedMarks) == 0
	}
	opened := &pb.WitnessFrame{}
	if encoded, err := key.OpenMarks(frame.SealedMarks); err != nil || opened.UnmarshalVT(encoded) != nil {
		return frame.Marks, false
	}
	return slices.Concat(frame.Marks, opened.Marks), true
}
