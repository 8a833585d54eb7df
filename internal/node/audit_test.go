package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAccessLogReachesNoDataDirectoryThroughALink(t *testing.T) {
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	require.NoError(t, os.Mkdir(getPath("disk"), 0o700))
	for name, target := range map[string]string{"directory-link": getPath("disk"), "dangling-link": "disk/access.log", "cycle": "cycle"} {
		require.NoError(t, os.Symlink(target, getPath(name)))
	}
	for path, directory := range map[string]string{
		"directory-link/access.log": "disk", "dangling-link": "disk", "disk/access.log": "directory-link", "disk/new/access.log": "directory-link/new",
	} {
		require.ErrorContains(t, checkAccessLogPath(getPath(path), []string{getPath(directory)}), "must be outside", path)
	}
	for _, path := range []string{"", getPath("access.log"), getPath("cycle")} {
		require.NoError(t, checkAccessLogPath(path, []string{getPath("disk")}), path)
	}
}

func TestHungDataDirectoryIsComparedUnresolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolved := resolveDirectories([]string{"/hung", "/intact"}, func(path string) string {
			if path == "/hung" {
				<-t.Context().Done()
			}
			return "/target" + path
		})
		require.Equal(t, []string{"/hung", "/target/intact"}, resolved)
	})
}
