package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	lifecycleDay = time.Second
	// commitFloor is about the shortest with which writes still commit: cluster time advances once a second.
	commitFloor  = 2 * time.Second
	pollInterval = 50 * time.Millisecond
)

// topology is the shape of a cluster.
type topology struct {
	metadataCount, replicaCount          int
	storageCount, dataCount, parityCount int
}

func selectTopology(seed uint64) topology {
	return []topology{
		{metadataCount: 6, replicaCount: 5, storageCount: 8, dataCount: 4, parityCount: 3},
		{metadataCount: 3, replicaCount: 3, storageCount: 4, dataCount: 4, parityCount: 3},
		{metadataCount: 4, replicaCount: 3, storageCount: 8, dataCount: 4, parityCount: 2},
	}[seed%3]
}

// cluster is the machines of one simulation. Only the test's goroutine uses it.
type cluster struct {
	*testing.T
	topology
	random                            *rand.Rand
	logger                            *slog.Logger
	network                           *network
	metadataMachines, storageMachines []*machine
	joinAddresses                     []string
	admin                             *admin.Client
	rootKey                           *pb.AccessKey
	initialSettings                   *pb.Settings
	// hasLostReplicas is set from the loss of a metadata disk until the cluster is healthy again.
	hasLostReplicas bool
	// destroyedAddresses is set from the loss of half of the witnesses until the cluster is healthy again.
	destroyedAddresses []string
}

func startCluster(t *testing.T, seed uint64, logger *slog.Logger, settingsOverrides ...func(*pb.Settings)) *cluster {
	return startClusterWithTopology(t, seed, selectTopology(seed), logger, settingsOverrides...)
}

func startClusterWithTopology(t *testing.T, seed uint64, shape topology, logger *slog.Logger, settingsOverrides ...func(*pb.Settings)) *cluster {
	c := &cluster{T: t, topology: shape, random: rand.New(rand.NewPCG(seed, 1)), logger: logger,
		network: &network{random: rand.New(rand.NewPCG(seed, 2)), blockedLinks: map[link]bool{}}}
	t.Cleanup(c.stopCluster)
	for index := range c.metadataCount {
		c.metadataMachines = append(c.metadataMachines, c.createMachine(fmt.Sprintf("metadata-%d", index), true))
		c.joinAddresses = append(c.joinAddresses, c.metadataMachines[index].address)
	}
	for index := range c.storageCount {
		c.storageMachines = append(c.storageMachines, c.createMachine(fmt.Sprintf("storage-%d", index), false))
	}
	c.startMachines(c.listMachines()...)
	c.initializeCluster(settingsOverrides...)
	c.waitUntilHealthy()
	return c
}

func (c *cluster) initializeCluster(settingsOverrides ...func(*pb.Settings)) {
	var err error
	c.admin, err = admin.NewClient([]byte(clusterSecret), c.joinAddresses, nil)
	require.NoError(c, err)
	c.Cleanup(c.admin.Close)
	settings := systemstate.GetDefaultSettings()
	settings.ErasureCode = &pb.RedundancyCode{DataCount: uint32(c.dataCount), ParityCount: uint32(c.parityCount)}
	settings.ReplicaCount, settings.MinPartSize, settings.RangeMaxSize = uint32(c.replicaCount), 1<<10, 128<<10
	settings.LifecycleDayUs, settings.CommitFloorUs, settings.ReclaimDelayUs = lifecycleDay.Microseconds(), commitFloor.Microseconds(), 0
	settings.RepairDelayUs, settings.ScrubIntervalUs = time.Second.Microseconds(), (10 * time.Second).Microseconds()
	for _, overrideSettings := range settingsOverrides {
		overrideSettings(settings)
	}
	c.initialSettings = settings
	c.waitUntil(func() (err error) {
		_, c.rootKey, err = c.admin.InitializeCluster(c.Context(), settings)
		return err
	})
}

