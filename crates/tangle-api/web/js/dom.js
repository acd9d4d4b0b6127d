// Builds elements. Strings become text nodes, so users' text is never parsed as markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | null | undefined | ((event: any) => unknown)>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes A function under `onNAME` listens for the event NAME.
 * @param {Child[]} children
 */
function initializeElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), value);
    else if (value === true) element.setAttribute(name, "");
    else if (value || value === 0) element.setAttribute(name, String(value));
  }
  setChildren(element, children);
  return element;
}

/** @type {(element: Element, children: Child[]) => void} */
export function setChildren(element, children) {
  element.replaceChildren(...children.flatMap((child) => child || []));
}

/** @type {<K extends keyof HTMLElementTagNameMap>(tag: K, attributes?: Attributes, ...children: Child[]) => HTMLElementTagNameMap[K]} */
export function html(tag, attributes = {}, ...children) {
  return initializeElement(document.createElement(tag), attributes, children);
}

/** @type {(tag: keyof SVGElementTagNameMap, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export function svg(tag, attributes = {}, ...children) {
  return initializeElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @type {WeakMap<Element, string>} */
const renderedData = new WeakMap();

/**
 * Replaces the children of `container` only if `data` has changed, and keeps the focus on the same control. The
 * controls of a list's row are told apart by the row's `data-key`.
 * @param {Element} container
 * @param {unknown} data Everything that `render` depends on.
 * @param {() => Child[]} render
 */
export function renderIfChanged(container, data, render) {
  const json = JSON.stringify(data ?? null);
  if (renderedData.get(container) === json) return;
  renderedData.set(container, json);
  /** @param {Element | null} control */
  const getRowKey = (control) => control?.closest("[data-key]")?.getAttribute("data-key");
  const focusedKey = getRowKey(document.activeElement);
  const listControls = () =>
    [...container.querySelectorAll("a, button, select")].filter((control) => getRowKey(control) === focusedKey);
  const focusIndex = listControls().findIndex((control) => control === document.activeElement);
  setChildren(container, render());
  const control = listControls()[focusIndex];
  if (control instanceof HTMLElement) control.focus({ preventScroll: true });
}

/** @type {<T extends HTMLElement | SVGElement>(element: T, identity: string) => T} */
export function applyIdentityColor(element, identity) {
  const hue = [...identity].reduce((hash, character) => (hash * 31 + character.charCodeAt(0)) % 359, 0);
  element.style.setProperty("--hue", String(hue));
  return element;
}

/** A list can move between the two clicks of a double click, and the second must not press another button. */
export function suppressRepeatedClicks() {
  /** @param {MouseEvent} event */
  const suppressClick = (event) => {
    if (event.detail < 2 || !(event.target instanceof Element) || !event.target.closest("button")) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", suppressClick, { capture: true });
}

const graphemeSegmenter = new Intl.Segmenter();

/** @type {(identity: string, name: string) => HTMLElement} */
export function renderAvatar(identity, name) {
  const initial = graphemeSegmenter.segment(name).containing(0)?.segment.toUpperCase();
  return applyIdentityColor(html("span", { class: "avatar", "aria-hidden": "true" }, initial), identity);
}

/** @type {(label: string, onclick: () => unknown, className?: string) => HTMLButtonElement} */
export function renderButton(label, onclick, className) {
  return html("button", { type: "button", class: className, onclick }, label);
}

/** @type {(label: string, control: HTMLElement) => HTMLElement} */
export function renderField(label, control) {
  return html("label", { class: "field grow" }, html("span", {}, label), control);
}
