// Line plots in SVG.

const left = 62, right = 415, top = 22, bottom = 140;
const seriesColors = ["#2f6fde", "#d9730d"];

function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [attribute, value] of Object.entries(attributes)) shape.setAttribute(attribute, value);
  shape.textContent = text;
  return shape;
}

// drawPlot draws one line per entry of series, which maps a label to its values, oldest first.
export function drawPlot(svg, series, formatValue, periodLabel) {
  const maximum = Math.max(...Object.values(series).flat(), 0) || 2;
  const getY = (value) => bottom - (value / maximum) * (bottom - top);
  const shapes = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  shapes.push(createShape("text", { x: left, y: 155 }, periodLabel), createShape("text", { x: right, y: 155, "text-anchor": "end" }, "now"));
  Object.entries(series).forEach(([label, values], seriesIndex) => {
    const getX = (index) => right - ((values.length - 1 - index) / Math.max(1, values.length - 1)) * (right - left);
    const legend = createShape("text", { x: left + 150 * seriesIndex, y: 12 }, `${label}: ${formatValue(values.at(-1) ?? 0)}`);
    legend.style.fill = seriesColors[seriesIndex];
    shapes.push(legend, createShape("polyline", {
      stroke: seriesColors[seriesIndex],
      points: values.map((value, index) => `${getX(index)},${getY(value)}`).join(" "),
    }));
  });
  svg.replaceChildren(...shapes);
}
