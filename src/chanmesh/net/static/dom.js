// Builds and updates elements. Names come from users and neighbours, so they enter the DOM only as text nodes.

export const findElement = (selector) => document.querySelector(selector);

// A child that is false, null or undefined is left out.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter((child) => child !== false && child != null));
  return element;
}

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// A button that has just moved under the pointer is not the one that the user aimed at.
const CLICK_DELAY_MS = 700;
const arrivalTimes = new WeakMap();
let pointer = null;

for (const type of ["pointermove", "pointerdown"]) {
  document.addEventListener(type, ({ clientX, clientY }) => (pointer = [clientX, clientY]));
}

const findPointedButton = () => pointer && document.elementFromPoint(...pointer)?.closest("button");

// Run `update`, which may move buttons.
export function updateLayout(update) {
  const previous = findPointedButton();
  update();
  const button = findPointedButton();
  if (button && button !== previous) arrivalTimes.set(button, performance.now());
}

// `detail` is the number of clicks in quick succession, or 0 for the keyboard.
export function createButton(label, handleClick) {
  const onclick = ({ detail, currentTarget }) => {
    const isSettled = performance.now() - (arrivalTimes.get(currentTarget) ?? -Infinity) > CLICK_DELAY_MS;
    if (detail === 0 || (detail === 1 && isSettled)) handleClick();
  };
  return Object.assign(createElement("button", "", label), { type: "button", onclick });
}

export const createText = (text, className) => createElement("span", className, text);
export const createNote = (text, className = "muted") => createElement("p", className, text);

// Each figure is [label, value, class of the value, detail].
export function createFigures(figures) {
  const createFigure = ([label, value, className, detail]) =>
    createElement(
      "div",
      "",
      createElement("dt", "", label),
      createElement("dd", className, value, detail ? createElement("small", "", detail) : null),
    );
  return createElement("dl", "", ...figures.map(createFigure));
}

// A button is never reused under another label, nor an element under another `data-key`.
const getIdentity = (node) =>
  `${node.nodeName} ${node.nodeName === "BUTTON" ? node.textContent : (node.dataset?.key ?? "")}`;

function updateNode(node, target) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== target.data) node.data = target.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!target.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of target.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  node.onclick = target.onclick;
  updateChildren(node, [...target.childNodes]);
}

// Make the children of `parent` equal to `targets`. Reusing nodes keeps the focus and the text selection.
function updateChildren(parent, targets) {
  const unused = Map.groupBy([...parent.childNodes].reverse(), getIdentity);
  const nodes = targets.map((target) => {
    const node = unused.get(getIdentity(target))?.pop();
    if (node) updateNode(node, target);
    return node ?? target;
  });
  for (const group of unused.values()) group.forEach((node) => node.remove());
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

// Show `children` in the element `id`, or hide it if there are none.
export function renderContent(id, ...children) {
  const element = document.getElementById(id);
  updateChildren(element, [...createElement("div", "", ...children).childNodes]);
  element.hidden = !element.firstChild;
}

// Show the section `id` with a heading, or hide it if `children` is false.
export function renderSection(id, title, children) {
  renderContent(id, ...(children ? [createElement("h2", "", title), ...children] : []));
}
