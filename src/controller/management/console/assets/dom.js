// Builds elements. A string always becomes a text node, so no name can inject markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createBadge(className, text = className) {
  return createElement("span", { class: `badge ${className}` }, text);
}

export function createMarker(className, title) {
  return createElement("span", { class: `marker ${className}`, role: "img", title });
}

export function createNotice(className, title, ...details) {
  const heading = createElement("strong", {}, title);
  return createElement("p", { class: `notice ${className}` }, heading, " ", ...details);
}

// Returns a block that wraps inside a table cell.
export function createText(...children) {
  return createElement("div", { class: "text" }, ...children);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

// Leaves unchanged content in place, so that a selection or a tooltip survives a refresh.
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (!updated.isEqualNode(element)) {
    element.replaceChildren(...updated.childNodes);
  }
}

// Calls `refresh` forever, never twice at once, and not while the page is hidden.
export async function refreshPeriodically(refresh, intervalMs) {
  for (;;) {
    if (!document.hidden) {
      await refresh();
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
