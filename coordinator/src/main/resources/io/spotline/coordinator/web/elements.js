// Element construction and updates in place. Strings always become text nodes.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function setAttribute(element, name, value) {
  // The content security policy refuses a style attribute, but not the style object.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** `children` can hold nested arrays. Null, undefined, false and "" are omitted. */
function createNodes(children) {
  return children
    .flat(Infinity)
    .filter((child) => child != null && child !== false && child !== "")
    .map((child) => (child instanceof Node ? child : document.createTextNode(child)));
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...createNodes(children));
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

function createFigure(label, value, note, style = "") {
  return createElement(
    "div",
    { class: `figure ${style}`, "data-key": label },
    createElement("span", { class: "muted" }, label),
    createElement("strong", {}, value),
    createElement("span", { class: "muted" }, note),
  );
}

function createAlert(style, ...children) {
  return createElement("div", { class: `alert ${style}` }, ...children);
}

/** Returns the state, with the number of branches that a completed job's output lacks. */
function formatOutcome(job) {
  const failedCount = job.state === "completed" && job.branch_counts?.failed_count;
  return failedCount ? `completed (${formatCountedNoun(failedCount, "branch", "branches")} failed)` : job.state;
}

function createStateBadge(job) {
  const outcome = formatOutcome(job);
  return createElement("span", { class: `state ${outcome === job.state ? job.state : "stalled"}` }, outcome);
}

function createSwatch(color) {
  return createElement("span", { class: `swatch ${color}` });
}

/** `entries` holds pairs of a color class and a label. */
function createLegend(entries, ...notes) {
  return createElement(
    "div",
    { class: "legend" },
    entries.map(([color, label]) => createElement("span", {}, createSwatch(color), label)),
    notes.map((note) => createElement("span", { class: "muted" }, note)),
  );
}

function listSelectionEnds() {
  const selection = getSelection();
  return selection.isCollapsed ? [] : [selection.anchorNode, selection.focusNode];
}

function updateNode(node, template) {
  if (node instanceof Text) {
    // An assignment of equal text would collapse a selection in it.
    if (node.data !== template.data) node.data = template.data;
    return;
  }
  for (const { name } of [...node.attributes]) {
    // The user opens a details element.
    if (name !== "open" && !template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) setAttribute(node, name, value);
  }
  setChildren(node, [...template.childNodes]);
}

/** A node's identity is its name, its data-key, and its index among the siblings that share both. */
function indexNodes(nodes) {
  const countsByKey = new Map();
  return new Map(
    nodes.map((node) => {
      const key = `${node.nodeName} ${node.dataset?.key}`;
      countsByKey.set(key, (countsByKey.get(key) ?? 0) + 1);
      return [`${key} ${countsByKey.get(key)}`, node];
    }),
  );
}

/**
 * Makes the children of `parent` equal to `children` by changing the existing nodes, which keeps
 * the focus, the selection and a click in progress. Listeners on `children` are therefore lost.
 */
function setChildren(parent, children) {
  const previousNodesByKey = indexNodes([...parent.childNodes]);
  const nodes = [...indexNodes(createNodes(children))].map(([key, template]) => {
    const node = previousNodesByKey.get(key);
    if (!node) return template;
    previousNodesByKey.delete(key);
    updateNode(node, template);
    return node;
  });
  previousNodesByKey.forEach((node) => node.remove());
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    // Moving a node resets its focus and selection, so its preceding siblings move instead.
    if (node !== nextNode && node.parentNode === parent && isInUse(node)) {
      while (nextNode !== node) {
        nextNode = nextNode.nextSibling;
        nextNode.previousSibling.remove();
      }
    }
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

function isInUse(node) {
  return [document.activeElement, ...listSelectionEnds()].some((other) => node.contains(other));
}
