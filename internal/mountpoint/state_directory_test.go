package mountpoint

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func TestStateDirectoriesAvoidDataDisksAndRelativePaths(t *testing.T) {
	const home, other, relative = "/srv/disk/state", "/srv/state", "~/state"
	mounts := []*mountinfo.Info{{Mountpoint: "/"}, {Mountpoint: "/srv/disk"}, {Mountpoint: "/srv/second"}}
	for name, scenario := range map[string]struct{ candidates, dataDirectories, preferred, fallback []string }{
		"home on any data disk": {[]string{home, other}, []string{"/srv/second", "/srv/disk/data"}, []string{other}, []string{home}},
		"home on another disk":  {[]string{home, other}, []string{"/srv/second"}, []string{home, other}, []string{}},
		"unmounted data disk":   {[]string{other, home}, []string{"/srv/third"}, []string{other, home}, []string{}},
		"explicit":              {[]string{home}, []string{"/srv/disk"}, []string{home}, []string{}},
		"no other mount":        {[]string{home, home + "2", relative}, []string{"/srv/disk"}, []string{home, home + "2"}, []string{relative}},
	} {
		preferred, fallback := Guard{StateDirectories: scenario.candidates}.divideStateDirectories(scenario.dataDirectories, mounts)
		require.Equal(t, scenario.preferred, preferred, name)
		require.Equal(t, scenario.fallback, fallback, name)
	}
}

// The state moves to the first preferred directory, and is then deleted from the fallback ones.
func TestVolatileTemporaryDirectoryIsNotPreferredToADataDisk(t *testing.T) {
	const home = "/srv/disk/state"
	guard := Guard{StateDirectories: []string{home, TemporaryStateParent + "/rangestore-0"}}
	for mount, isVolatile := range map[mountinfo.Info]bool{
		{Mountpoint: "/", FSType: "ext4"}:                   false,
		{Mountpoint: "/var", FSType: "btrfs", Root: "/var"}: false,
		{Mountpoint: "/", FSType: "overlay"}:                true,
		{Mountpoint: "/var/tmp", FSType: "tmpfs"}:           true,
		{Mountpoint: "/var/tmp", FSType: "ext4", Root: "/var/tmp/systemd-private-1-rangestore.service-2/tmp"}: true,
	} {
		preferred, _ := guard.divideStateDirectories([]string{"/srv/disk/data"}, []*mountinfo.Info{&mount, {Mountpoint: "/srv/disk"}})
		require.Equal(t, isVolatile, preferred[0] == home, "%+v", mount)
	}
}
