package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	identityFileName      = "disk-identity"
	memberDirectoryPrefix = "members-"
)

// diskIdentity is stored in the data directory and again beside the members, because a disk that
// loses it loses all of them.
type diskIdentity struct {
	DiskID    uint64 `json:"disk_id"`
	ClusterID uint64 `json:"cluster_id"`
	Address   string `json:"address"`
	// IsFinalized means that the cluster has reached clusterversion.Version4, whose release stores no ClusterVersion.
	IsFinalized    bool                   `json:"is_finalized,omitempty"`
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
}

// getFormatVersion returns the version of the identity file, which keeps the releases of lower cluster versions away.
func (i diskIdentity) getFormatVersion() clusterversion.Version {
	if !i.IsFinalized {
		return stateVersion
	}
	return max(clusterversion.Version4, i.ClusterVersion)
}

func (d *disk) getIdentityPath() string { return filepath.Join(d.directory, identityFileName) }

// getMemberDirectory contains the disk ID, so that formatting leaves earlier members untouched.
func (d *disk) getMemberDirectory() string {
	return filepath.Join(d.directory, formatMemberDirectory(d.id))
}

func formatMemberDirectory(diskID uint64) string {
	return fmt.Sprintf("%s%016x", memberDirectoryPrefix, diskID)
}

// loadIdentity reads the identity, or formats the disk if it has none.
func (d *disk) loadIdentity(policy openPolicy) error {
	err := readStateFile(d.options.FS, d.getIdentityPath(), &d.identity)
	if err == nil || isStateLost(err) {
		err = d.reconcileIdentity(err, policy.checkFormat)
	}
	if err == nil && d.identity.Address != d.options.Address {
		return fmt.Errorf("the disk was formatted with the advertised address %q and keeps it for life, but the node advertises %q",
			d.identity.Address, d.options.Address)
	}
	if d.id = d.identity.DiskID; err != nil {
		return err
	}
	return policy.checkDisk(d.identity)
}

func (d *disk) readIdentityBackup(directoryName string) (backup diskIdentity, err error) {
	err = readStateFile(d.options.FS, filepath.Join(d.directory, directoryName, identityFileName), &backup)
	if err == nil && formatMemberDirectory(backup.DiskID) != directoryName {
		err = errStateDamaged
	}
	return backup, err
}

// reconcileIdentity prefers a backup to an identity file that is lost (readErr), older than the backup, or from
// another disk. Without either it formats the disk, unless a read has failed: that may succeed at the next start.
func (d *disk) reconcileIdentity(readErr error, checkFormat func(formerMembers []string) error) error {
	names, err := d.options.FS.ListDirectory(d.directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, memberDirectoryPrefix) })
	if ownName := formatMemberDirectory(d.identity.DiskID); readErr == nil && slices.Contains(names, ownName) {
		if backup, err := d.readIdentityBackup(ownName); err == nil && d.identity.ClusterID == 0 {
			d.identity = backup
		}
		return nil
	}
	var backups []diskIdentity
	cause := readErr
	for _, name := range names {
		if backup, err := d.readIdentityBackup(name); err == nil {
			backups = append(backups, backup)
		} else if !isStateLost(err) {
			return err
		} else if isDiskError(err) && !errors.Is(err, fs.ErrNotExist) {
			cause = err
		}
	}
	switch {
	case len(backups) == 1:
		d.identity = backups[0]
		return nil
	case readErr == nil:
		return nil
	case isDiskError(cause) && !errors.Is(cause, fs.ErrNotExist):
		return cause
	}
	if err := checkFormat(names); err != nil {
		return err
	}
	if len(names) > 0 {
		d.options.Logger.Warn("formatting a disk without a readable identity; remove its former members once the cluster is healthy",
			"directory", d.directory, "former_members", names, "error", cause)
	}
	d.identity = diskIdentity{DiskID: object.NewRandomID(), Address: d.options.Address}
	return writeStateFile(d.options.FS, d.getIdentityPath(), d.identity)
}

func (d *disk) getClusterID() uint64 {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.identity.ClusterID
}

// setClusterID changes the identity in memory, and returns the previous ID.
func (d *disk) setClusterID(clusterID uint64) (previousID uint64) {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	previousID, d.identity.ClusterID = d.identity.ClusterID, clusterID
	return previousID
}

// SetClusterVersion makes every disk refuse earlier releases, in the background, once the cluster does.
func (s *Service) SetClusterVersion(version clusterversion.Version) {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	s.clusterVersion = max(s.clusterVersion, version)
	for _, d := range s.listDisks() {
		d.raiseIdentityVersion(s.clusterVersion)
	}
}

func (d *disk) raiseIdentityVersion(version clusterversion.Version) {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if version > d.identity.getFormatVersion() {
		d.identity.IsFinalized, d.identity.ClusterVersion = true, version
		d.isIdentityUnsaved.Store(true)
		d.notifyStateWriter()
	}
}

// joinCluster durably sets the cluster ID. After an error the disk has its previous one.
func (d *disk) joinCluster(clusterID uint64) error {
	previousID := d.setClusterID(clusterID)
	err := d.saveIdentity()
	if err != nil {
		d.setClusterID(previousID)
	}
	return err
}

// saveIdentity rewrites each identity file that is missing, damaged or outdated.
func (d *disk) saveIdentity() error {
	d.identityFileMutex.Lock()
	defer d.identityFileMutex.Unlock()
	d.identityMutex.Lock()
	identity := d.identity
	d.identityMutex.Unlock()
	// The backup comes first: it fails if another file system is now mounted at the directory.
	if err := repairStateFile(d.options.FS, filepath.Join(d.getMemberDirectory(), identityFileName), identity); err != nil {
		return err
	}
	return repairStateFile(d.options.FS, d.getIdentityPath(), identity)
}

// checkIdentity repairs the identity files. It fails a disk that has space and cannot store them, or
// that returns neither of them afterward.
func (d *disk) checkIdentity() {
	err := d.saveIdentity()
	if err == nil {
		if err = readStateFile(d.options.FS, d.getIdentityPath(), &diskIdentity{}); err != nil {
			_, err = d.readIdentityBackup(formatMemberDirectory(d.id))
		}
	}
	if isDeviceError(err) {
		_ = d.store.FailDisk(err)
	}
}
