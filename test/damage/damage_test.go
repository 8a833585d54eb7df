package damage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// site is the file, and the extent in it, that a cell damages.
type site struct {
	file
	extent extent
	random *rand.Rand
	faults diskFaults
	// olderFiles are earlier states of the files of the same pattern, oldest first. otherFiles are the current ones.
	olderFiles, otherFiles []file
	// nodeFiles are all current files of the node.
	nodeFiles []file
}

// damage is one column of the matrix.
type damage struct {
	name string
	// hasRegion is set for a damage that is applied to each region of a class in turn.
	hasRegion, needsContent bool
	// keepsContent is set for a damage that only a node with an open descriptor can notice.
	keepsContent bool
	apply        func(*site) error
}

func listDamages() []damage {
	return []damage{
		{name: "flipped-bit", hasRegion: true, needsContent: true, apply: flipBit},
		{name: "truncated", hasRegion: true, needsContent: true, apply: truncateFile},
		{name: "EIO", hasRegion: true, needsContent: true, apply: func(s *site) error { return addBadSector(s, syscall.EIO) }},
		{name: "ENODATA", hasRegion: true, needsContent: true, apply: func(s *site) error { return addBadSector(s, syscall.ENODATA) }},
		{name: "emptied", needsContent: true, apply: func(s *site) error { return os.Truncate(s.path, 0) }},
		{name: "deleted", apply: func(s *site) error { return os.Remove(s.path) }},
		{name: "older-copy", apply: restoreOlderCopy},
		{name: "renamed-intact-copy", keepsContent: true, apply: func(s *site) error { return replaceFile(s.path, s.content) }},
		{name: "renamed-damaged-copy", needsContent: true, apply: renameDamagedCopy},
		{name: "renamed-other-file", needsContent: true, apply: renameOtherFile},
	}
}

func flipBit(s *site) error {
	handle, err := os.OpenFile(s.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	offset := s.extent.selectOffset(s.random)
	_, err = handle.WriteAt([]byte{s.content[offset] ^ 1<<s.random.IntN(8)}, int64(offset))
	return errors.Join(err, handle.Close())
}

// truncateFile cuts either between two structures, which leaves no invalid byte, or inside one.
func truncateFile(s *site) error {
	return os.Truncate(s.path, int64(selectOne(s.random, s.extent.start, s.extent.selectOffset(s.random))))
}

func addBadSector(s *site, errno syscall.Errno) error {
	start := int64(s.extent.selectOffset(s.random) / blockSize * blockSize)
	return s.faults.getSectorFile(s.path).saveSectors(badSectors{start, start + blockSize, errno})
}

func (s *site) isSubstitute(f file) bool {
	return len(f.content) > 0 && !bytes.Equal(f.content, s.content)
}

// restoreOlderCopy prefers the file's own earlier content. A file that never changes gets that of a predecessor, and a marker its name.
func restoreOlderCopy(s *site) error {
	changed := filterFiles(s.olderFiles, s.isSubstitute)
	if own := filterFiles(changed, func(f file) bool { return f.path == s.path }); len(own) > 0 {
		return os.WriteFile(s.path, own[len(own)-1].content, 0o600)
	}
	if len(changed) > 0 {
		return os.WriteFile(s.path, findClosestSize(changed, s.file).content, 0o600)
	}
	for _, older := range slices.Backward(s.olderFiles) {
		if strings.HasPrefix(filepath.Base(s.path), "marker.") && older.path != s.path {
			return os.Rename(s.path, older.path)
		}
	}
	return os.WriteFile(s.path, s.content, 0o600)
}

func renameDamagedCopy(s *site) error {
	content := slices.Clone(s.content)
	content[s.extent.selectOffset(s.random)] ^= 1 << s.random.IntN(8)
	return replaceFile(s.path, content)
}

// renameOtherFile installs a copy of another valid file of the same format, as a mistaken restore does.
func renameOtherFile(s *site) error {
	others := filterFiles(s.otherFiles, s.isSubstitute)
	if len(others) == 0 {
		// The class has only one content, so a file of another class replaces it.
		others = filterFiles(s.nodeFiles, s.isSubstitute)
	}
	return replaceFile(s.path, findClosestSize(others, s.file).content)
}

// findClosestSize returns the substitute for original that a check of the size is least likely to reveal.
func findClosestSize(files []file, original file) file {
	getDistance := func(f file) int {
		return max(len(f.content)-len(original.content), len(original.content)-len(f.content))
	}
	return slices.MinFunc(files, func(left, right file) int { return getDistance(left) - getDistance(right) })
}

func replaceFile(path string, content []byte) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "replacement")
	return errors.Join(os.WriteFile(temporaryPath, content, 0o600), os.Rename(temporaryPath, path))
}

func selectOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
