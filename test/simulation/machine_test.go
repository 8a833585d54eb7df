package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/node"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	clusterSecret = "f182924ea54d74d5b5585eb6790f1e389c6d5d2c"
	// syncLatency keeps some writes unsynced at any instant.
	syncLatency = time.Millisecond
)

// disk is the file system of a machine. Exactly one field is set.
type disk struct {
	metadata *crashfs.FS
	storage  *volumefile.MemoryFS
}

func newDisk(isMetadata bool) disk {
	if isMetadata {
		return disk{metadata: crashfs.NewFS()}
	}
	return disk{storage: volumefile.NewMemoryFS()}
}

// stateDirectory has the witness state of a storage machine.
const stateDirectory = "/state"

func copyWitnessState(source, target volumefile.FS) error {
	names, err := source.ListDirectory(stateDirectory)
	err = errors.Join(err, target.MakeDirectory(stateDirectory))
	for _, name := range names {
		err = errors.Join(err, copyFile(source, target, path.Join(stateDirectory, name)))
	}
	return errors.Join(err, target.SyncDirectory(stateDirectory))
}

func copyFile(source, target volumefile.FS, filePath string) error {
	original, openErr := source.OpenFile(filePath)
	created, createErr := target.CreateFile(filePath)
	if err := errors.Join(openErr, createErr); err != nil {
		return err
	}
	size, _, err := original.GetSize()
	if content := volumefile.AllocateBlocks(int(size)); size > 0 {
		_, readErr := original.ReadAt(content[:size], 0)
		err = errors.Join(err, readErr, created.WriteAt([][]byte{content}, 0))
	}
	return errors.Join(err, created.Sync(), created.Close(), original.Close())
}

// cloneAfterCrash returns what a power loss would leave: the synced data, and a random share of the rest.
func (d disk) cloneAfterCrash(random *rand.Rand) disk {
	// The clone gets its own stream, because the number of values that it draws depends on timing.
	return d.cloneWithUnsyncedData(selectOne(random, 0, 0, 50, 100), rand.New(rand.NewPCG(random.Uint64(), 0)))
}

// cloneWithUnsyncedData uses cloneRandom only if keptPercent is above 0.
func (d disk) cloneWithUnsyncedData(keptPercent int, cloneRandom *rand.Rand) disk {
	if d.metadata != nil {
		return disk{metadata: d.metadata.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: cloneRandom})}
	}
	if keptPercent == 0 {
		cloneRandom = nil
	}
	return disk{storage: d.storage.CloneAfterCrash(cloneRandom)}
}

// bootClock has the machine's wall time, and monotonic times that start anew at each boot.
type bootClock struct {
	*clock.Local
	start time.Time
}

func (c bootClock) GetMonotonic() time.Duration { return time.Since(c.start) }

func (c bootClock) GetRawMonotonic() time.Duration { return time.Since(c.start) + time.Hour }

// machine is the hardware of one node, which outlives the node's process.
type machine struct {
	name, address        string
	isMetadata           bool
	internalPort, s3Port *port
	clock                clock.Local
	disk                 disk
	// losesAllUnsyncedData makes a power loss keep no unsynced data, instead of a random share.
	losesAllUnsyncedData bool
	// syncGate is write-locked while no sync may complete.
	syncGate sync.RWMutex
	// node and isDisconnected belong to the current boot. node is nil while the power is off.
	node           *node.Node
	isDisconnected *atomic.Bool
}

func newMachine(name string, isMetadata bool) (*machine, error) {
	internalPort, internalError := openPort()
	s3Port, s3Error := openPort()
	if err := errors.Join(internalError, s3Error); err != nil {
		return nil, err
	}
	return &machine{name: name, address: internalPort.Addr().String(), isMetadata: isMetadata,
		internalPort: internalPort, s3Port: s3Port, disk: newDisk(isMetadata)}, nil
}

func (m *machine) String() string { return m.name }

func (m *machine) delaySync() {
	time.Sleep(syncLatency)
	m.syncGate.RLock()
	defer m.syncGate.RUnlock()
}

func (m *machine) startNode(joinAddresses []string, network *network, logger *slog.Logger) (err error) {
	isDisconnected := new(atomic.Bool)
	m.isDisconnected = isDisconnected
	options := node.Options{
		Name: m.name, ListenAddress: m.address, JoinAddresses: joinAddresses, Secret: []byte(clusterSecret),
		Clock: bootClock{&m.clock, time.Now()}, Logger: logger.With("node", m.name),
		Listen: func(address string) (net.Listener, error) {
			if address == m.address {
				return m.internalPort.openListener(), nil
			}
			return m.s3Port.openListener(), nil
		},
		ChooseFault: func(target string, method rpc.MethodID) rpc.Fault {
			if isDisconnected.Load() || network.blockedMethod.Load() == uint32(method) {
				return rpc.Fault{DropRequest: true}
			}
			return network.chooseFault(m.address, target)
		},
	}
	if m.isMetadata {
		fileSystem := errorfs.Wrap(m.disk.metadata, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				m.delaySync()
			}
			return nil
		}))
		m.node, err = node.StartMetadata(options, node.MetadataOptions{Directory: "/data", CacheSize: 8 << 20, FS: fileSystem})
		return err
	}
	m.disk.storage.SetInterceptor(func(operation volumefile.Operation, _ string) error {
		if operation == volumefile.OperationSync {
			m.delaySync()
		}
		return nil
	})
	// Without a chunk cache, every read shows what the disks hold.
	m.node, err = node.StartStorage(options, node.StorageOptions{Directories: []string{"/data"}, StateDirectories: []string{stateDirectory}, FS: m.disk.storage},
		node.GatewayOptions{S3Address: m.s3Port.Addr().String(), BufferSize: 128 << 20})
	return err
}

// cutPower stops running machines at one instant. It suspends their syncs, then their traffic, and
// only then clones their disks, so no peer learns of anything that happened after the clone.
func cutPower(random *rand.Rand, machines []*machine) error {
	for _, m := range machines {
		m.syncGate.Lock()
	}
	// An acknowledgment that does not wait for its sync is sent in this interval.
	time.Sleep(selectDuration(random, 0, 50*syncLatency))
	for _, m := range machines {
		m.isDisconnected.Store(true)
		m.internalPort.disconnectPeers()
		m.s3Port.disconnectPeers()
	}
	errs := make([]error, len(machines))
	var group sync.WaitGroup
	for index, m := range machines {
		if m.losesAllUnsyncedData {
			m.disk = m.disk.cloneWithUnsyncedData(0, nil)
		} else {
			m.disk = m.disk.cloneAfterCrash(random)
		}
		m.syncGate.Unlock()
		group.Go(func() { errs[index] = m.stopNode() })
	}
	group.Wait()
	return errors.Join(errs...)
}

// stopNode returns an error if the node had failed, or does not close cleanly.
func (m *machine) stopNode() (err error) {
	select {
	case err = <-m.node.GetFailure():
	default:
	}
	if err = errors.Join(err, m.node.Close()); err != nil {
		err = fmt.Errorf("node %s: %w", m.name, err)
	}
	m.node = nil
	return err
}
