package s3api

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// timedOutMetadata leaves the outcome of every change unknown.
type timedOutMetadata struct{ tenantMetadata }

func (timedOutMetadata) Propose(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error) {
	return nil, context.DeadlineExceeded
}

func (timedOutMetadata) CallController(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
	return nil, context.DeadlineExceeded
}

type gatewayCluster struct{ testCluster }

func (gatewayCluster) IsReady() bool                 { return true }
func (gatewayCluster) GetTimeSample() *pb.TimeSample { return &pb.TimeSample{} }

// listAuditRecords sends a request that times out, and returns its audit records.
func listAuditRecords(t *testing.T, requestLine, body string, headers ...string) []string {
	var log bytes.Buffer
	objects := gateway.New(gateway.Options{Metadata: timedOutMetadata{}, Cluster: gatewayCluster{}})
	server := startServer(t, Options{Gateway: objects, AuditLogger: slog.New(slog.NewJSONHandler(&log, nil))})
	require.Equal(t, http.StatusServiceUnavailable, server.sendRequest("root", requestLine, strings.NewReader(body), headers...).status)
	require.NoError(t, server.Shutdown(t.Context()))
	return strings.Split(strings.TrimSpace(log.String()), "\n")
}

func TestEachItemOfAFailedBatchIsAudited(t *testing.T) {
	records := listAuditRecords(t, "POST /images?delete", "<Delete><Object><Key>image</Key></Object></Delete>")
	require.Regexp(t, `"key":"image".*"effect":"unknown"`, records[0])
}

func TestBucketSettingsAreAudited(t *testing.T) {
	require.Contains(t, listAuditRecords(t, "PUT /images", "", "x-amz-bucket-object-lock-enabled: true")[0], `"object_lock":true`)
	const ruleCount = 200
	var rules strings.Builder
	for index := range ruleCount {
		fmt.Fprintf(&rules, "<Rule><Status>Enabled</Status><Prefix>%01000d</Prefix><Expiration><Days>1</Days></Expiration></Rule>", index)
	}
	records := listAuditRecords(t, "PUT /images?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>")
	require.Equal(t, ruleCount, strings.Count(strings.Join(records, ""), `"expiration_days":1`))
	for _, record := range records {
		require.Less(t, len(record), 2*maxLoggedRulesSize)
	}
}

func TestWriteThatMayHaveReplacedAnObjectIsAudited(t *testing.T) {
	nullVersion := &pb.Version{Id: &pb.VersionID{IsNull: true}}
	for name, test := range map[string]struct {
		clusterVersion clusterversion.Version
		result         *pb.Version
		err            error
		expected       string
	}{
		"timeout":                {clusterversion.Version3, nil, object.ServiceUnavailable, "effect=unknown"},
		"overload":               {clusterversion.Version3, nil, object.SlowDown, "effect=unknown"},
		"refused before a start": {0, nil, object.SlowDown, ""},
		"rejected":               {clusterversion.Version3, nil, object.PreconditionFailed, ""},
		"new key":                {clusterversion.Version3, nullVersion, nil, ""},
		"response not sent":      {clusterversion.Version3, &pb.Version{ReplacesObject: true}, object.SlowDown, "replaced_version_id=null"},
	} {
		var log bytes.Buffer
		c := &call{server: &Server{cluster: testCluster{}, auditLogger: slog.New(slog.NewTextHandler(&log, nil))}, operation: &operation{setsRetention: true},
			minCommandVersion: test.clusterVersion, result: gateway.VersionResult{Version: test.result}}
		c.Request.Request = &httpserver.Request{Method: http.MethodPut}
		require.Equal(t, test.expected != "", c.needsAuditRecord(test.err), name)
		c.writeAuditRecord("key", "", c.result, test.err)
		require.Contains(t, log.String(), test.expected, name)
	}
}
