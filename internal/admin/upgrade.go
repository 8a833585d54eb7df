package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// codeMigrationRequired is the health check of a controller of this release below clusterversion.MinServing.
const codeMigrationRequired = "migration_required"

// AwaitsMigration reports whether the cluster runs this release, and serves nothing until its data is migrated.
func (s *Status) AwaitsMigration() bool {
	return slices.ContainsFunc(s.Checks, func(check Check) bool { return check.Code == codeMigrationRequired })
}

// CheckRelease returns clusterversion.ErrFullStopRequired if an earlier release serves the cluster at a version from
// which this release does not roll.
func (s *Status) CheckRelease() error {
	if s.ClusterVersion >= clusterversion.MinServing || s.AwaitsMigration() {
		return nil
	}
	return clusterversion.NewFullStopError(s.ClusterVersion)
}

// MigrateData brings data of an older cluster version to clusterversion.MinServing, and changes nothing otherwise.
// It returns the access keys whose ambiguous grants it has revoked, with only those grants.
func (c *Client) MigrateData(ctx context.Context, options *pb.UpgradeOptions) (revoked []*pb.AccessKey, _ error) {
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return nil, err
	}
	if !status.AwaitsMigration() {
		return nil, status.CheckRelease()
	}
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_MigrateData{MigrateData: &pb.Empty{}}, UpgradeOptions: options,
	})
	return response.GetAccessKeys(), err
}

// FinalizeUpgrade raises the cluster version as far as the nodes' release supports, and returns it. It must follow
// MigrateData.
func (c *Client) FinalizeUpgrade(ctx context.Context, options *pb.UpgradeOptions) (clusterversion.Version, error) {
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_FinalizeUpgrade{FinalizeUpgrade: &pb.Empty{}}, UpgradeOptions: options,
	})
	if err == nil && response.ClusterVersion < clusterversion.Latest {
		err = fmt.Errorf("the cluster has version %d, expected %d; its nodes run an earlier release, so restart them with this one first",
			response.ClusterVersion, clusterversion.Latest)
	}
	return response.GetClusterVersion(), err
}

// DescribeRevokedGrants returns a line for each grant in a result of MigrateData.
func DescribeRevokedGrants(revoked []*pb.AccessKey) (lines []string) {
	for _, key := range revoked {
		for _, grant := range key.Grants {
			lines = append(lines, fmt.Sprintf("Revoked a grant that may have been for an earlier bucket of its name: "+
				"access key %s (%.64q), bucket %s, prefix %q, actions %s. If it is valid, repeat it with `rangestore key grant`.",
				key.Id, key.Name, grant.Bucket, grant.Prefix, strings.Join(grant.Actions, ",")))
		}
	}
	return lines
}
