package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// Every metric and label that a query names must be in what the nodes export.
func TestAlertsAndDashboardUseExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	// A queue's delay has a series only for the classes that have used it.
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "bulk", strings.Repeat("x", 1<<20)))
	cluster.GetNode("storage-2").Kill()
	waitUntil(t, "a check fails", func() bool { return findCheck(runJSON[admin.Status](t, cluster, "status"), "nodes_dead") != nil })
	var controllerMetrics string
	waitUntil(t, "the silent node is reported as slow", func() bool {
		_, controllerMetrics = getPage(cluster.GetNode("metadata-0").AdminURL + "/metrics")
		return strings.Contains(controllerMetrics, `rangestore_node_slow{cause="unresponsive",node="storage-2"`)
	})
	_, gatewayMetrics := getPage(cluster.GetNode("storage-0").AdminURL + "/metrics")
	exported := controllerMetrics + gatewayMetrics
	require.Contains(t, exported, `rangestore_node_live{node="storage-2",role="storage"} 0`)
	require.Contains(t, exported, `rangestore_cluster_check_failing{code="nodes_dead",severity="warning"} 1`)

	runbooks := string(readFile(t, "../../docs/operate/runbooks.md"))
	metricPattern := regexp.MustCompile(`\b((?:rangestore|process|go)_\w+)(?:\{([^}]*)\})?`)
	matcherPattern := regexp.MustCompile(`(\w+)(?:=~|!=|=)"([^"]*)"`)
	groupingPattern := regexp.MustCompile(`by \(([^)]+)\)`)
	for _, query := range slices.Concat(listAlertQueries(t), listDashboardQueries(t)) {
		require.Regexp(t, metricPattern, query)
		for _, match := range metricPattern.FindAllStringSubmatch(query, -1) {
			series := strings.Join(regexp.MustCompile(`(?m)^`+match[1]+`[{ ].*`).FindAllString(exported, -1), "\n")
			require.NotEmpty(t, series, "no node exports %s of %s", match[1], query)
			var labels []string
			if grouping := groupingPattern.FindStringSubmatch(query); grouping != nil {
				labels = strings.Split(grouping[1], ", ")
			}
			for _, matcher := range matcherPattern.FindAllStringSubmatch(match[2], -1) {
				labels = append(labels, matcher[1])
				for value := range strings.SplitSeq(matcher[2], "|") {
					switch {
					case matcher[1] == "code":
						// Only a failing check has a series.
						require.Contains(t, runbooks, "`"+value+"`", query)
					case matcher[1] == "class" || strings.HasPrefix(match[1], "rangestore_disk_"):
						require.Contains(t, series, fmt.Sprintf("%s=%q", matcher[1], value), query)
					}
				}
			}
			for _, label := range labels {
				// Prometheus adds the job and instance labels.
				require.Regexp(t, `\b`+label+"=", series+" job= instance=", query)
			}
		}
	}
}

func listAlertQueries(t *testing.T) (queries []string) {
	var file struct {
		Groups []struct{ Rules []struct{ Expr string } }
	}
	require.NoError(t, yaml.Unmarshal(readFile(t, "../../deploy/monitoring/alerts.yml"), &file))
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			queries = append(queries, rule.Expr)
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(readFile(t, "../../deploy/monitoring/grafana-dashboard.json"), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestDashboardQueriesParse(t *testing.T) {
	t.Parallel()
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for index, query := range listDashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query_%d, expr: %q}\n", index, strings.ReplaceAll(query, "$__rate_interval", "5m"))
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
	output, err := exec.CommandContext(t.Context(), devtest.FindProgram(t, "promtool"), "check", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), devtest.FindProgram(t, "promtool"), "test", "rules", "testdata/alerts-test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// A metadata node exits when its disk has no space left, so the fill checks need its disk too.
func TestMetadataDiskFillIsReported(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	cluster.WaitUntilHealthy(t)
	diskFills := map[string]float64{}
	for _, node := range runJSON[admin.Status](t, cluster, "status").Nodes {
		diskFills[node.Name] = node.DiskFill
	}
	require.Positive(t, diskFills["metadata-0"])
	require.InDelta(t, diskFills["storage-0"], diskFills["metadata-0"], 0.1, "both nodes use one file system")
	_, metrics := getPage(cluster.GetNode("metadata-0").AdminURL + "/metrics")
	require.Contains(t, metrics, `rangestore_node_disk_fill_ratio{node="metadata-0",role="metadata"}`)
}
