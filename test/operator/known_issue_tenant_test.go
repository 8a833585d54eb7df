package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueConsoleShowsOldStatesOfSitesAsCurrent(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{})
	c.setOverview(jsonObject{"sites": []admin.SiteSummary{{Peer: "primary", SecondaryCount: 1}}}, nil)
	c.waitForText("#sites", "primary\treachable")
	c.overview.Store(nil)
	var dimmedIDs string
	waitUntil(t, "the nodes are marked as stale", func() bool {
		dimmedIDs = c.evaluateScript(`["nodes", "sites", "site-card"].filter((id) => getComputedStyle(document.getElementById(id)).opacity < 1)`)
		return strings.Contains(dimmedIDs, "nodes")
	})
	knownissue.RequireSymptom(t, dimmedIDs == "nodes", "a console without an answer does not mark the other sites as stale")
}

func TestKnownIssueConsoleMovesTheFocusInTheBucketList(t *testing.T) {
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
		const order = document.getElementById("bucket-order"), focused = document.querySelector("#buckets button.name"), name = focused.value;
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
	knownissue.RequireSymptom(t, keepsBucket == "false", "the focus leaves its bucket when the list is reordered")
	knownissue.RequireSymptom(t, reachesRows == "false", `the last "Show more" drops the focus`)
}

func TestKnownIssueConsoleListsAFinishedDrainAsARepair(t *testing.T) {
	t.Parallel()
	c := openScriptedConsole(t, []jsonObject{})
	c.setOverview(jsonObject{"description": "Drained", "progress": []admin.NodeProgress{{Name: "storage-0", State: "draining"}}}, nil)
	c.waitForText("#health", "^Drained")
	knownissue.RequireSymptom(t, strings.Contains(c.getText("#repair"), "storage-0 is draining: 0 leaders"), `a drained node stays under "Repair"`)
}
