// Creates and updates elements. All text enters the DOM as text nodes, never as markup.

const SVG_TAGS = new Set(["svg", "g", "rect", "title"]);
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

export const getElement = (id) => document.getElementById(id);
export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
export const formatNumber = (value) => NUMBER_FORMAT.format(value);
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Shows 0% and 100% only if they are exact. */
export function formatShare(part, whole) {
  if (whole === 0) return "-";
  if (part === 0 || part === whole) return part === 0 ? "0%" : "100%";
  return `${Math.min(Math.max((100 * part) / whole, 0.1), 99.9).toFixed(1)}%`;
}

/** Omits the date of today. */
export function formatTime(timeMs) {
  const date = new Date(timeMs);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString("sv") : date.toLocaleString("sv");
}

/** `onclick` and the like are handlers, and `width` of an HTML element is a percentage. Omits false and null. */
export function createElement(tag, attributes, ...children) {
  const isSvg = SVG_TAGS.has(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    // The content security policy forbids the attribute `style`.
    else if (name === "width" && !isSvg) element.style.width = `${value}%`;
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== false && child != null));
  return element;
}

/** Makes the children of `parent` equal to `children`, and keeps the focus and the selection in what stays. */
export function updateChildren(parent, ...children) {
  const newNodes = [...createElement("div", {}, ...children).childNodes];
  [...parent.childNodes].slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((newNode, index) => {
    const node = parent.childNodes[index];
    if (!node) parent.append(newNode);
    else if (node.nodeName !== newNode.nodeName) node.replaceWith(newNode);
    else if (node instanceof Element) updateElement(node, newNode);
    else if (node.data !== newNode.data) node.data = newNode.data;
  });
}

function updateElement(element, source) {
  for (const name of new Set([...element.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (name === "style") element.style.width = source.style.width;
    else if (value === null) element.removeAttribute(name);
    else if (value !== element.getAttribute(name)) element.setAttribute(name, value);
  }
  for (const name of ["onclick", "onchange", "oninput"]) element[name] = source[name];
  const selectedValue = source instanceof HTMLSelectElement ? source.value : null;
  updateChildren(element, ...source.childNodes);
  if (selectedValue !== null && element.value !== selectedValue) element.value = selectedValue;
}

export const createBadge = (style, text) => createElement("span", { class: `badge ${style}` }, text);
export const createNote = (...children) => createElement("p", { class: "note" }, ...children);

/** A disabled button keeps the focus, so that the last page does not lose the keyboard's position. */
export const createButton = (text, onclick, isEnabled = true) =>
  createElement("button", { onclick: isEnabled ? onclick : null, "aria-disabled": !isEnabled }, text);

export function createSelect(label, values, selectedValue, onSelect, className) {
  const options = values.map((value) => createElement("option", { selected: value === selectedValue && "" }, value));
  const select = createElement("select", { onchange: (event) => onSelect(event.target.value) }, options);
  return createElement("label", { class: className }, `${label} `, select);
}

/** A peer chooses its own alias, so the start of its node id follows. */
export const createPeerName = (alias, nodeId) =>
  createElement(
    "span",
    { class: "peer", title: nodeId },
    createElement("bdi", {}, alias),
    " ",
    createElement("code", {}, nodeId.slice(0, 8)),
  );

/** Each part is `[className, value]`. */
export function createBar(parts, limit) {
  const usedParts = parts.filter(([, value]) => value > 0);
  const title = usedParts.map(([className, value]) => `${className} ${formatNumber(value)}`).join(", ") || "unused";
  const segments = usedParts.map(([className, value]) =>
    createElement("span", { class: className, width: (100 * value) / limit }),
  );
  return createElement("div", { class: "bar", role: "img", title }, segments);
}

/** Each entry is `[className, text]`. */
export const createLegend = (entries) =>
  createElement(
    "p",
    { class: "legend" },
    entries.map(([className, text]) => createElement("span", { class: className }, text)),
  );

/** Returns the children of a `dl`. Each figure is `[label, value, detail]`. */
export const createFigures = (figures) =>
  figures.map(([label, value, detail]) =>
    createElement(
      "div",
      {},
      createElement("dt", {}, label),
      createElement("dd", {}, value),
      detail && createElement("dd", { class: "note" }, detail),
    ),
  );
