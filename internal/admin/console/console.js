// The console. Text from the cluster enters the page only as text nodes, never as markup.

import { drawPlot } from "./plot.js";

const refreshMilliseconds = 2000;
// The node gives up on the controller after 5 s, so a longer silence is its own.
const timeoutMilliseconds = 6000;
// The range list is polled less often in a large cluster.
const rangesPerRefresh = 2000;
const busiestRangeCount = 20;
const maxDetailCount = 4;
const maxSampleCount = 150;
const samples = [];
let previous;
let metadataNodeNames = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en");
const formatSeconds = (value) => (value >= 1 ? `${value.toFixed(1)} s` : `${(value * 1000).toFixed(1)} ms`);

function formatBytes(value) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${(value / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

const createBadge = (severity, text) => createElement("span", { className: `badge ${severity}` }, text);

// formatRemedy sets the commands between backticks as code.
const formatRemedy = (text) => text.split("`").map((piece, index) => (index % 2 ? createElement("code", {}, piece) : piece));

function createNodeBadge({ live, state }) {
  if (state === "decommissioned") return createBadge("", state);
  return live ? createBadge(state === "active" ? "ok" : "warning", state) : createBadge("critical", "down");
}

function fillTable(table, headings, rows) {
  const createRow = (cellName, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(cellName, {}, cell)));
  table.replaceChildren(createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

// estimateQuantile interpolates within the histogram bucket that holds the quantile.
function estimateQuantile(counts, bounds, quantile) {
  let remaining = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    const lower = bounds[index - 1] ?? 0;
    if (count > 0 && remaining <= count) return lower + (((bounds[index] ?? lower) - lower) * remaining) / count;
    remaining -= count;
  }
  return 0;
}

function recordTraffic({ traffic, duration_bounds: bounds }) {
  const now = performance.now();
  if (previous) {
    const counts = new Array(bounds.length + 1).fill(0);
    let received = 0, sent = 0;
    // A restarted gateway's counters start again from zero.
    const subtract = (after = 0, before = 0) => Math.max(0, after - before);
    for (const [name, after] of Object.entries(traffic)) {
      const before = previous.traffic[name] ?? after;
      received += subtract(after.received_bytes, before.received_bytes);
      sent += subtract(after.sent_bytes, before.sent_bytes);
      after.request_counts.forEach((count, index) => (counts[index] += subtract(count, before.request_counts[index])));
    }
    const seconds = (now - previous.time) / 1000;
    samples.push({
      time: now, requests: counts.reduce((sum, count) => sum + count) / seconds, received: received / seconds, sent: sent / seconds,
      p50: estimateQuantile(counts, bounds, 0.5), p99: estimateQuantile(counts, bounds, 0.99),
    });
    samples.splice(0, samples.length - maxSampleCount);
  }
  previous = { traffic, time: now };
}

function renderPlots() {
  const getValues = (name) => samples.map((sample) => sample[name]);
  const period = `${Math.round((samples.at(-1)?.time - samples[0]?.time) / 1000) || 0} s ago`;
  drawPlot(getElement("request-plot"), { all: getValues("requests") }, formatCount, period);
  drawPlot(getElement("byte-plot"), { uploads: getValues("received"), downloads: getValues("sent") }, formatBytes, period);
  drawPlot(getElement("latency-plot"), { p50: getValues("p50"), p99: getValues("p99") }, formatSeconds, period);
}

function renderHealth(severity, text, summary) {
  Object.assign(getElement("health"), { className: `badge ${severity}`, textContent: text });
  getElement("summary").textContent = summary;
}

function renderRepair({ volumes, progress }) {
  const intactCount = volumes.count - volumes.degraded_count;
  const describeCause = (cause) => (cause ? ` Blocked: ${cause}` : "");
  getElement("repair").replaceChildren(
    createElement("progress", { max: volumes.count || 1, value: intactCount }),
    createElement("p", {}, `${formatCount(intactCount)} of ${formatCount(volumes.count)} volumes have full redundancy. ` +
      `${volumes.running_repair_count} repairs are running; ${formatBytes(volumes.repaired_bytes)} rebuilt.${describeCause(volumes.blocking_cause)}`),
    ...(volumes.reencoding_count > 0 ? [createElement("p", {},
      `${formatCount(volumes.reencoding_count)} volumes hold copies that await re-encoding; ${formatBytes(volumes.reencoded_bytes)} re-encoded.`)] : []),
    ...progress.map((node) => createElement("p", {}, `${node.name} is ${node.state}: ${node.remaining_leader_count} leaders, ` +
      `${node.remaining_replica_count} replicas and ${node.remaining_member_count} volume members remain.${describeCause(node.blocking_cause)}`)),
  );
}

function renderOverview(overview) {
  renderHealth(overview.severity, overview.description,
    `${overview.nodes.length} nodes, ${formatCount(overview.range_count)} ranges, controller on ${overview.controller}`);
  getElement("checks").replaceChildren(...overview.checks.map((check) => createElement("div", { className: "card" },
    createBadge(check.severity, check.code), ` ${check.summary}: ${formatCount(check.count)}`,
    ...(check.details ?? []).slice(0, maxDetailCount).map((detail) => createElement("p", { className: "muted" }, detail)),
    createElement("p", {}, "Remedy: ", ...formatRemedy(check.remedy)))));
  fillTable(getElement("nodes"), ["Name", "Status", "Address", "Failure domain", "Replicas", "Leaders", "Stored", "Disk fill"],
    overview.nodes.map((node) => [
      node.name, createNodeBadge(node),
      node.address, node.failure_domain ?? "",
      ...(node.role === "metadata" ? [formatCount(node.replica_count), formatCount(node.leader_count)] : ["", ""]),
      formatBytes(node.stored_bytes + node.metadata_bytes), node.role !== "gateway" ? `${Math.round(100 * node.disk_fill)}%` : "",
    ]));
  metadataNodeNames = overview.nodes.filter((node) => node.role === "metadata").map((node) => node.name);
  renderRepair(overview);
  recordTraffic(overview);
  renderPlots();
}

// getLeaderColor avoids red and green, which stand for health.
function getLeaderColor(name) {
  const index = metadataNodeNames.indexOf(name);
  return `hsl(${180 + ((35 + 86.5 * index) % 140)} 60% ${[50, 68, 36][index % 3]}%)`;
}

function renderRanges(ranges) {
  const leaders = [...new Set(ranges.map((range) => range.leader))].sort();
  const createSquare = (leader, title = "") => {
    const square = createElement("span", { className: "square", title });
    square.style.background = leader ? getLeaderColor(leader) : "var(--critical)";
    return square;
  };
  getElement("range-legend").replaceChildren(...leaders.map((leader) => createElement("span", {}, createSquare(leader), ` ${leader || "no leader"}`)));
  getElement("range-map").replaceChildren(...ranges.map((range) => createSquare(range.leader, `${range.content}\n${range.leader}`)));
  const busiest = ranges.filter((range) => range.size > 0).sort((left, right) => right.requests_per_second - left.requests_per_second || right.size - left.size);
  fillTable(getElement("ranges"), ["Content", "Requests per second", "Size", "Leader", "Replicas"],
    busiest.slice(0, busiestRangeCount).map((range) =>
      [range.content, formatCount(range.requests_per_second), formatBytes(range.size), range.leader, range.replicas.join(", ")]));
}

// ControllerError means that the node answered, but had no status.
class ControllerError extends Error {}

async function fetchJSON(path) {
  // A relative URL would inherit the credentials of the page's URL, which fetch refuses.
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok) throw new ControllerError(await response.text());
  return response.json();
}

async function refreshPage(refreshCount) {
  try {
    const overview = await fetchJSON("/api/overview");
    renderOverview(overview);
    document.body.className = "";
    if (refreshCount % Math.ceil(overview.range_count / rangesPerRefresh) === 0) renderRanges(await fetchJSON("/api/ranges"));
  } catch (error) {
    console.warn(error);
    document.body.className = "stale";
    if (error instanceof ControllerError) {
      renderHealth("critical", "No answer from the controller", "The data below is out of date. Run rangestore status for the cause.");
    } else {
      renderHealth("critical", "No answer from this node", "The data below is out of date. Open the console of another node.");
    }
  }
  setTimeout(refreshPage, refreshMilliseconds, refreshCount + 1);
}

refreshPage(0);
