// The console's polling. Each list has its own loop, so that an unavailable range does not delay the overview.

import { getElement, renderInto } from "./dom.js";
import { renderOverdue, renderOverview, renderSignedOut, renderUnreachable } from "./health.js";
import { renderHistory, showHistory } from "./history.js";
import { getSelectedBucket, setClusterTime, showBuckets, showRanges } from "./tables.js";
import { recordTraffic, renderTraffic } from "./traffic.js";

const refreshMilliseconds = 2000;
// The node answers within 11 s even without a controller, so a longer silence is its own.
const timeoutMilliseconds = 12_000;
// A status is marked as old once the request for its successor has taken this long.
const overdueMilliseconds = 2 * refreshMilliseconds;
const historyRefreshMilliseconds = 10_000;
let rangeCount = 0, hasController = true, historyTimer;

// ResponseError means that the node answered with an error.
class ResponseError extends Error {}
class PasswordError extends ResponseError {}

async function fetchJSON(path) {
  // A relative URL would inherit the credentials of the page's URL, which fetch refuses.
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (response.status === 401) throw new PasswordError("The password was refused");
  if (!response.ok) throw new ResponseError(await response.text());
  return response.json();
}

const describeError = (error) => (error instanceof ResponseError ? error.message : "No answer from this node");
const describeListError = (error) => (hasController ? describeError(error) : "No controller answers");

function showOverdue() {
  renderOverdue();
  recordTraffic();
  renderTraffic();
}

async function pollOverview() {
  const overdueTimer = setTimeout(showOverdue, overdueMilliseconds);
  try {
    const overview = await fetchJSON("/api/overview");
    hasController = !overview.partial;
    renderOverview(overview);
    recordTraffic(overview.partial ? undefined : overview);
    if (!overview.partial) {
      rangeCount = overview.range_count;
      setClusterTime(overview.cluster_time);
    }
  } catch (error) {
    console.warn(error);
    if (error instanceof PasswordError) renderSignedOut();
    else renderUnreachable(describeError(error));
    recordTraffic();
  }
  clearTimeout(overdueTimer);
  setTimeout(pollOverview, refreshMilliseconds);
  renderTraffic();
}

// pollList slows down in a large cluster, so that it reads at most rangesPerRefresh ranges per refresh. A hidden page reads none.
async function pollList(noun, showList, rangesPerRefresh) {
  try {
    if (!document.hidden) showList(await fetchJSON(`/api/${noun}s`));
    renderInto(`${noun}-error`);
  } catch (error) {
    console.warn(error);
    renderInto(`${noun}-error`, `This list is out of date: ${describeListError(error)}`);
  }
  setTimeout(pollList, refreshMilliseconds * (1 + rangeCount / rangesPerRefresh), noun, showList, rangesPerRefresh);
}

// pollHistory drops an answer for a bucket that is no longer selected.
async function pollHistory() {
  const name = getSelectedBucket();
  const [history, error] = await fetchJSON(`/api/history?bucket=${encodeURIComponent(name)}`).then((value) => [value], (cause) => [undefined, cause]);
  if (name !== getSelectedBucket()) return;
  showHistory(history);
  renderInto("history-error", error && `The history is unknown: ${describeListError(error)}`);
  clearTimeout(historyTimer);
  historyTimer = setTimeout(pollHistory, historyRefreshMilliseconds);
}

getElement("buckets").addEventListener("bucket-selected", () => {
  showHistory();
  pollHistory();
});
addEventListener("resize", renderHistory);
addEventListener("resize", renderTraffic);
renderTraffic();
pollOverview();
pollList("range", showRanges, 2000);
pollList("bucket", showBuckets, 100);
