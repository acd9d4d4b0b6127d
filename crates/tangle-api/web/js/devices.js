// The dialog of the person's devices: pairing one, and revoking a stolen one.

/** @import { DeviceKey, KeyRevocation, Status } from "./types.js" */
import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { confirmAction, openDialog, openForm, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { formatTime, messages } from "./i18n.js";
import { openRecoveryForm } from "./setup.js";
import { openTicket } from "./ticket.js";

const KEY_PREFIX_LENGTH = 6;

/** @param {Status} status */
export function openDevices(status) {
  const canManage = status.level === "manage" && !status.is_revoked;
  /** @type {() => Promise<DeviceKey[]>} */
  const listDevices = async () => (await callApi("GET", "/devices")).devices;
  // A thief may have added devices, so a recovery keeps none.
  const recoverIdentity = () => openRecoveryForm(messages.recoveryWarning, status.network);
  /** @param {DeviceKey} device */
  const selectLockout = (device) => {
    if (device.is_this_device || device.is_revoked) return undefined;
    if (canManage) return () => confirmRevocation(device);
    return backend.isBrowserDevice ? recoverIdentity : undefined;
  };
  openDialog(
    messages.devices,
    renderLiveSection(listDevices, (devices) => devices.map((device) => renderDevice(device, selectLockout(device)))),
    canManage
      ? renderButton(messages.linkDevice, openLinkForm, "primary")
      : html("p", { class: "muted" }, messages.manageNeeded),
    backend.isBrowserDevice && renderButton(messages.hasPhrase, recoverIdentity, "quiet"),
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

/** @param {DeviceKey} device */
export function getDeviceName(device) {
  return device.name ? `${device.name} (${abbreviateKey(device.key)})` : messages.deviceName(abbreviateKey(device.key));
}

/** @param {DeviceKey} device */
function confirmRevocation(device) {
  confirmAction(messages.revoke, messages.stolenWarning(getDeviceName(device)), async () => {
    const report = await callApi("DELETE", `/devices/${device.key}`);
    openRevocationReport(report, (await callApi("GET", `/revoked-changes?key=${device.key}`)).changes);
  });
}

/** @type {(device: DeviceKey, lockOut: (() => void) | undefined) => HTMLElement} */
function renderDevice(device, lockOut) {
  const name = getDeviceName(device);
  const details = `${messages.levels[device.level]} · ${messages.addedAt(formatTime(device.added_at))}`;
  return html(
    "div",
    { class: "row entry" },
    html("div", { class: "grow" }, html("bdi", {}, name), html("p", { class: "muted" }, details)),
    device.is_this_device && html("span", { class: "badge" }, messages.thisDevice),
    device.is_revoked && html("span", { class: "badge warning" }, messages.revoked),
    lockOut && renderButton(messages.stolen, lockOut, "danger"),
  );
}

/** @type {(report: KeyRevocation, changes: {id: string}[]) => void} */
function openRevocationReport(report, changes) {
  const additions = [
    ...report.added_keys
      .filter((device) => !device.is_this_device)
      .map((device) => renderAddition(getDeviceName(device), () => callApi("DELETE", `/devices/${device.key}`))),
    ...report.added_members.flatMap(({ feed, feed_name, members }) =>
      members.map(({ identity, name }) =>
        renderAddition(`${name} · ${feed_name}`, () =>
          callApi("POST", `/feeds/${feed}/revocations`, { identities: [identity] }),
        ),
      ),
    ),
  ];
  openDialog(
    report.is_confirmed ? messages.revokedDevice : messages.revocationSigned,
    html("p", {}, additions.length > 0 ? messages.additions : messages.addedNothing),
    ...additions,
    changes.length > 0 && renderChanges(changes.map(({ id }) => id)),
    !report.is_confirmed && renderDeliveryState(),
  );
}

/** @param {string[]} ids The revoked device's recent edits, deletions and hidings. */
function renderChanges(ids) {
  const undoChanges = async () => {
    await callApi("POST", "/reversals", { ids });
    row.remove();
  };
  const text = messages.recentChanges(ids.length);
  const button = renderButton(messages.undoChanges, () =>
    confirmAction(messages.undoChanges, `${text} ${messages.undoWarning}`, undoChanges),
  );
  const row = html("div", { class: "row entry" }, html("span", { class: "grow" }, text), button);
  return row;
}

function renderDeliveryState() {
  const findWarning = async () => {
    /** @type {Status} */
    const status = await callApi("GET", "/status");
    return status.access_warnings.find(({ code }) => code === "pending_key_revocation") ?? null;
  };
  return renderLiveSection(findWarning, (warning) => [
    html("p", { class: warning && "banner" }, warning ? messages.revocationPending : messages.revocationConfirmed),
    Boolean(warning?.pending_notice_count) &&
      renderButton(messages.postNotices, () => runAction(() => callApi("POST", "/key-notices"))),
  ]);
}

/** @type {(label: string, revoke: () => Promise<unknown>) => HTMLElement} */
function renderAddition(label, revoke) {
  const revokeAddition = async () => {
    await revoke();
    button.replaceWith(html("span", { class: "badge warning" }, messages.revoked));
  };
  const button = renderButton(messages.revoke, () => runAction(revokeAddition), "danger");
  return html("div", { class: "row entry" }, html("bdi", { class: "grow" }, label), button);
}
