package volumefile

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileOnLargeSectorsTakesSingleBlocks(t *testing.T) {
	t.Parallel()
	const sectorSize = "16384"
	imagePath, mountPoint := filepath.Join(t.TempDir(), "disk.img"), t.TempDir()
	require.NoError(t, os.WriteFile(imagePath, nil, 0o600))
	require.NoError(t, os.Truncate(imagePath, 64<<20))
	runCommand := func(name string, arguments ...string) string {
		output, err := exec.Command(name, arguments...).CombinedOutput()
		if err != nil {
			t.Skipf("this host cannot mount a disk with sectors of %s bytes: %s: %v: %s", sectorSize, name, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	device := runCommand("losetup", "--find", "--show", "--sector-size", sectorSize, imagePath)
	defer runCommand("losetup", "--detach", device)
	runCommand("mkfs.ext4", "-q", "-F", "-b", sectorSize, device)
	runCommand("mount", device, mountPoint)
	defer runCommand("umount", "--lazy", mountPoint)

	file, err := openOSFile(filepath.Join(mountPoint, "member"), os.O_CREATE)
	require.NoError(t, err)
	defer file.Close()
	written, read := AllocateBlocks(BlockSize), AllocateBlocks(BlockSize)
	copy(written, "shard")
	require.NoError(t, file.WriteAt([][]byte{written}, BlockSize))
	require.NoError(t, file.Sync())
	_, err = file.ReadDirectAt(read, BlockSize)
	require.NoError(t, err)
	require.Equal(t, written, read)
}
