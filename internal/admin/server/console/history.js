// The writes and failed requests of one bucket, by hour, from the history that the cluster keeps.

import { createParagraph, getElement, renderInto } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatQuantity } from "./format.js";
import { drawBars } from "./plot.js";

const hourMilliseconds = 3_600_000;
let history;

export const describeWrites = ({ written_count: count = 0, written_bytes: size = 0 }) => `${formatBytes(size)} in ${formatQuantity(count, "object")}`;

// showBucketSummary takes the row of the selected bucket, or nothing.
export function showBucketSummary(bucket) {
  getElement("history").hidden = !bucket;
  if (!bucket) return;
  const { name, recent, last_write: lastWrite } = bucket;
  renderInto("history-name", name);
  renderInto("history-summary",
    recent && createParagraph("", `Written in the last 24 hours: ${describeWrites(recent)}.`),
    lastWrite && createParagraph("", `Last write: ${formatDateTime(lastWrite)}.`),
    recent?.failed_count && createParagraph("critical", `${formatQuantity(recent.failed_count, "request")} failed, the last with ` +
      `${recent.last_error_code} at ${formatDateTime(recent.last_error_us / 1000)}.`));
}

// showHistory takes nothing while the history of the selected bucket is unknown.
export function showHistory(response) {
  history = response;
  renderHistory();
}

export function renderHistory() {
  getElement("history-plots").hidden = !history;
  if (!history) return;
  const listBars = (property) => history.hours.map((hour) => ({ time: hour.hour * hourMilliseconds, value: hour[property] ?? 0 }));
  drawBars("written-plot", listBars("written_bytes"), hourMilliseconds, { tone: "primary", formatValue: formatBytes, minLimit: 2048, base: 1024 });
  drawBars("failed-plot", listBars("failed_count"), hourMilliseconds, { tone: "critical", formatValue: formatCount, minLimit: 2 });
}
