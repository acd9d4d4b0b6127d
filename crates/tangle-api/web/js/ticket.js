// Shows a ticket as text and as a QR code.

import { callApi } from "./api.js";
import { openDialog } from "./dialog.js";
import { html, renderButton, svg } from "./dom.js";
import { messages } from "./i18n.js";

const QUIET_ZONE_MODULES = 4;

/** @type {(title: string, instructions: string, ticket: string) => Promise<void>} */
export async function openTicket(title, instructions, ticket) {
  const { rows } = await callApi("POST", "/qr-codes", { ticket });
  const copyButton = renderButton(messages.copy, async () => {
    await navigator.clipboard.writeText(ticket);
    copyButton.textContent = messages.copied;
  });
  openDialog(
    title,
    html("p", {}, instructions),
    renderQrCode(rows),
    html("code", { class: "ticket" }, ticket),
    navigator.clipboard && copyButton,
  );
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
