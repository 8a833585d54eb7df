package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

// CodeMigrationRequired is the code of the only health check that a Migration reports.
const CodeMigrationRequired = "migration_required"

var errMigrated = errors.New("the data was migrated")

// Migration answers every request of a term whose cluster version is below clusterversion.MinServing.
type Migration struct {
	upgrader *Upgrader
	term     Term
	state    *pb.SystemState
	// records are the registrations, which no heartbeat changes.
	records []*pb.NodeRecord

	mutex sync.Mutex
	// nodes has the registered nodes and those that have sent a heartbeat, by name.
	nodes map[string]observedNode
}

type observedNode struct {
	record *pb.NodeRecord
	// reportedAt is zero while record is the registration.
	reportedAt time.Time
}

func (n observedNode) isLive() bool { return time.Since(n.reportedAt) < nodes.LivenessTimeout }

// LoadMigration returns nil unless the system range holds an initialized cluster below clusterversion.MinServing.
// It must follow PrepareSystemRange.
func (u *Upgrader) LoadMigration() (*Migration, error) {
	m := &Migration{upgrader: u, term: u.term, nodes: map[string]observedNode{}}
	err := u.term.ReadView(func(view statemachine.View) (err error) {
		if m.state, err = systemstate.ReadState(view); err != nil || !needsMigration(m.state) {
			return err
		}
		m.records, err = systemstate.ReadNodes(view)
		return err
	})
	if err != nil || !needsMigration(m.state) {
		return nil, err
	}
	for _, record := range m.records {
		m.nodes[record.Report.Name] = observedNode{record: record}
	}
	return m, nil
}

func needsMigration(state *pb.SystemState) bool {
	return state.Settings != nil && state.ClusterVersion < clusterversion.MinServing
}

// HandleRequest refuses every request that the migration does not need, and also the heartbeats, which it records.
func (m *Migration) HandleRequest(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	switch operation := request.Operation.(type) {
	case *pb.ControlRequest_Heartbeat:
		m.recordReport(operation.Heartbeat.GetNode())
	case *pb.ControlRequest_GetSettings:
		return &pb.ControlResponse{Settings: m.state.Settings}, nil
	case *pb.ControlRequest_ListWitnesses:
		// Restarted ranges need it, and `recover` can judge them only afterwards.
		witnesses := witness.ListWitnesses(nil, m.listRegisteredNodes(), int(operation.ListWitnesses))
		return &pb.ControlResponse{Witnesses: witnesses}, nil
	case *pb.ControlRequest_GetStatus:
		status, err := m.getStatus()
		return &pb.ControlResponse{Status: status}, err
	case *pb.ControlRequest_MigrateData:
		revoked, err := m.migrateData(ctx, request.UpgradeOptions)
		return &pb.ControlResponse{AccessKeys: revoked}, err
	}
	return nil, object.NewError(object.InvalidRequest, "the data has cluster version %d, and is served after its migration: "+
		"run this release on every node, and then `rangestore upgrade finalize`", m.state.ClusterVersion)
}

func (m *Migration) recordReport(report *pb.NodeReport) {
	if report.GetName() == "" {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := &pb.NodeRecord{Report: report, State: m.nodes[report.Name].record.GetState()}
	m.nodes[report.Name] = observedNode{record: record, reportedAt: time.Now()}
}

func (m *Migration) listNodes() (statuses []*pb.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.nodes)) {
		node := m.nodes[name]
		silence := time.Since(node.reportedAt)
		statuses = append(statuses, &pb.NodeStatus{
			Report: node.record.Report, State: node.record.State, HasReported: !node.reportedAt.IsZero(),
			IsLive: node.isLive(), SilenceUs: min(silence, m.term.GetAge()).Microseconds(),
		})
	}
	return statuses
}

func (m *Migration) listRegisteredNodes() (statuses []*pb.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range m.records {
		isLive := m.nodes[record.Report.Name].isLive()
		statuses = append(statuses, &pb.NodeStatus{Report: record.Report, State: record.State, IsLive: isLive})
	}
	return statuses
}

