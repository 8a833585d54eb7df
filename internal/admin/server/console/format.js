// Numbers and times as text.

export const formatCount = (value) => Math.round(value).toLocaleString("en");
export const formatRate = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatSeconds = (value) => (value >= 1 ? `${formatRate(value)} s` : `${formatRate(value * 1000)} ms`);
// formatPercent rounds down, as the health checks do.
export const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;
export const formatClockTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatDateTime = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
export const formatWeekdayTime = (time) => new Date(time).toLocaleString("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });

export function formatBytes(value) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${(value / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatAge(milliseconds) {
  const minutes = Math.floor(milliseconds / 60_000);
  if (minutes < 1) return "under 1 min ago";
  if (minutes < 120) return `${minutes} min ago`;
  return minutes < 48 * 60 ? `${Math.floor(minutes / 60)} h ago` : `${formatCount(Math.floor(minutes / 1440))} days ago`;
}
