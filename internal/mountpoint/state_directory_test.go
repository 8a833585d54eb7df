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
