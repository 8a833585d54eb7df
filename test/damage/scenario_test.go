package damage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// maxPreparationCount bounds the rounds of writes and restarts that may be needed to produce the file of a cell.
const maxPreparationCount = 12

var errNotReached = errors.New("no file has the content that the cell needs")

// target is a cell and the node that gets its damage.
type target struct {
	cell
	*process
	random *rand.Rand
	// damagedFile is set with the damage. damagedInode describes the file at its path afterwards, if there is one.
	damagedFile  file
	damagedInode fs.FileInfo
}

// scenario damages the first metadata node, the first storage node, or both.
type scenario struct {
	*dataset
	targets []*target
	// toleratedLossCount is the number of storage nodes without which every chunk must be readable.
	toleratedLossCount int
}

func startScenario(t *testing.T, cells []cell) *scenario {
	directory, err := os.MkdirTemp(*outputDirectory, "rangestore-damage-")
	require.NoError(t, err)
	logFile, err := os.Create(filepath.Join(directory, "scenario.log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		if assert.NoError(t, logFile.Close()); t.Failed() {
			t.Logf("seed %d; logs and data directories are in %s", *seed, directory)
		} else {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	s, storageCount := &scenario{toleratedLossCount: 2}, 3
	for _, current := range cells {
		random := newRandom(current.String())
		s.targets = append(s.targets, &target{cell: current, random: random})
		if current.class.pattern == memberPattern && random.IntN(4) == 0 {
			s.toleratedLossCount, storageCount = 3, 8 // The default erasure code, 4+3.
		}
	}
	c := startCluster(t, directory, storageCount, slog.New(slog.NewTextHandler(logFile, nil)))
	s.dataset = &dataset{cluster: c}
	for _, current := range s.targets {
		current.process = map[role]*process{roleMetadata: c.metadataNodes[0], roleStorage: c.storageNodes[0]}[current.class.role]
	}
	s.takeSnapshots()
	c.initializeCluster()
	s.dataset = createDataset(c, newRandom("dataset"))
	return s
}

func (s *scenario) runScenario() {
	damagedNode, isScrubbedFirst := s.metadataNodes[0], s.targets[0].isScrubbedFirst
	// Each start flushes the WAL to tables, begins a new MANIFEST, and seals the open members.
	s.moveLeadership(s.metadataNodes[1])
	for range 2 {
		s.writeBatch()
		s.restartNodes(damagedNode, s.storageNodes[0])
	}
	if !isScrubbedFirst {
		s.moveLeadership(damagedNode)
	}
	s.injectDamage()

	if isScrubbedFirst {
		s.writeBatch()
		s.waitForScrub()
		// A storage node restarts only at the end, because its restart starts a comparison that would do the scrubber's work.
		s.restartRunningTargets(roleMetadata)
	} else {
		s.verifyAsLeader()
		if s.restartRunningTargets(roleMetadata, roleStorage) {
			s.verifyAsLeader()
		}
		s.waitForScrub()
	}
	s.verifyAfterFurtherFailure()
}

// verifyAsLeader makes the first metadata node answer clients and the sweeper, and then writes.
func (s *scenario) verifyAsLeader() {
	s.moveLeadership(s.metadataNodes[0])
	s.verifyReads()
	s.verifyRefusals()
	s.waitForSweep()
	s.writeBatch()
}

// restartRunningTargets restarts the nodes that were damaged while they ran, and may have answered from memory and open descriptors.
func (s *scenario) restartRunningTargets(roles ...role) (isRestarted bool) {
	var nodes []*process
	for _, t := range s.targets {
		if t.timing == timingRunning && slices.Contains(roles, t.Role) {
			nodes = append(nodes, t.process)
		}
	}
	if len(nodes) > 0 {
		s.restartNodes(nodes...)
	}
	return len(nodes) > 0
}

func (s *scenario) mustReadFiles(p *process) []file {
	s.Helper()
	files, err := p.readFiles()
	require.NoError(s, err)
	return files
}

func (s *scenario) takeSnapshots() {
	for _, current := range s.targets {
		current.snapshots = append(current.snapshots, s.mustReadFiles(current.process))
	}
}

func (s *scenario) restartNodes(nodes ...*process) {
	s.takeSnapshots()
	s.stopNodes(syscall.SIGKILL, nodes...)
	s.startNodes(nodes...)
	s.waitUntilHealthy()
}

// injectDamage repeats a round of writes until each target has the file that its cell needs, and damages it.
func (s *scenario) injectDamage() {
	pending := slices.Clone(s.targets)
	for round := 1; len(pending) > 0; round++ {
		require.LessOrEqual(s, round, maxPreparationCount, "%v: %v", pending[0].cell, errNotReached)
		s.takeSnapshots()
		s.writeBatch()
		for _, current := range pending {
			if current.class.name == unflushedWALClass {
				s.rotateWAL(current.process)
				s.writeBatch()
			}
		}
		status := s.waitUntilHealthy()
		pending = slices.DeleteFunc(pending, func(current *target) bool { return s.damageTarget(current, status) })
		if len(pending) > 0 {
			s.waitUntilHealthy()
		}
	}
}

// rotateWAL blocks the node's flushes and fills its memtable, so that two WAL files hold acknowledged writes.
func (s *scenario) rotateWAL(p *process) {
	require.NoError(s, os.WriteFile(p.getFaults().getStallPath(), nil, 0o600))
	findNewestWAL := func() string {
		paths, _ := filepath.Glob(filepath.Join(p.DataDirectories[0], "pebble", "*.log"))
		return slices.Max(paths)
	}
	initialPath, fillLog := findNewestWAL(), s.newLogFiller()
	s.waitUntil(p.Name+" has started a new WAL", func() error {
		if findNewestWAL() == initialPath {
			return errors.Join(fmt.Errorf("the newest is %s", initialPath), fillLog())
		}
		return nil
	})
}

// damageTarget reports false, and restarts the node, if it lacks the file that the cell needs.
func (s *scenario) damageTarget(t *target, status *admin.Status) (isDamaged bool) {
	var openVolumeIDs []uint64
	for _, disk := range findNode(status, t.process).Report.Disks {
		openVolumeIDs = append(openVolumeIDs, disk.OpenVolumeIds...)
	}
	// A storage node writes deletion records and footers in the background.
	for deadline := time.Now().Add(commitFloor); t.Role == roleStorage && time.Now().Before(deadline); time.Sleep(pollInterval) {
		if len(t.listCandidates(s.mustReadFiles(t.process), openVolumeIDs)) > 0 {
			break
		}
	}
	switch t.timing {
	case timingKilled:
		s.stopNodes(syscall.SIGKILL, t.process)
	case timingStopped:
		s.stopNodes(syscall.SIGTERM, t.process)
	}
	err := s.applyDamage(t, openVolumeIDs)
	require.NoError(s, ignoreRemoval(os.Remove(t.getFaults().getStallPath())))
	if isDamaged = !errors.Is(err, errNotReached) && !errors.Is(err, fs.ErrNotExist); isDamaged {
		require.NoError(s, err)
		require.NoError(s, ignoreRemoval(os.Remove(t.getFaults().getCompactionFaultPath())))
	} else {
		s.logger.Info("no file to damage yet", "cell", t.cell, "error", err)
		s.stopNodes(syscall.SIGKILL, t.process)
		if t.region.name == "last-flush" {
			// The next start flushes. A compaction would append its own record to the MANIFEST.
			require.NoError(s, os.WriteFile(t.getFaults().getCompactionFaultPath(), nil, 0o600))
		}
	}
	if t.signals == nil {
		s.startNodes(t.process)
	}
	return isDamaged
}

// listCandidates returns the files of the cell's class that have its region.
func (c cell) listCandidates(files []file, openVolumeIDs []uint64) []file {
	if files = matchFiles(files, c.class.pattern); c.class.filter != nil {
		files = c.class.filter(files, openVolumeIDs)
	}
	return filterFiles(files, func(f file) bool { return c.region.listExtents == nil || len(c.region.listExtents(f)) > 0 })
}

func (s *scenario) applyDamage(t *target, openVolumeIDs []uint64) error {
	files := s.mustReadFiles(t.process)
	candidates := t.listCandidates(files, openVolumeIDs)
	if len(candidates) == 0 {
		return errNotReached
	}
	selected := &site{file: selectOne(t.random, candidates...), random: t.random, faults: t.getFaults(), nodeFiles: files,
		otherFiles: matchFiles(files, t.class.pattern), olderFiles: matchFiles(slices.Concat(t.snapshots...), t.class.pattern)}
	if t.region.listExtents != nil {
		selected.extent = selectOne(t.random, t.region.listExtents(selected.file)...)
	}
	if err := t.damage.apply(selected); err != nil {
		return err
	}
	s.logger.Info("damaged a file", "cell", t.cell, "path", selected.path, "size", len(selected.content), "extent", selected.extent)
	t.damagedFile, t.isDamaged = selected.file, true
	// The descriptor keeps the inode number, by which bad sectors are stored, from being reused.
	handle, err := os.Open(selected.path)
	if err != nil {
		return ignoreRemoval(err)
	}
	s.Cleanup(func() { _ = handle.Close() })
	t.damagedInode, err = handle.Stat()
	return err
}

// waitForScrub starts the scrubbers, and waits until they have passed the damage and the cluster is healthy.
func (s *scenario) waitForScrub() {
	s.waitUntil("the scrub interval is short", func() error {
		_, err := s.admin.UpdateSettings(s.Context(), func(settings *pb.Settings) { settings.ScrubIntervalUs = scrubInterval.Microseconds() })
		return err
	})
	for _, t := range s.targets {
		if t.Role == roleStorage {
			s.waitForStorageScrub(t)
		} else if t.class.pattern == tablePattern && t.damagedInode != nil && !t.damage.keepsContent {
			s.waitUntil(t.Name+" no longer uses its damaged table", func() error {
				if current, err := os.Stat(t.damagedFile.path); err == nil && os.SameFile(current, t.damagedInode) {
					return fmt.Errorf("%s exists", t.damagedFile.path)
				}
				return nil
			})
		}
	}
	s.waitUntilHealthy()
}

// waitForStorageScrub waits until each working disk has saved its scrub position twice, which it does at the end of each pass.
func (s *scenario) waitForStorageScrub(t *target) {
	saveTimes := map[string][]time.Time{}
	s.waitForStatus(t.Name+" has scrubbed its disks", func(status *admin.Status) (err error) {
		for _, disk := range findNode(status, t.process).Report.Disks {
			var saveTime time.Time
			if info, err := os.Stat(filepath.Join(disk.Path, "scrub-state")); err == nil {
				saveTime = info.ModTime()
			}
			saveTimes[disk.Path] = slices.Compact(append(saveTimes[disk.Path], saveTime))
			if count := len(saveTimes[disk.Path]) - 1; count < 2 && !disk.IsFailed {
				err = fmt.Errorf("%d passes over %s have ended, expected 2", count, disk.Path)
			}
		}
		return err
	})
}

// waitForSweep waits until the sweeper has checked every sealed volume of the first storage node.
func (s *scenario) waitForSweep() {
	members := matchFiles(s.mustReadFiles(s.storageNodes[0]), memberPattern)
	s.waitUntil("every sealed volume is swept", func() error {
		for ; len(members) > 0; members = members[1:] {
			record, err := s.admin.Metadata.GetVolume(s.Context(), getVolumeID(members[0]))
			if err == nil && record.IsSealed && !record.IsSwept {
				return fmt.Errorf("volume %d is not swept", record.Id)
			} else if err != nil && !errors.Is(err, object.NotFound) {
				return err
			}
		}
		return nil
	})
}

// verifyAfterFurtherFailure shows that the reported redundancy is real: the damaged nodes become the last that the guarantees require.
func (s *scenario) verifyAfterFurtherFailure() {
	s.stopNodes(syscall.SIGKILL, s.metadataNodes[1])
	s.verifyAsLeader()

	lostNodes := slices.Clone(s.storageNodes[1:])
	for _, t := range s.targets {
		// The other holders of a damaged member come first.
		var holders []*process
		for _, p := range lostNodes {
			if volumeID := getVolumeID(t.damagedFile); volumeID != 0 &&
				slices.ContainsFunc(s.mustReadFiles(p), func(f file) bool { return getVolumeID(f) == volumeID }) {
				holders = append(holders, p)
			}
		}
		if len(holders) >= s.toleratedLossCount {
			lostNodes = holders
		}
	}
	// The first storage node restarts, so that it reads its files by their paths.
	lostNodes = lostNodes[:s.toleratedLossCount]
	s.stopNodes(syscall.SIGKILL, slices.Concat(s.storageNodes[:1], lostNodes)...)
	s.startNodes(s.storageNodes[0])
	lacksServingQuorum := 2*len(lostNodes) > len(s.storageNodes)
	if lacksServingQuorum {
		s.nameDestroyedNodes(lostNodes, s.metadataNodes[0], s.metadataNodes[2])
	}
	s.verifyReads()

	// What the damage has left behind must not block the repair of other disks.
	for _, p := range lostNodes {
		for _, directory := range p.DataDirectories {
			require.NoError(s, os.RemoveAll(directory))
		}
	}
	s.startNodes(append(lostNodes, s.metadataNodes[1])...)
	if lacksServingQuorum {
		s.nameDestroyedNodes(lostNodes, s.metadataNodes[1])
	}
	s.waitUntilHealthy()
	s.verifyReads()
	for _, p := range s.listNodes() {
		s.mustReadFiles(p)
	}
}

// nameDestroyedNodes follows the remedy of storage_quorum_lost. Unlike the command, it confirms no metadata disk,
// because the replicas must recover without that.
func (s *scenario) nameDestroyedNodes(nodes []*process, metadataNodes ...*process) {
	request := &pb.StoreRequest{SkipAbsentWitnesses: true}
	for _, p := range nodes {
		request.DestroyedWitnessAddresses = append(request.DestroyedWitnessAddresses, p.Address)
	}
	for _, p := range metadataNodes {
		s.waitUntil(p.Name+" knows the destroyed nodes", func() error {
			_, err := rpc.ManageStore.Call(s.Context(), s.admin.Transport, p.Address, request)
			return err
		})
	}
}
