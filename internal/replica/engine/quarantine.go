package engine

import (
	"slices"
	"strings"
)

// ListQuarantines returns the quarantined directories of the cluster with clusterID, oldest first.
func (e *Engine) ListQuarantines(clusterID uint64) (paths []string, err error) {
	names, err := e.FS.List(e.directory)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, quarantinePrefix) {
			continue
		}
		if record, _ := readInventory(e.FS, e.GetPath(name)); clusterID != 0 && record.GetClusterId() == clusterID {
			paths = append(paths, e.GetPath(name))
		}
	}
	return paths, err
}

// GetNewestQuarantine returns the path of the newest quarantined directory of any cluster, or "".
func (e *Engine) GetNewestQuarantine() string {
	names, _ := e.FS.List(e.directory) // The result is only a hint.
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantinePrefix) })
	if len(names) == 0 {
		return ""
	}
	return e.GetPath(slices.Max(names))
}
