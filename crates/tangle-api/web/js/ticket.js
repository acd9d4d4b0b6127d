// Shows a ticket as text or a link and as a QR code, and reads one from a link.

import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { openDialog } from "./dialog.js";
import { html, renderButton, svg } from "./dom.js";
import { messages } from "./i18n.js";

const QUIET_ZONE_MODULES = 4;

/** @type {(title: string, instructions: string, ticket: string) => Promise<void>} */
export async function openTicket(title, instructions, ticket) {
  // A browser sends no fragment to the server.
  const text = backend.isBrowserDevice ? `${location.origin}/#${ticket}` : ticket;
  const { rows } = await callApi("POST", "/qr-codes", { ticket: text });
  openDialog(
    title,
    html("p", {}, instructions),
    renderQrCode(rows),
    html("code", { class: "ticket" }, text),
    renderCopyButton(text),
  );
}

/** @param {"invite" | "link" | "connect"} kind Returns the ticket of that kind in the page's URL, or an empty string. */
export function findLinkedTicket(kind) {
  return location.hash.toLowerCase().startsWith(`#${kind}-`) ? location.hash.slice(1) : "";
}

export function removeLinkedTicket() {
  history.replaceState(null, "", "/");
}

/** @param {string} text */
export function renderTicketInput(text) {
  return html("textarea", { rows: 5, required: true, autofocus: true, spellcheck: "false", autocomplete: "off" }, text);
}

/** @param {string} text */
export function renderCopyButton(text) {
  const button = renderButton(messages.copy, async () => {
    await navigator.clipboard.writeText(text);
    button.textContent = messages.copied;
  });
  return navigator.clipboard && button;
}

/** @param {string[]} rows */
function renderQrCode(rows) {
  const size = rows.length + 2 * QUIET_ZONE_MODULES;
  const squares = rows.flatMap((row, y) => [...row].map((bit, x) => (bit === "1" ? `M${x} ${y}h1v1h-1z` : "")));
  const viewBox = `${-QUIET_ZONE_MODULES} ${-QUIET_ZONE_MODULES} ${size} ${size}`;
  return svg(
    "svg",
    { class: "qr-code", viewBox, role: "img", "aria-label": messages.qrCode },
    svg("path", { d: squares.join("") }),
  );
}
