// The searchable tables of buckets and ranges.

import { createElement, createRows, createText, getElement, renderInto } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatQuantity } from "./format.js";

const firstRowCount = 10, addedRowCount = 100;
const maxListedLeaderCount = 3;
const rowLimits = { bucket: firstRowCount, range: firstRowCount };
let buckets, ranges, rangesByBucket = new Map();
// clockOffset is the cluster time less the browser's.
let clockOffset = 0;

const getWriteTime = (bucket) => Date.parse(bucket.last_write) || 0;
const bucketOrders = {
  size: (left, right) => right.version_bytes - left.version_bytes || right.upload_bytes - left.upload_bytes,
  lastWrite: (left, right) => getWriteTime(left) - getWriteTime(right),
  // The list arrives in name order.
  name: () => 0,
};

// renderTable shows the items of which a term contains the search text. noun is the prefix of the element IDs.
function renderTable(noun, columns, items, listTerms) {
  const query = getElement(`${noun}-search`).value.trim().toLowerCase();
  const matches = items.filter((item) => listTerms(item).some((term) => term.toLowerCase().includes(query)));
  const shown = matches.slice(0, rowLimits[noun]);
  renderInto(`${noun}s`, ...createRows(columns.filter(Boolean), shown));
  renderInto(`${noun}-count`, `${formatCount(shown.length)} of ${formatQuantity(matches.length, query ? `matching ${noun}` : noun)}`);
  getElement(`${noun}-more`).hidden = shown.length === matches.length;
}

function describeRanges({ name }) {
  const overlapping = rangesByBucket.get(name) ?? [];
  if (overlapping.length === 0) return createText("muted", "unknown");
  const leaders = [...new Set(overlapping.map((range) => range.leader || "no leader"))].sort();
  return `${overlapping.length === 1 ? overlapping[0].range_id : formatQuantity(overlapping.length, "range")} on ` +
    (leaders.length > maxListedLeaderCount ? formatQuantity(leaders.length, "node") : leaders.join(", "));
}

function renderBuckets() {
  if (!buckets) return;
  const getUsageCell = (format, property) => (bucket) => (bucket.complete
    ? format(bucket[property])
    : bucket.unavailable ? createText("critical", "unavailable") : createText("muted", "not counted yet"));
  renderTable("bucket", [
    ["Name", "", (bucket) => bucket.name],
    ["Size", "number", getUsageCell(formatBytes, "version_bytes")],
    ["Last write", "", (bucket) => (bucket.last_write
      ? createElement("time", { title: bucket.last_write }, formatAge(Date.now() + clockOffset - getWriteTime(bucket)))
      : createText("muted", bucket.complete ? "never" : "unknown"))],
    buckets.some((bucket) => bucket.quota_bytes) && ["Quota", "number", ({ quota_bytes: quota, quota_exceeded: isExceeded }) =>
      (isExceeded ? createText("critical", `${formatBytes(quota)}, exceeded`) : quota ? formatBytes(quota) : "")],
    ["Objects", "number", getUsageCell(formatCount, "object_count")],
    ["Versions", "number", getUsageCell(formatCount, "version_count")],
    ["Open uploads", "number", getUsageCell(formatBytes, "upload_bytes")],
    buckets.some((bucket) => bucket.tenant !== bucket.name) && ["Tenant", "", (bucket) => bucket.tenant],
    ["Range and leader", "live-only", describeRanges],
  ], buckets.toSorted(bucketOrders[getElement("bucket-order").value]), (bucket) => [bucket.name, bucket.tenant]);
}

function renderRanges() {
  if (!ranges) return;
  renderTable("range", [
    ["ID", "", (range) => range.range_id],
    ["Leader", "", (range) => range.leader || createText("critical", "no leader")],
    ["Requests per second", "number", (range) => formatCount(range.requests_per_second)],
    ["Metadata size", "number", (range) => formatBytes(range.size)],
    ["Content", "text", (range) => range.content],
    ["Replicas", "", (range) => range.replicas.toSorted().join(", ")],
  ], ranges.toSorted((left, right) => !right.leader - !left.leader || right.requests_per_second - left.requests_per_second || right.size - left.size),
  (range) => [range.range_id, range.leader || "no leader", range.content, ...range.buckets]);
}

function renderRangeMap() {
  const leaders = [...new Set(ranges.map((range) => range.leader))].sort(), names = leaders.filter(Boolean);
  // The hues avoid red and green, which stand for health.
  const getColor = (index) => (index < 0 ? "var(--critical)" : `hsl(${180 + ((35 + 86.5 * index) % 140)} 55% ${[50, 70, 42][index % 3]}%)`);
  const createSquare = (leader, title = "") => createElement("span", { className: "square", title, style: `background: ${getColor(names.indexOf(leader))}` });
  renderInto("range-legend", createText("muted", "In key order, by leader:"),
    ...leaders.map((leader) => createText("", createSquare(leader), ` ${leader || "no leader"}`)));
  renderInto("range-map", ...ranges.map((range) => createSquare(range.leader, `${range.range_id}\n${range.content}\n${range.leader}`)));
}

export function setClusterTime(time) {
  clockOffset = Date.parse(time) - Date.now() || 0;
}

export function showBuckets(list) {
  buckets = list;
  renderBuckets();
}

export function showRanges(list) {
  [ranges, rangesByBucket] = [list, new Map()];
  for (const range of ranges) {
    for (const name of range.buckets) (rangesByBucket.get(name) ?? rangesByBucket.set(name, []).get(name)).push(range);
  }
  renderRangeMap();
  renderRanges();
  renderBuckets();
}

for (const [noun, renderList] of [["bucket", renderBuckets], ["range", renderRanges]]) {
  getElement(`${noun}-card`).addEventListener("input", renderList);
  getElement(`${noun}-more`).addEventListener("click", () => {
    rowLimits[noun] += addedRowCount;
    renderList();
  });
}
