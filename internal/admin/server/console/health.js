// The headline, the checks, capacity, redundancy and the nodes.

import { createBar, createElement, createParagraph, createRows, createText, getElement, renderInto } from "./dom.js";
import { formatBytes, formatClockTime, formatCount, formatPercent, formatQuantity } from "./format.js";
import { loadList, storeList } from "./storage.js";

const storageKey = "nodes-1";
const visibleDetailCount = 3;
const maxLinkCount = 5;
// These equal object.FillingDiskPercent and object.FullDiskPercent.
const fillingFraction = 0.85, fullFraction = 0.95;

// knownNodes are those of the controller's last answer, which name the nodes during an outage.
let knownNodes = loadList(storageKey);
let answeredAt;

const createUnknown = () => createText("muted", "unknown");
const getFillTone = (fraction) => (fraction >= fullFraction ? "critical" : fraction >= fillingFraction ? "warning" : "");
const findNodeName = (address) => knownNodes.find((node) => node.address === address)?.name;
const describeStaleness = () => (answeredAt ? `The last full status is from ${formatClockTime(answeredAt)}.` : "");

// nameNodes replaces the first occurrence of each address in text with its node name, unless text has that already.
const nameNodes = (text) => text.replace(/[\w.:[\]-]+:\d+/g, (address, offset) => {
  const name = findNodeName(address);
  return name && text.indexOf(address) === offset && !text.includes(`${name} at ${address}`) ? name : address;
});

// formatRemedy sets the commands between backticks as code.
const formatRemedy = (text) => text.split("`").map((piece, index) => (index % 2 ? createElement("code", {}, piece) : piece));

function renderHeadline(tone, text, ...summary) {
  getElement("banner").className = `card ${tone}`;
  document.title = `${text.split(/[:,]/)[0]} - Rangestore`;
  renderInto("health", text);
  renderInto("summary", ...summary);
}

function createCheck(check) {
  const details = (check.details ?? []).map((detail) => createParagraph("muted", nameNodes(detail)));
  // The details of ranges repeat one cause.
  const hidden = details.splice(check.details?.[0].startsWith("range ") ? 1 : visibleDetailCount);
  return createElement("div", { className: `card ${check.severity}` },
    createElement("h2", {}, `${check.summary}: ${formatCount(check.count)} `, createElement("code", {}, check.code)),
    ...details,
    hidden.length > 0 ? createElement("details", {}, createElement("summary", {}, "More"), ...hidden) : "",
    createParagraph("", createElement("strong", {}, "Remedy: "), ...formatRemedy(check.remedy)));
}

function renderCapacity({ capacity: { used_bytes: used, free_bytes: free }, disks, nodes }) {
  const hasLiveStorage = nodes.some((node) => node.role === "storage" && node.live);
  const getFill = (disk) => 1 - disk.available_bytes / disk.capacity_bytes;
  const fullest = disks.filter((disk) => disk.state === "active" && disk.capacity_bytes > 0).sort((left, right) => getFill(right) - getFill(left))[0];
  renderInto("capacity",
    createParagraph("figure", hasLiveStorage ? `${formatBytes(free)} free` : "Unknown"),
    createBar(["primary", used / (used + free)]),
    createParagraph("muted", hasLiveStorage ? `${formatBytes(used)} used, including redundancy.` : "No storage node is live."),
    fullest && createParagraph(getFillTone(getFill(fullest)) || "muted", `Fullest storage disk: ${formatPercent(getFill(fullest))}, on ${fullest.node}.`));
}

function renderRedundancy(id, { role, noun, count, degradedCount, unavailableCount, redundancy, isUnknown, serviceLimit = Infinity }, ...notes) {
  if (isUnknown) return renderInto(id, createParagraph("figure muted", "Unknown"), createParagraph("muted", `The controller cannot read the ${noun}s.`));
  const survivedCount = redundancy?.tolerated_failure_count ?? 0;
  const toleratedCount = Math.min(survivedCount, serviceLimit ?? 0);
  let figure = createParagraph(degradedCount > 0 ? "figure warning" : "figure", `Can lose ${formatQuantity(toleratedCount, `${role} node`)}`);
  if (unavailableCount > 0) figure = createParagraph("figure critical", `${formatQuantity(unavailableCount, noun)} unavailable`);
  else if (!redundancy || serviceLimit === null) figure = createParagraph("figure muted", count > 0 ? "Failure tolerance unknown" : `No ${noun}s`);
  else if (toleratedCount === 0) figure = createParagraph("figure warning", `Cannot lose a ${role} node`);
  renderInto(id, figure,
    unavailableCount === 0 && survivedCount > toleratedCount &&
      createParagraph("muted", `Beyond that, requests fail. Stored data survives the loss of ${formatQuantity(survivedCount, "node")}.`),
    createBar(["ok", 1 - degradedCount / count], ["warning", (degradedCount - unavailableCount) / count], ["critical", unavailableCount / count]),
    createParagraph("muted", `${formatCount(count - degradedCount)} of ${formatQuantity(count, noun)} with full redundancy.`), ...notes);
}

