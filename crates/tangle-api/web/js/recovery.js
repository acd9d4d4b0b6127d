// Recovering by the phrase in a browser, and erasing a browser's device that can no longer be used.

/** @import { DeviceKey, Status } from "./types.js" */
import { ApiError, callApi } from "./api.js";
import { backend } from "./backend.js";
import { getDeviceName } from "./devices.js";
import { openDialog, openForm, renderForm, renderLiveSection } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { messages } from "./i18n.js";
import { findLinkedTicket, removeLinkedTicket, renderTicketInput } from "./ticket.js";
import { hasWarning, isRecoveryUnconfirmed } from "./warnings.js";

/** @param {string | null} [network] */
export function openRecoveryForm(network = backend.network) {
  const phrase = renderTicketInput("");
  const invite = renderTicketInput(findLinkedTicket("invite"));
  const recoverIdentity = async () => {
    const request = { phrase: phrase.value, invite: invite.value || undefined, network };
    const response = await callApi("POST", "/identity/recovery", request).catch((error) => {
      if (error instanceof ApiError && error.causeCode === "already_initialized") error.code = "other_identity";
      throw error;
    });
    if (findLinkedTicket("link")) removeLinkedTicket();
    openRecoveryReport(response.revoked_keys);
  };
  openForm(
    messages.recover,
    messages.recover,
    recoverIdentity,
    html("p", {}, messages.recoveryWarning),
    renderField(messages.levels.recovery, phrase),
    !network && !invite.value && renderField(messages.anyInvite, invite),
  );
}

/** @param {Status} status A daemon's page cannot recover, so it shows the command. */
export function renderRecoveryStep({ network }) {
  if (backend.isBrowserDevice) return renderButton(messages.hasPhrase, () => openRecoveryForm(network), "primary");
  const command = `tangle init --recover${network ? ` --network ${network}` : ""}`;
  return html("div", {}, html("p", {}, messages.recoveryCommand), html("p", { class: "ticket" }, command));
}

/** @param {DeviceKey[]} revokedKeys */
function openRecoveryReport(revokedKeys) {
  const names = messages.nameList(revokedKeys.map(getDeviceName), revokedKeys.length);
  const describeOutcome = async () => {
    /** @type {Status} */
    const status = await callApi("GET", "/status");
    if (status.is_revoked) return messages.deviceRevoked;
    if (isRecoveryUnconfirmed(status)) return messages.recoveryUnconfirmed;
    return hasWarning(status, "pending_key_revocation") ? messages.recoveryPending(names) : messages.recovered(names);
  };
  openDialog(
    messages.recover,
    renderLiveSection(describeOutcome, (text) => [html("p", {}, text)]),
  );
}

/** @param {Status} status */
function getErasureState(status) {
  const canErase = status.is_revoked || isRecoveryUnconfirmed(status);
  return { canErase, unsavedCount: status.unsaved_count, name: status.name };
}

/**
 * Offers to erase the device of `status` while it cannot be used, and closes once the browser has another key or none.
 * @param {string} title
 * @param {Status} status
 * @param {(name: string) => string} [describeUsableDevice] Without it, the dialog closes if the device can be used.
 */
function openErasureDialog(title, status, describeUsableDevice) {
  const loadState = async () => {
    /** @type {Status | undefined} */
    const latest = await callApi("GET", "/status").catch((error) => {
      if (!(error instanceof ApiError && error.causeCode === "not_initialized")) throw error;
    });
    const state = latest?.key === status.key ? getErasureState(latest) : undefined;
    if (!state || (!state.canErase && !describeUsableDevice)) dialog.close();
    return state;
  };
  /** @param {number} shownCount After a rise of the count, the dialog shows the new one and asks again. */
  const eraseDevice = async (shownCount) => {
    const state = await loadState();
    if (!state?.canErase || state.unsavedCount > shownCount) return;
    await backend.eraseDevice?.();
    dialog.close();
  };
  /** @param {ReturnType<typeof getErasureState> | undefined} state */
  const renderState = (state) => {
    if (!state?.canErase) return [state && html("p", {}, describeUsableDevice?.(state.name))];
    const warning = html("p", {}, messages.eraseWarning(state.unsavedCount));
    return [renderForm(messages.eraseDevice, () => eraseDevice(state.unsavedCount), warning)];
  };
  /** @type {HTMLDialogElement} */
  const dialog = openDialog(title, renderLiveSection(loadState, renderState, getErasureState(status)));
  return dialog;
}

/** @param {Status} status */
export function confirmErasure(status) {
  openErasureDialog(messages.eraseDevice, status);
}

/** @param {Status} status Answers a pairing link in a browser that has a device, whose revocation may arrive later. */
export function explainPairingLink(status) {
  const link = findLinkedTicket("link");
  const dialog = openErasureDialog(messages.pairThisDevice, status, messages.alreadyPaired);
  // The link stays for the setup page unless the device is usable.
  dialog.addEventListener("close", async () => {
    const latest = await callApi("GET", "/status").catch(() => null);
    if (latest && !getErasureState(latest).canErase && findLinkedTicket("link") === link) removeLinkedTicket();
  });
}