func (m *Migration) getStatus() (*pb.ClusterStatus, error) {
	ambiguous, err := m.listAmbiguousGrants()
	if err != nil {
		return nil, err
	}
	status := &pb.ClusterStatus{
		ClusterId: m.term.GetClusterID(), ClusterVersion: m.state.ClusterVersion, Time: m.state.Sample,
		Nodes: m.listNodes(), Severity: pb.Severity_SEVERITY_CRITICAL,
	}
	check := &pb.HealthCheck{
		Code: CodeMigrationRequired, Severity: status.Severity, Count: 1,
		Summary: fmt.Sprintf("Data of cluster version %d that awaits its migration", status.ClusterVersion),
		Remedy:  "Start every node with this release, and run `rangestore upgrade finalize`.",
		Details: listBlockers(status.Nodes, clusterversion.Latest, nil),
	}
	for _, key := range ambiguous {
		for _, grant := range key.Grants {
			check.Details = append(check.Details, fmt.Sprintf("the grant of access key %s (%.64q) on bucket %s may be "+
				"for an earlier bucket of that name, and is revoked unless you add --keep-grants", key.Id, key.Name, grant.Bucket))
		}
	}
	status.Checks = []*pb.HealthCheck{check}
	for _, node := range status.Nodes {
		if node.Report.StoreId == m.term.GetStoreID() {
			status.ControllerName = node.Report.Name
		}
	}
	return status, nil
}

// migrateData raises the cluster version to clusterversion.MinServing, and ends the term. It returns the grants that
// it has revoked.
func (m *Migration) migrateData(ctx context.Context, options *pb.UpgradeOptions) ([]*pb.AccessKey, error) {
	// Only then has every running node reported, also an unregistered one of an older release.
	if !m.term.SleepFor(nodes.LivenessTimeout-m.term.GetAge()) || ctx.Err() != nil {
		return nil, context.Canceled
	}
	if blockers := listBlockers(m.listNodes(), clusterversion.Latest, options); len(blockers) > 0 {
		return nil, object.NewError(object.InvalidRequest, "%s", strings.Join(blockers, "; "))
	}
	revoked, err := m.resolveAmbiguousGrants(options.GetKeepsAmbiguousGrants())
	if err != nil {
		return nil, err
	}
	if _, err := m.upgrader.RaiseClusterVersion(clusterversion.MinServing); err != nil {
		return nil, err
	}
	m.term.LogAudit("data migrated", "former_cluster_version", m.state.ClusterVersion,
		"cluster_version", clusterversion.MinServing, "options", options)
	m.term.Cancel(errMigrated)
	return revoked, nil
}

func (m *Migration) listAmbiguousGrants() ([]*pb.AccessKey, error) {
	var ambiguous []*pb.AccessKey
	if err := m.term.ReadView(func(view statemachine.View) (err error) {
		ambiguous, err = systemstate.ListAmbiguousGrants(view)
		return err
	}); err != nil {
		return nil, err
	}
	return ambiguous, nil
}

// resolveAmbiguousGrants revokes and returns the grants that may be those of a former owner of a bucket's name, unless
// keepsGrants is set. The audit log has each grant before it is revoked, because the response can be lost.
func (m *Migration) resolveAmbiguousGrants(keepsGrants bool) (revoked []*pb.AccessKey, _ error) {
	ambiguous, err := m.listAmbiguousGrants()
	if err != nil {
		return nil, err
	}
	for _, key := range ambiguous {
		for _, grant := range key.Grants {
			if keepsGrants {
				m.term.LogAudit("ambiguous grant kept", "access_key", key.Id, "grant", grant)
				continue
			}
			m.term.LogAudit("ambiguous grant is revoked", "access_key", key.Id, "grant", grant)
			scope := &pb.Grant{Bucket: grant.Bucket, Prefix: grant.Prefix}
			change := &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Revoke{Revoke: scope}}
			command := &pb.SystemCommand{Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: change}}
			// A concurrent request may have revoked it.
			if _, err := m.term.ProposeCommand(command); err != nil && !errors.Is(err, object.NotFound) {
				return nil, err
			}
		}
	}
	if keepsGrants {
		return nil, nil
	}
	return ambiguous, nil
}
