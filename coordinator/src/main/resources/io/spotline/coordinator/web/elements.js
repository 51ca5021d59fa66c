// Element construction and number formats. Strings always become text nodes.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), ...children);
}

function createFigure(label, value, note) {
  return createElement(
    "div",
    { class: "figure" },
    createElement("span", { class: "muted" }, label),
    createElement("strong", {}, value),
    createElement("span", { class: "muted" }, note),
  );
}

function createStateBadge(state) {
  return createElement("span", { class: `state ${state}` }, state);
}

/** `entries` holds pairs of a color class and a label. */
function createLegend(entries, ...notes) {
  return createElement(
    "div",
    { class: "legend" },
    entries.map(([color, label]) =>
      createElement("span", {}, createElement("span", { class: `swatch ${color}` }), label),
    ),
    notes.map((note) => createElement("span", { class: "muted" }, note)),
  );
}

/**
 * A table that keeps its element, and with it the scroll position, across updates.
 * A column is [heading, function from an item to the cell's content, optional class].
 */
function createTable(id, columns) {
  const body = createElement("tbody");
  const headings = columns.map(([heading, , style = ""]) => createElement("th", { class: style }, heading));
  const table = createElement("table", { id }, createElement("thead", {}, createElement("tr", {}, headings)), body);
  const createRow = (item) =>
    createElement(
      "tr",
      {},
      columns.map(([, getContent, style = ""]) => createElement("td", { class: style }, getContent(item))),
    );
  return {
    element: createElement("div", { class: "scroll", tabindex: 0 }, table),
    setItems: (items) => setChildren(body, items.map(createRow)),
  };
}

/** Leaves equal children in place, so that an update keeps the focus and any selected text. */
function setChildren(parent, children) {
  const elements = children.filter(Boolean);
  elements.forEach((element, index) => {
    const previous = parent.children[index];
    if (!previous) parent.append(element);
    else if (!previous.isEqualNode(element)) previous.replaceWith(element);
  });
  while (parent.children.length > elements.length) parent.lastElementChild.remove();
}

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });

function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

function formatShare(part, total) {
  return `${(total > 0 ? (100 * part) / total : 0).toFixed(1)}%`;
}

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** index)} ${units[index]}`;
}

function formatDuration(seconds) {
  if (seconds === 0) return "0 s";
  if (seconds < 120) return `${seconds.toFixed(seconds < 1 ? 2 : 1)} s`;
  if (seconds < 7200) return `${(seconds / 60).toFixed(1)} min`;
  return `${formatNumber(seconds / 3600)} h`;
}

function formatTime(epochSeconds) {
  return new Date(epochSeconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}
