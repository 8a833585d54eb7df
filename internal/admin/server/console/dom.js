// Building and updating the page. Text from the cluster enters it only as text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

export const createText = (className, ...children) => createElement("span", { className }, ...children);
export const createParagraph = (className, ...children) => createElement("p", { className }, ...children);

// createBar takes [tone, fraction] pairs.
export const createBar = (...segments) => createElement("div", { className: "bar" },
  ...segments.map(([className, fraction]) => createElement("span", { className, style: `width: ${100 * fraction || 0}%` })));

// createRows takes columns as [heading, className, getCell].
export const createRows = (columns, items) => [
  createElement("tr", {}, ...columns.map(([heading, className]) => createElement("th", { className }, heading))),
  ...items.map((item) => createElement("tr", {}, ...columns.map(([, className, getCell]) => createElement("td", { className }, getCell(item))))),
];

// updateChildren changes only the nodes that differ, which keeps the selection, the focus and open <details>.
export function updateChildren(parent, children) {
  const existing = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (!existing[index]) parent.append(node);
    else if (existing[index].nodeName !== node.nodeName || node instanceof Text && existing[index].data !== node.data) existing[index].replaceWith(node);
    else if (node instanceof Element && !existing[index].isEqualNode(node)) updateElement(existing[index], node);
  });
  existing.slice(children.length).forEach((node) => node.remove());
}

function updateElement(element, source) {
  for (const name of element.getAttributeNames()) {
    if (name !== "open" && !source.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    // The content security policy allows styles only through the object model.
    if (name === "style") element.style.cssText = value;
    else element.setAttribute(name, value);
  }
  updateChildren(element, [...source.childNodes]);
}

export const renderInto = (id, ...children) => updateChildren(getElement(id), children.filter(Boolean));
