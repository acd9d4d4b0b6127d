// The dialog of the person's devices: pairing one, and revoking a stolen one.

/** @import { DeviceKey, Status } from "./types.js" */
import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { openDialog, openForm, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { formatTime, messages } from "./i18n.js";
import { confirmErasure, openRecoveryForm, renderRecoveryStep } from "./recovery.js";
import { openRevocationReport } from "./revocations.js";
import { openTicket } from "./ticket.js";

const KEY_PREFIX_LENGTH = 6;

/** @param {Status} status */
export function openDevices(status) {
  const canManage = status.level === "manage" && !status.is_revoked;
  /** @type {() => Promise<DeviceKey[]>} */
  const listDevices = async () => (await callApi("GET", "/devices")).devices;
  // A thief may have added devices, so a recovery keeps none.
  const recoverIdentity = () => openRecoveryForm(status.network);
  /** @param {DeviceKey} device */
  const selectLockout = (device) => {
    if (device.is_this_device || device.is_revoked) return undefined;
    if (canManage) return () => confirmRevocation(device, status);
    return backend.isBrowserDevice ? recoverIdentity : undefined;
  };
  openDialog(
    messages.devices,
    renderLiveSection(listDevices, (devices) =>
      devices.map((device) => renderDevice(device, selectLockout(device), canManage)),
    ),
    canManage
      ? renderButton(messages.linkDevice, openLinkForm, "primary")
      : html("p", { class: "muted" }, messages.manageNeeded),
    backend.isBrowserDevice && renderButton(messages.hasPhrase, recoverIdentity, "quiet"),
    backend.isBrowserDevice &&
      status.is_revoked &&
      renderButton(messages.eraseDevice, () => confirmErasure(status), "danger"),
  );
}

function openLinkForm() {
  const name = html("input", { required: true, autofocus: true });
  const mayManage = html("input", { type: "checkbox" });
  const createInvite = async () => {
    const { ticket } = await callApi("POST", "/devices/invites", {
      level: mayManage.checked ? "manage" : "standard",
      name: name.value,
    });
    await openTicket(
      messages.linkDevice,
      backend.isBrowserDevice ? messages.pairingLinkInstructions : messages.linkInstructions,
      ticket,
    );
  };
  openForm(
    messages.linkDevice,
    messages.createInvite,
    createInvite,
    renderField(messages.newDeviceName, name),
    html("label", { class: "row" }, mayManage, messages.levels.manage),
  );
}

/** @param {string} key */
export function abbreviateKey(key) {
  return key.slice(0, KEY_PREFIX_LENGTH);
}

/** @param {Pick<DeviceKey, "key" | "name">} device */
export function getDeviceName(device) {
  return device.name ? `${device.name} (${abbreviateKey(device.key)})` : messages.deviceName(abbreviateKey(device.key));
}

/** @type {(device: DeviceKey, status: Status) => void} */
function confirmRevocation(device, status) {
  const revokeDevice = async () => openRevocationReport(device, await callApi("DELETE", `/devices/${device.key}`));
  const name = getDeviceName(device);
  const children =
    device.level === "manage"
      ? [
          html("p", {}, messages.stolenManagerWarning(name)),
          renderRecoveryStep(status),
          html("p", {}, messages.revokeMeanwhile),
        ]
      : [html("p", {}, messages.stolenWarning(name))];
  openForm(messages.revoke, messages.revoke, revokeDevice, ...children);
}

/** @type {(device: DeviceKey, lockOut: (() => void) | undefined, canManage: boolean) => HTMLElement} */
function renderDevice(device, lockOut, canManage) {
  const name = getDeviceName(device);
  // Revoking a key again signs nothing, and reports on what has arrived since.
  const showReport = async () => openRevocationReport(device, await callApi("DELETE", `/devices/${device.key}`));
  const details = `${messages.levels[device.level]} · ${messages.addedAt(formatTime(device.added_at))}`;
  return html(
    "div",
    { class: "row entry", "data-key": device.key },
    html("div", { class: "grow" }, html("bdi", {}, name), html("p", { class: "muted" }, details)),
    device.is_this_device && html("span", { class: "badge" }, messages.thisDevice),
    device.is_revoked && html("span", { class: "badge warning" }, messages.revoked),
    device.is_revoked && canManage && renderButton(messages.showReport, () => runAction(showReport)),
    lockOut && renderButton(messages.stolen, lockOut, "danger"),
  );
}
