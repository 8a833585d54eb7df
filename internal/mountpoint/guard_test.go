package mountpoint

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

const dataDirectory = "/srv/disk/data"

// admitWithMounts admits dataDirectory on a host that has the root file system and mounts.
func admitWithMounts(guard Guard, mounts ...*mountinfo.Info) error {
	table := append([]*mountinfo.Info{{Mountpoint: "/", Root: "/"}, {Mountpoint: "/srv/disk/d", Root: "/"}}, mounts...)
	return guard.admitPosition(record{findPosition(dataDirectory, table), dataDirectory})
}

func TestUnmountedDirectoryIsRefusedUntilItIsMountedOrItsRecordIsRemoved(t *testing.T) {
	for name, scenario := range map[string]struct{ mounted, unmounted []*mountinfo.Info }{
		"mount point":  {mounted: []*mountinfo.Info{{Mountpoint: dataDirectory, Root: "/"}}},
		"subdirectory": {mounted: []*mountinfo.Info{{Mountpoint: "/srv/disk", Root: "/"}}},
		"bind mount":   {mounted: []*mountinfo.Info{{Mountpoint: dataDirectory, Root: "/pool/volumes/first/data"}}},
		"bind mount of an unmounted host directory": {
			mounted:   []*mountinfo.Info{{Mountpoint: dataDirectory, Root: "/"}},
			unmounted: []*mountinfo.Info{{Mountpoint: dataDirectory, Root: "/mnt/disk"}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			stateDirectory := filepath.Join(t.TempDir(), "state")
			guard := Guard{StateDirectories: []string{stateDirectory}}
			require.NoError(t, admitWithMounts(guard, scenario.unmounted...))
			for range 2 {
				require.NoError(t, admitWithMounts(guard, scenario.mounted...))
				require.ErrorIs(t, admitWithMounts(guard, scenario.unmounted...), ErrNotMounted)
			}
			paths, err := filepath.Glob(stateDirectory + "/*")
			require.NoError(t, err)
			require.ErrorContains(t, admitWithMounts(guard, scenario.unmounted...), paths[0])
			require.NoError(t, os.Remove(paths[0]))
			require.NoError(t, admitWithMounts(guard, scenario.unmounted...))
		})
	}
}

func TestMountedDirectoryNeedsOneWritableStateDirectory(t *testing.T) {
	mount, file := &mountinfo.Info{Mountpoint: dataDirectory, Root: "/"}, filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	guard := Guard{StateDirectories: []string{file}}
	require.NoError(t, admitWithMounts(guard))
	require.ErrorContains(t, admitWithMounts(guard, mount), "--state-dir")
	guard.StateDirectories = append(guard.StateDirectories, t.TempDir())
	require.NoError(t, admitWithMounts(guard, mount))
	require.ErrorIs(t, admitWithMounts(guard), ErrNotMounted)
}

func TestRecordIsKeptOffTheMountThatItGuards(t *testing.T) {
	home, err := os.MkdirTemp("/dev/shm", "rangestore-test-")
	require.NoError(t, err)
	defer os.RemoveAll(home)
	guard, directory := Guard{StateDirectories: []string{filepath.Join(home, "state")}}, filepath.Join(home, "data")
	require.NoError(t, guard.AdmitDirectory(directory))
	guard.StateDirectories = append(guard.StateDirectories, t.TempDir())
	require.NoError(t, guard.AdmitDirectory(directory))

	require.NoError(t, os.RemoveAll(home))
	require.ErrorIs(t, guard.admitPosition(record{findPosition(directory, nil), directory}), ErrNotMounted)
}
