// DOM and canvas helpers. Text reaches the page only as text nodes, never as markup.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the ID ${id}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(string | Node)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, so that a poll keeps the user's text selection and focus.
 * @param {string} id
 * @param {(string | Node)[]} children
 */
export function updateChildren(id, ...children) {
  const element = getElement(id);
  const oldNodes = [...element.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? document.createTextNode(child) : child;
    if (index >= oldNodes.length) element.append(node);
    else if (!oldNodes[index].isEqualNode(node)) oldNodes[index].replaceWith(node);
  });
  oldNodes.slice(children.length).forEach((node) => node.remove());
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const rounded = Math.ceil(seconds);
  return rounded < 60 ? `${rounded} s` : `${Math.floor(rounded / 60)} min ${rounded % 60} s`;
}

/** @param {string} name A custom property of style.css, without its dashes. */
export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/**
 * Clears a canvas, sizes it for the display's pixel ratio, and returns a context in CSS pixels.
 * @param {string} id
 * @param {number} height
 */
export function prepareCanvas(id, height) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement(id));
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  return context;
}

/** @param {number} count */
export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}
