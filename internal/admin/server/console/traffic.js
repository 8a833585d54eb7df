// Rates, latencies and errors, from the differences between the gateways' counters. The browser stores the history.

import { createElement, createParagraph, createRows, renderInto } from "./dom.js";
import { formatBytes, formatClockTime, formatCount, formatPercent, formatQuantity, formatRate, formatSeconds } from "./format.js";
import { drawPlot } from "./plot.js";
import { loadList, storeList } from "./storage.js";

const storageKey = "traffic-1";
const historyMilliseconds = 30 * 60_000;
const errorWindowMilliseconds = 60_000;
// Polls that are further apart are not joined by a line.
const maxIntervalMilliseconds = 8000;
// The counters of a longer gap cannot be attributed to the last minute.
const maxGapMilliseconds = 2 * errorWindowMilliseconds;
const maxErrorRowCount = 5;
const minAlertCount = 10, minAlertFraction = 0.05;

let samples = loadList(storageKey);
// current is the sample of the last poll, if that had counters.
let current;
// latestCounters has the last counters of each gateway's boot, so that the errors of an outage count once it has ended.
const latestCounters = new Map();
// Every request since countedSince is in samples. countedAt is the time of the last poll with counters.
let countedSince, countedAt;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const classifyStatus = (status) => (status >= 500 ? "failed" : status === 403 ? "denied" : "invalid");

// estimateQuantile interpolates within the histogram bucket that holds the quantile. It returns null without samples.
function estimateQuantile(counts, bounds, quantile) {
  let remaining = quantile * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    const lower = bounds[index - 1] ?? 0;
    if (count > 0 && remaining <= count) return lower + (((bounds[index] ?? lower) - lower) * remaining) / count;
    remaining -= count;
  }
  return null;
}

function computeSample({ traffic, duration_bounds: bounds, error_statuses: statuses }) {
  const sample = { requests: 0, received: 0, sent: 0, failed: 0, denied: 0, invalid: 0, requestCount: 0, errors: [] };
  const latencyCounts = [], transferCounts = [], errorCounts = new Map();
  const subtract = (after = 0, before = 0) => Math.max(0, after - before);
  // A gateway of another release may have other bounds.
  const addCounts = (sums, after = [], before = []) => after.length === bounds.length + 1 &&
    after.forEach((count, index) => (sums[index] = (sums[index] ?? 0) + subtract(count, before[index])));
  for (const [boot, after] of Object.entries(traffic)) {
    const before = latestCounters.get(boot), seconds = (after.wall_us - before?.wall_us) / 1e6;
    latestCounters.set(boot, after);
    if (!(seconds > 0 && seconds <= maxGapMilliseconds / 1000)) continue;
    const requestCount = subtract(sumValues(after.request_counts), sumValues(before.request_counts));
    sample.requestCount += requestCount;
    sample.requests += requestCount / seconds;
    sample.received += subtract(after.received_bytes, before.received_bytes) / seconds;
    sample.sent += subtract(after.sent_bytes, before.sent_bytes) / seconds;
    addCounts(latencyCounts, after.request_counts, before.request_counts);
    addCounts(transferCounts, after.transfer_counts, before.transfer_counts);
    for (const [code, total] of Object.entries(after.error_counts ?? {})) {
      const count = subtract(total, before.error_counts?.[code]);
      sample[classifyStatus(statuses[code])] += count / seconds;
      if (count > 0) errorCounts.set(code, (errorCounts.get(code) ?? 0) + count);
    }
  }
  sample.errors = [...errorCounts].map(([code, count]) => ({ code, status: statuses[code], count }));
  [sample.latencyP50, sample.latencyP99, sample.transferP50, sample.transferP99] =
    [latencyCounts, transferCounts].flatMap((counts) => [0.5, 0.99].map((quantile) => estimateQuantile(counts, bounds, quantile)));
  return sample;
}

// recordTraffic takes each overview, or nothing if the poll got no counters.
export function recordTraffic(overview) {
  const time = Date.now(), interval = time - countedAt, hasBaseline = interval <= maxGapMilliseconds;
  const sample = overview && { time, followsGap: !current || interval > maxIntervalMilliseconds, ...computeSample(overview) };
  current = hasBaseline ? sample : undefined;
  if (overview) [countedSince, countedAt] = [hasBaseline ? countedSince : time, time];
  samples = [...samples, current].filter((sample) => sample?.time > time - historyMilliseconds && sample.time <= time);
  storeList(storageKey, samples);
}

function renderErrors() {
  const recent = samples.filter((sample) => sample.time > Date.now() - errorWindowMilliseconds);
  const errors = [...Map.groupBy(recent.flatMap((sample) => sample.errors), (error) => error.code).values()]
    .map((group) => ({ ...group[0], count: sumValues(group.map((error) => error.count)) }))
    .sort((left, right) => right.count - left.count);
  const countErrors = (list) => sumValues(list.map((error) => error.count));
  const requestCount = Math.max(sumValues(recent.map((sample) => sample.requestCount)), countErrors(errors));
  const period = Date.now() - countedSince < errorWindowMilliseconds ? ` since ${formatClockTime(countedSince)}; earlier ones are unknown` : "";
  renderInto("errors", errors.length === 0
    ? createParagraph("muted", current ? `None in ${formatQuantity(requestCount, "request")}${period}` : "Unknown")
    : createElement("table", {}, ...createRows([
      ["Code", "", (error) => error.code], ["Count", "number", (error) => formatCount(error.count)],
    ], errors.slice(0, maxErrorRowCount))));
  // Other client errors, such as NoSuchKey, are part of normal use.
  renderInto("request-alert", ...[["failed", "critical", "failed"], ["denied", "warning", "were denied"]].map(([kind, tone, verb]) => {
    const selected = errors.filter((error) => classifyStatus(error.status) === kind), count = countErrors(selected);
    return count >= minAlertCount && count >= minAlertFraction * requestCount && createParagraph(tone, createElement("strong", {},
      `${formatPercent(count / requestCount)} of requests ${verb} in the last minute`), `, most often with ${selected[0].code}.`);
  }));
}

export function renderTraffic() {
  const rate = { formatValue: formatRate, minLimit: 2 }, duration = { formatValue: formatSeconds, minLimit: 0.01 };
  const plots = {
    "request-plot": { ...rate, series: [["all", "primary", "requests"]] },
    "byte-plot": { formatValue: formatBytes, minLimit: 2048, base: 1024, series: [["uploads", "primary", "received"], ["downloads", "secondary", "sent"]] },
    "error-plot": { ...rate, series: [["server", "critical", "failed"], ["denied", "warning", "denied"], ["other", "muted", "invalid"]] },
    "latency-plot": { ...duration, series: [["p50", "primary", "latencyP50"], ["p99", "secondary", "latencyP99"]] },
    "transfer-plot": { ...duration, series: [["p50", "primary", "transferP50"], ["p99", "secondary", "transferP99"]] },
  };
  for (const [id, plot] of Object.entries(plots)) drawPlot(id, samples, current, plot);
  renderErrors();
}
