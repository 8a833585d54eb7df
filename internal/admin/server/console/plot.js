// Line and bar plots in SVG, over clock time.

import { createParagraph, createText, getElement, renderInto } from "./dom.js";
import { formatClockTime, formatWeekdayTime } from "./format.js";

const left = 66, top = 8, bottom = 100;
const minSpanMilliseconds = 60_000;

function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [attribute, value] of Object.entries(attributes)) shape.setAttribute(attribute, value);
  shape.append(...children);
  return shape;
}

// roundUp returns an axis limit whose half is a round number too.
function roundUp(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  const step = unit * 10 ** Math.floor(Math.log10(value / unit));
  return step * ([1, 2, 4, 6, 8].find((factor) => factor * step >= value) ?? 10);
}

// createFrame returns the coordinates of a plot in the element id, and a function that puts its axes around shapes.
function createFrame(id, { start, end, limit, formatValue, formatTime }) {
  const right = getElement(id).clientWidth - 2;
  const getX = (time) => left + ((time - start) / (end - start)) * (right - left);
  const getY = (value) => bottom - (value / limit) * (bottom - top);
  const intervalCount = right > 800 ? 6 : 2;
  const createImage = (shapes) => createShape("svg", { "aria-hidden": true },
    ...[0, limit / 2, limit].flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]),
    ...Array.from({ length: intervalCount + 1 }, (_, index) => {
      const time = start + ((end - start) * index) / intervalCount, anchor = index === 0 ? "start" : index === intervalCount ? "end" : "middle";
      return createShape("text", { x: getX(time), y: bottom + 16, "text-anchor": anchor }, formatTime(time));
    }),
    ...shapes);
  return { getX, getY, createImage };
}

// drawBars draws consecutive bars, which are {time, value} and last for duration. A value above 0 is always visible.
export function drawBars(id, bars, duration, { tone, formatValue, minLimit, base = 10 }) {
  const limit = roundUp(Math.max(minLimit, ...bars.map((bar) => bar.value)), base);
  const { getX, getY, createImage } = createFrame(id,
    { start: bars[0].time, end: bars.at(-1).time + duration, limit, formatValue, formatTime: formatWeekdayTime });
  renderInto(id, createImage(bars.filter((bar) => bar.value > 0).map(({ time, value }) => {
    const y = Math.min(getY(value), bottom - 2);
    return createShape("rect", { class: tone, x: getX(time), y, width: 0.8 * (getX(duration) - getX(0)), height: bottom - y },
      createShape("title", {}, `${formatWeekdayTime(time)}: ${formatValue(value)}`));
  })));
}

// drawPlot draws one line for each of series, which are [label, tone, property of a sample]. A line is interrupted
// before a sample that follows a gap, and at a null value. The legend shows the values of current, if there is one.
export function drawPlot(id, samples, current, { series, formatValue, minLimit, base = 10 }) {
  const end = Date.now();
  const start = Math.min(samples[0]?.time ?? end, end - minSpanMilliseconds);
  const limit = roundUp(Math.max(minLimit, ...series.flatMap(([, , property]) => samples.map((sample) => sample[property]))), base);
  const { getX, getY, createImage } = createFrame(id, { start, end, limit, formatValue, formatTime: formatClockTime });
  const createPaths = ([, tone, property]) => {
    const segments = [];
    for (const [index, sample] of samples.entries()) {
      if (sample[property] === null) continue;
      if (index === 0 || sample.followsGap || samples[index - 1][property] === null) segments.push([]);
      segments.at(-1).push(`${getX(sample.time).toFixed(1)},${getY(sample[property]).toFixed(1)}`);
    }
    const isolated = segments.filter((points) => points.length === 1);
    return [
      createShape("path", { class: tone, d: segments.map((points) => `M${points.join("L")}`).join("") }),
      createShape("path", { class: `${tone} points`, d: isolated.map(([point]) => `M${point}h0`).join("") }),
    ];
  };
  renderInto(id,
    createParagraph("legend", ...series.map(([label, tone, property]) =>
      createText(tone, `${label}: ${!current ? "unknown" : current[property] === null ? "none" : formatValue(current[property])}`))),
    createImage(series.flatMap(createPaths)));
}