// A drained node keeps the state "draining" until it is activated.
const hasRemainingWork = (node) => node.state !== "draining" || node.blocking_cause ||
  node.remaining_leader_count + node.remaining_replica_count + node.remaining_member_count > 0;

function renderRepair({ volumes, progress, checks, range_count: rangeCount, range_redundancy: ranges, volume_redundancy: redundancy,
  volumes_loaded: areVolumesLoaded, tolerated_storage_failure_count: serviceLimit }) {
  const countFindings = (...codes) => checks.filter((check) => codes.includes(check.code)).reduce((sum, check) => sum + check.count, 0);
  const unavailableCount = countFindings("ranges_unavailable", "ranges_rolled_back", "ranges_unconfirmed", "ranges_awaiting_witnesses");
  renderRedundancy("range-redundancy", { role: "metadata", noun: "range", count: rangeCount, unavailableCount, redundancy: ranges,
    degradedCount: ranges?.degraded_count ?? unavailableCount + countFindings("ranges_under_replicated") });
  renderRedundancy("volume-redundancy", { role: "storage", noun: "volume", count: volumes.count, redundancy, isUnknown: !areVolumesLoaded, serviceLimit,
    degradedCount: volumes.degraded_count, unavailableCount: volumes.unavailable_count },
  redundancy?.degraded_bytes > 0 && createParagraph("warning", `About ${formatBytes(redundancy.degraded_bytes)} at risk.`));
  const describeCause = (cause) => (cause ? ` Waiting: ${nameNodes(cause)}.` : "");
  const lines = [
    volumes.degraded_count + volumes.running_repair_count > 0 && `${formatQuantity(volumes.running_repair_count, "volume repair")} running; ` +
      `${formatQuantity(volumes.degraded_count, "volume")} to repair.${describeCause(volumes.blocking_cause)}`,
    volumes.reencoding_count > 0 &&
      `${formatQuantity(volumes.reencoding_count, "volume")} with copies to re-encode; ${formatBytes(volumes.reencoded_bytes)} re-encoded by this controller.`,
    ...progress.filter(hasRemainingWork).map((node) => `${node.name} is ${node.state}: ${node.remaining_leader_count} leaders, ${node.remaining_replica_count} replicas ` +
      `and ${node.remaining_member_count} volume members remain.${describeCause(node.blocking_cause)}`),
  ].filter(Boolean);
  renderInto("repair", lines.length > 0 && createElement("h2", {}, "Repair"), ...lines.map((line) => createParagraph("", line)));
}

function renderSites({ sites = [] }) {
  getElement("site-card").hidden = sites.length === 0;
  renderInto("sites", ...createRows([
    ["Site", "", (site) => site.peer],
    ["Contact", "", (site) => (site.unreachable ? createText("critical", "unreachable") : "reachable")],
    ["Primary here", "number", (site) => formatCount(site.primary_count)],
    ["Secondary here", "number", (site) => formatCount(site.secondary_count)],
    ["Fenced", "number", (site) => formatCount(site.fenced_count)],
    ["Paused", "number", (site) => createText(site.paused_count > 0 ? "warning" : "", formatCount(site.paused_count))],
    ["Incomplete", "number", (site) => formatCount(site.incomplete_count)],
    ["Lag", "number", (site) => `${site.lag_seconds.toFixed(1)} s`],
    ["Pending", "number", (site) => (site.unreachable ? createUnknown() : formatBytes(site.pending_bytes))],
    ["Diverged", "number", (site) => formatCount(site.diverged_count)],
  ], sites));
}