func (c *cluster) createMachine(name string, isMetadata bool) *machine {
	m, err := newMachine(name, isMetadata)
	require.NoError(c, err)
	m.clock.SetWallOffset(selectDuration(c.random, -maxClockSkew, maxClockSkew))
	c.logEvent("%s has address %s", name, m.address)
	return m
}

func (c *cluster) stopCluster() {
	running := slices.DeleteFunc(c.listMachines(), func(m *machine) bool { return m.node == nil })
	assert.NoError(c, cutPower(c.random, running))
	for _, m := range c.listMachines() {
		assert.NoError(c, errors.Join(m.internalPort.Close(), m.s3Port.Close()))
	}
}

func (c *cluster) logEvent(format string, arguments ...any) {
	c.logger.Info(fmt.Sprintf(format, arguments...), "node", "simulation")
}

func (c *cluster) listMachines() []*machine {
	return slices.Concat(c.metadataMachines, c.storageMachines)
}

func (c *cluster) startMachines(machines ...*machine) {
	for _, m := range machines {
		require.NoError(c, m.startNode(c.joinAddresses, c.network, c.logger), "start %s", m)
	}
	for _, m := range machines {
		if m.isMetadata && c.hasLostReplicas {
			// Restart recovery would wait for the lost replicas, so the operator states that the disk is not an old one.
			c.waitUntil(func() error {
				if c.destroyedAddresses != nil {
					return c.nameDestroyedWitnesses()
				}
				_, err := c.admin.ConfirmDisks(c.Context(), m.address, admin.ConfirmOptions{})
				return err
			})
		}
	}
}

// nameDestroyedWitnesses is the remedy of docs/operate/restore-quorum.md.
func (c *cluster) nameDestroyedWitnesses() error {
	_, err := c.admin.ConfirmDisks(c.Context(), "", admin.ConfirmOptions{DestroyedAddresses: c.destroyedAddresses})
	c.logEvent("name the destroyed witnesses %v: %v", c.destroyedAddresses, err)
	return err
}

func (c *cluster) stopMachines(machines ...*machine) {
	c.logEvent("cut the power of %v", machines)
	require.NoError(c, cutPower(c.random, machines))
}

// waitUntil fails the test unless check returns nil within the progress timeout.
func (c *cluster) waitUntil(check func() error) {
	c.Helper()
	for deadline := time.Now().Add(*progressTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.Fatalf("no progress within %v: %v", *progressTimeout, err)
		}
	}
}

func (c *cluster) getStatus() (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	return admin.GetStatus(ctx, c.admin.Metadata)
}

// checkHealth returns an error unless the controller has heard from the current boot of every machine, and reports full redundancy.
func (c *cluster) checkHealth() (*admin.Status, error) {
	status, err := c.getStatus()
	if err != nil {
		return nil, err
	}
	for _, m := range c.listMachines() {
		if !slices.ContainsFunc(status.Cluster.Nodes, func(node *pb.NodeStatus) bool { return node.Report.BootId == m.node.GetBootID() }) {
			return nil, fmt.Errorf("the controller has no report from the current boot of %s", m)
		}
	}
	if !status.Healthy {
		return nil, fmt.Errorf("cluster is not healthy: %+v", status.Checks)
	}
	c.logEvent("healthy")
	c.hasLostReplicas, c.destroyedAddresses = false, nil
	return status, nil
}

func (c *cluster) waitUntilHealthy() (status *admin.Status) {
	c.Helper()
	if c.destroyedAddresses != nil {
		c.waitUntil(c.nameDestroyedWitnesses)
	}
	c.waitUntil(func() (err error) {
		status, err = c.checkHealth()
		return err
	})
	return status
}

func selectOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func selectMany[T any](random *rand.Rand, values []T, count int) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(left, right int) { values[left], values[right] = values[right], values[left] })
	return values[:count:count]
}

func selectDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}
