// Element construction. A string child always becomes a text node.

// Returns a new element. selector is a tag name with optional classes, such as "p.muted".
// attributes is optional; its "onEVENT" members are listeners and "style" is an object.
export function createElement(selector, attributes, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  if (classNames.length > 0) element.className = classNames.join(" ");
  if (attributes?.constructor !== Object) [attributes, children] = [{}, [attributes, children]];
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  for (const child of flattenChildren(children)) element.append(child);
  return element;
}

const h = createElement;
const isPresent = (value) => value !== false && value !== null && value !== undefined;
const flattenChildren = (children) => children.flat(Infinity).filter(isPresent);

// Replaces the children of container unless they are equal. The focus moves to the
// element with the same id or href, so that polling does not disturb a keyboard user.
export function replaceContent(container, ...children) {
  const replacement = h("div", children);
  const [oldNodes, newNodes] = [[...container.childNodes], [...replacement.childNodes]];
  if (oldNodes.length === newNodes.length && oldNodes.every((node, index) => node.isEqualNode(newNodes[index]))) return;
  const getKey = (element) => element.id || element.getAttribute("href");
  const focusedKey = container.contains(document.activeElement) && getKey(document.activeElement);
  container.replaceChildren(...newNodes);
  if (focusedKey) [...container.querySelectorAll("[id], [href]")].find((element) => getKey(element) === focusedKey)?.focus({ preventScroll: true });
}

// Makes the children of container equal to children by changing them in place, which keeps
// the scroll position, the focus and the selection. No child may have a listener.
export const patchContent = (container, ...children) => patchChildren(container, [...h("div", children).childNodes]);

function patchChildren(parent, newNodes) {
  const oldNodes = [...parent.childNodes];
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) parent.append(node);
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) patchChildren(oldNode, [...node.childNodes]);
    else oldNode.replaceWith(node);
  });
}

export function createHeading(title, description, ...actions) {
  return h("div.heading", h("div", h("h1", { tabindex: -1 }, title), description && h("p.muted", description)), h("div.actions", actions));
}

export const createCard = (title, ...children) => h("section.card", title && h("h2", title), children);

// tone is good, busy, warning, bad or neutral.
export const createBadge = (tone, text) => h(`span.badge.${tone}`, text);
export const createNotice = (tone, title, ...children) => h(`div.notice.${tone}`, h("strong", title), children);
export const createEmptyState = (text) => h("p.empty", text);

// A button of the class "danger" ignores the second click of a double click, whose first may have made it appear.
export function createButton(selector, label, action, attributes = {}) {
  const onclick = (event) => (event.detail > 1 && event.currentTarget.matches(".danger") ? undefined : action(event));
  return h(selector, { type: "button", onclick, ...attributes }, label);
}

// A header that starts with ">" belongs to a right-aligned column.
export function createTable(headers, rows) {
  const getClass = (index) => headers[index].startsWith(">") && "number";
  const getTitle = (index) => headers[index].replace(/^>/, "");
  return h("div.table", h("table",
    h("thead", h("tr", headers.map((_, index) => h("th", { scope: "col", class: getClass(index) }, getTitle(index))))),
    h("tbody", rows.map((cells) => h("tr", cells.map((cell, index) => h("td", { class: getClass(index), "data-header": getTitle(index) }, cell)))))));
}

// A table whose rows become blocks of labelled lines on a narrow screen.
export const createStackingTable = (headers, rows) => h("div.stacking", createTable(headers, rows));

// entries holds [name, value] pairs.
export const createFacts = (entries) => h("dl.facts", entries.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]));

// tiles holds [label, value, detail, tone] arrays.
export function createTiles(tiles) {
  return h("dl.tiles", tiles.map(([label, value, detail, tone = "neutral"]) =>
    h("div.card", h("dt", label), h(`dd.value.${tone}`, value), h("dd.muted", detail))));
}

export function createField(label, control, hint) {
  return h("label.field", h("span", label), control, hint && h("small.muted", hint));
}

// These attributes keep a value out of autofill, session restore and cloud spell checking.
export const privateInputAttributes = { autocomplete: "off", spellcheck: "false", autocapitalize: "off", autocorrect: "off" };
export const createInput = (attributes) => h("input", { type: "text", ...privateInputAttributes, ...attributes });

// options holds [value, label] pairs.
export function createSelect(options, selectedValue, attributes = {}) {
  return h("select", { autocomplete: "off", ...attributes }, options.map(([value, label]) => h("option", { value, selected: value === selectedValue }, label)));
}

export function createForm(submit, ...children) {
  return h("form", { autocomplete: "off", onsubmit: (event) => { event.preventDefault(); submit(); } }, children);
}

// Opens a modal dialog and resolves to true if the user selects confirmLabel.
export function confirmAction(title, message, confirmLabel) {
  const dialog = h("dialog", { "aria-label": title }, h("h2", title), h("p", message), h("div.actions",
    createButton("button", "Cancel", () => dialog.close(), { autofocus: true }),
    createButton("button.danger", confirmLabel, () => dialog.close("confirmed"))));
  document.querySelector("main").append(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => {
    dialog.remove();
    resolve(dialog.returnValue === "confirmed");
  }));
}

export function saveFile(name, blob) {
  const url = URL.createObjectURL(blob);
  h("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 10_000);
}