function renderNodes({ nodes, disks, slow_nodes: slowNodes, unreported_nodes: unreportedNodes, partial: isPartial }) {
  const failedDisks = Map.groupBy((disks ?? []).filter((disk) => disk.state === "failed"), (disk) => disk.node);
  const getState = (node) => {
    if (node.state === "decommissioned") return ["muted", node.state];
    if (isPartial && node.role === "storage") return ["muted", "unknown"];
    if (!node.live) return ["critical", "down"];
    if (isPartial) return ["muted", "answers"];
    if (unreportedNodes.includes(node.name)) return ["warning", "not reported"];
    if (failedDisks.has(node.name)) return ["warning", formatQuantity(failedDisks.get(node.name).length, "failed disk")];
    if (node.disk_fill >= fullFraction) return ["critical", "disk full"];
    if (slowNodes.includes(node.name)) return ["warning", "slow"];
    return [node.state === "active" ? "ok" : "warning", node.state];
  };
  const hasFigures = (node) => node.live && !unreportedNodes?.includes(node.name);
  const getMetadataCell = (property) => (node) => (node.role !== "metadata" ? "" : hasFigures(node) ? formatCount(node[property]) : createUnknown());
  const getDiskCell = (getCell) => (node) => (node.role === "gateway" ? "" : hasFigures(node) && !isPartial ? getCell(node) : createUnknown());
  const hasProblem = (node) => ["critical", "warning"].includes(getState(node)[0]);
  renderInto("nodes", ...createRows([
    ["Name", "", (node) => node.name || findNodeName(node.address) || createUnknown()],
    ["Status", "", (node) => createText(`badge ${getState(node)[0]}`, getState(node)[1])],
    ["Address", "", (node) => node.address],
    nodes.some((node) => node.failure_domain) && ["Failure domain", "", (node) => node.failure_domain ?? ""],
    ["Replicas", "number", getMetadataCell("replica_count")],
    ["Leaders", "number", getMetadataCell("leader_count")],
    ["Stored", "number", getDiskCell((node) => formatBytes(node.stored_bytes + node.metadata_bytes))],
    ["Disk fill", "number", getDiskCell((node) => createText(getFillTone(node.disk_fill), formatPercent(node.disk_fill)))],
  ].filter(Boolean), nodes.toSorted((left, right) => hasProblem(right) - hasProblem(left))));
}

export function renderOverview(overview) {
  document.body.className = overview.partial ? "stale" : "";
  if (overview.partial) {
    renderHeadline("critical", overview.description, `This diagnosis comes from the metadata nodes that answer. ${describeStaleness()}`);
  } else {
    knownNodes = overview.nodes.map(({ name, address, admin_url, live }) => ({ name, address, admin_url, live }));
    storeList(storageKey, knownNodes);
    answeredAt = Date.now();
    const members = overview.nodes.filter((node) => node.state !== "decommissioned");
    const liveCount = members.filter((node) => node.live && !overview.unreported_nodes.includes(node.name)).length;
    renderHeadline(overview.severity, overview.description, `${formatCount(liveCount)} of ${formatQuantity(members.length, "node")} live, ` +
      `controller on ${overview.controller}. `, `Updated ${formatClockTime(answeredAt)}.`);
    renderCapacity(overview);
    renderRepair(overview);
  }
  renderInto("checks", ...overview.checks.map(createCheck));
  renderNodes(overview);
  renderSites(overview);
}

// renderOverdue replaces a headline that may no longer be true. One that is already marked as stale stays.
export function renderOverdue() {
  if (document.body.className) return;
  document.body.className = "stale unanswered";
  renderHeadline("warning", "Waiting for this node", `The state of the cluster is unknown. ${describeStaleness()}`);
}

// renderSignedOut reports that the node has refused the page's password.
export function renderSignedOut() {
  document.body.className = "stale unanswered";
  renderHeadline("warning", "Sign in again", "The password has changed with the cluster secret. Get the new one from ",
    createElement("code", {}, "rangestore admin-token"), ", and ", createElement("a", { href: `${location.origin}/console/` }, "sign in"), ".");
  renderInto("checks");
}

// renderUnreachable reports that the node which served the page has no overview.
export function renderUnreachable(cause) {
  document.body.className = "stale unanswered";
  const others = knownNodes.filter((node) => node.live && /^https?:\/\//.test(node.admin_url) && node.admin_url !== location.origin);
  renderHeadline("critical", cause, `The state of the cluster is unknown. ${describeStaleness()}`, others.length > 0 && " Try the console of",
    ...others.slice(0, maxLinkCount).flatMap((node, index) => [index ? ", " : " ", createElement("a", { href: node.admin_url }, node.name)]));
  renderInto("checks");
}
