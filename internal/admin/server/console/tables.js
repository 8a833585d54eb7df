// The searchable tables of buckets and ranges.

import { createElement, createRows, createText, getElement, renderInto } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatDateTime, formatQuantity } from "./format.js";
import { describeWrites, showBucketSummary } from "./history.js";

const firstRowCount = 10, addedRowCount = 100;
const maxListedLeaderCount = 3;
const rowLimits = { bucket: firstRowCount, range: firstRowCount };
let buckets, selectedBucket, ranges, rangesByBucket = new Map();
// clockOffset is the cluster time less the browser's.
let clockOffset = 0;

const getWriteTime = (bucket) => Date.parse(bucket.last_write) || 0;
// getSize returns what a quota limits.
const getSize = (bucket) => bucket.version_bytes + bucket.upload_bytes;
const getFailedCount = (bucket) => bucket.recent?.failed_count ?? 0;
const getQuery = (noun) => getElement(`${noun}-search`).value.trim().toLowerCase();
const containsQuery = (query, ...terms) => terms.some((term) => term.toLowerCase().includes(query));
const bucketOrders = {
  size: (left, right) => getSize(right) - getSize(left),
  failures: (left, right) => getFailedCount(right) - getFailedCount(left),
  lastWrite: (left, right) => getWriteTime(left) - getWriteTime(right),
  // The list arrives in name order.
  name: () => 0,
};

// renderTable shows the first of matches. noun is the prefix of the element IDs.
function renderTable(noun, columns, matches) {
  const shown = matches.slice(0, rowLimits[noun]), table = getElement(`${noun}s`);
  const focusedName = table.contains(document.activeElement) ? document.activeElement.value : undefined;
  renderInto(`${noun}s`, ...createRows(columns.filter(Boolean), shown));
  // Rows are updated by position, so the focused button may now name another bucket.
  [...table.querySelectorAll("button.name")].find((button) => button.value === focusedName)?.focus({ preventScroll: true });
  renderInto(`${noun}-count`, `${formatCount(shown.length)} of ${formatQuantity(matches.length, getQuery(noun) ? `matching ${noun}` : noun)}`);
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
  const getUsageCell = (format, getValue) => (bucket) => (bucket.complete
    ? format(getValue(bucket))
    : bucket.unavailable ? createText("critical", "unavailable") : createText("muted", "not counted yet"));
  const hasHistory = buckets.some((bucket) => bucket.recent), query = getQuery("bucket");
  showBucketSummary(buckets.find((bucket) => bucket.name === selectedBucket));
  renderTable("bucket", [
    ["Name", "", ({ name }) => createElement("button", { className: "name", value: name, ariaPressed: name === selectedBucket }, name)],
    ["Size", "number", getUsageCell(formatBytes, getSize)],
    ["Last write", "", (bucket) => (bucket.last_write
      ? createElement("time", { title: formatDateTime(bucket.last_write) }, formatAge(Date.now() + clockOffset - getWriteTime(bucket)))
      : createText("muted", bucket.complete ? "never" : "unknown"))],
    hasHistory && ["Written in 24 h", "number", ({ recent }) => (recent.written_count ? describeWrites(recent) : createText("muted", "nothing"))],
    hasHistory && ["Failed in 24 h", "number", (bucket) => createText(getFailedCount(bucket) ? "critical" : "muted", formatCount(getFailedCount(bucket)))],
    buckets.some((bucket) => bucket.quota_bytes) && ["Quota", "number", ({ quota_bytes: quota, quota_exceeded: isExceeded }) =>
      (isExceeded ? createText("critical", `${formatBytes(quota)}, exceeded`) : quota ? formatBytes(quota) : "")],
    ["Objects", "number", getUsageCell(formatCount, (bucket) => bucket.object_count)],
    ["Versions", "number", getUsageCell(formatCount, (bucket) => bucket.version_count)],
    ["In open uploads", "number", getUsageCell(formatBytes, (bucket) => bucket.upload_bytes)],
    buckets.some((bucket) => bucket.tenant !== bucket.name) && ["Tenant", "", (bucket) => bucket.tenant],
    ["Range and leader", "live-only", describeRanges],
  ], buckets.filter((bucket) => containsQuery(query, bucket.name, bucket.tenant)).sort(bucketOrders[getElement("bucket-order").value]));
}

// findRanges returns the ranges of the bucket that query names, in key order. Other matches come with the busiest first.
function findRanges(query) {
  return rangesByBucket.get(query) ?? ranges
    .filter((range) => [range.range_id, range.leader || "no leader"].some((term) => term.toLowerCase().startsWith(query)) ||
      containsQuery(query, range.content, ...range.buckets))
    .sort((left, right) => !right.leader - !left.leader || right.requests_per_second - left.requests_per_second || right.size - left.size);
}

function renderRanges() {
  if (!ranges) return;
  const query = getQuery("range");
  // The content names only the first buckets of a range.
  const describeContent = ({ content }) =>
    (rangesByBucket.has(query) && !content.split(/,? /).includes(query) ? `${content} including ${query}` : content);
  renderTable("range", [
    ["ID", "", (range) => range.range_id],
    ["Leader", "", (range) => range.leader || createText("critical", "no leader")],
    ["Requests per second", "number", (range) => formatCount(range.requests_per_second)],
    ["Metadata size", "number", (range) => formatBytes(range.size)],
    ["Content", "text", describeContent],
    ["Replicas", "", (range) => range.replicas.toSorted().join(", ")],
  ], findRanges(query));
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

export const getSelectedBucket = () => selectedBucket;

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

getElement("buckets").addEventListener("click", ({ target, currentTarget }) => {
  if (!target.matches("button.name")) return;
  selectedBucket = target.value;
  renderBuckets();
  currentTarget.dispatchEvent(new Event("bucket-selected"));
  getElement("history").scrollIntoView({ block: "nearest" });
});

for (const [noun, renderList] of [["bucket", renderBuckets], ["range", renderRanges]]) {
  getElement(`${noun}-card`).addEventListener("input", renderList);
  getElement(`${noun}-more`).addEventListener("click", () => {
    const firstAddedIndex = rowLimits[noun];
    rowLimits[noun] += addedRowCount;
    renderList();
    getElement(`${noun}s`).querySelectorAll("button.name")[firstAddedIndex]?.focus();
  });
}
