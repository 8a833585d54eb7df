package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
)

func TestConsoleMarksPausedAndOutdatedStatesOfSites(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{})
	c.setOverview(jsonObject{"sites": []admin.SiteSummary{
		{Peer: "primary", SecondaryCount: 2, PausedCount: 1}, {Peer: "secondary", PrimaryCount: 1, IsUnreachable: true},
	}}, nil)
	c.waitForText("#sites", `\tPaused\t.*\nprimary\treachable\t0\t2\t0\t1\t.*\t0 B\t.*\nsecondary\tunreachable\t.*\tunknown\t`)
	c.overview.Store(nil)
	var dimmedIDs string
	waitUntil(t, "the nodes are marked as stale", func() bool {
		dimmedIDs = c.evaluateScript(`["nodes", "sites", "site-card"].filter((id) => getComputedStyle(document.getElementById(id)).opacity < 1)`)
		return strings.Contains(dimmedIDs, "nodes")
	})
	require.Equal(t, "nodes,sites", dimmedIDs)
}

func TestConsoleKeepsTheFocusInTheBucketList(t *testing.T) {
	t.Parallel()
	var buckets []jsonObject
	for index := range 11 {
		name := fmt.Sprintf("bucket-%02d", index)
		buckets = append(buckets, jsonObject{"name": name, "tenant": name, "complete": true, "version_bytes": index, "upload_bytes": 0})
	}
	c := openScriptedConsole(t, buckets)
	c.waitForText("#bucket-count", "^10 of 11")
	// Each script runs between two refreshes of the page.
	keepsBucket := c.evaluateScript(`(() => {
		const order = document.getElementById("bucket-order"), focused = document.querySelectorAll("#buckets button.name")[1], name = focused.value;
		focused.focus();
		order.value = "name";
		order.dispatchEvent(new Event("input", { bubbles: true }));
		return document.activeElement.value === name;
	})()`)
	reachesRows := c.evaluateScript(`(() => {
		const more = document.getElementById("bucket-more");
		more.focus();
		more.click();
		return document.getElementById("buckets").contains(document.activeElement);
	})()`)
	c.waitForText("#bucket-count", "^11 of 11")
	require.Equal(t, "true", keepsBucket)
	require.Equal(t, "true", reachesRows)
}

func TestConsoleListsOnlyUnfinishedDrainsAsRepairs(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{})
	c.setOverview(jsonObject{"description": "Drained", "progress": []admin.NodeProgress{
		{Name: "storage-0", State: "draining"}, {Name: "storage-1", State: "draining", RemainingMemberCount: 1},
	}}, nil)
	c.waitForText("#health", "^Drained")
	require.Contains(t, c.getText("#repair"), "storage-1 is draining")
	require.NotContains(t, c.getText("#repair"), "storage-0")
}
