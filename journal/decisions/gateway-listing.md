# Full pages across ranges

## Problem

Some clients stop at an empty truncated page, so a page must be full even if its entries lie in hundreds of ranges. Asking
those one after another exceeds the 100 ms gate.

## Options

`BenchmarkSparseListing`: 200 ranges with one key each, 1 ms added to each query, on a loaded machine.

| Option | Page |
|---|---|
| One range after another | 249 to 270 ms |
| **Speculative scans from cached boundaries** (4, 16, then 64 at a time) | 17 to 18 ms |

Speculation starts only after two scans have left the page at most half full, because each speculative scan may return a
whole page that is then discarded. The cursor advances only to an end that a range reported, so stale boundaries cost time
and nothing else. [It now starts after one scan](main-job-over-time.md#the-listings-p99), with 8 at a time.

Using a speculative scan only if it starts exactly at the cursor would be simpler. But in a delimiter listing most boundaries
lie inside a common prefix, the cursor jumps past them, and every such scan would be wasted. So a scan that began below the
cursor is used with its leading entries dropped. Removing that filter makes the model test fail.

## Markers

- The gateway asks for one entry more than the page, so a truncated page is never followed by an empty one.
- The version ID `null` has no position once that version is deleted. `NextVersionIdMarker` is therefore `null.SEQUENCE`
  for a null version. A plain `null` is accepted too.
- A continuation token is a format version, the last key and a CRC. Without the CRC a truncated token would resume, without
  an error, at an earlier key.
