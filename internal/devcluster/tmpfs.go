package devcluster

import "os"

// TmpfsVariable sets --tmpfs-dir. Releases without that flag ignore it.
const TmpfsVariable = "RANGESTORE_TMPFS_DIR"

// MakeTmpfsDirectory creates a directory for the marks of a temporary cluster, which the caller removes with the cluster.
// It returns "" if the host has no writable /dev/shm, where the nodes could leave no marks either.
func MakeTmpfsDirectory() string {
	directory, _ := os.MkdirTemp("/dev/shm", "rangestore-")
	return directory
}
