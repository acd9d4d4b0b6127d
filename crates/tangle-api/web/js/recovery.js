// Recovering by the phrase in a browser, and erasing a browser's device that can no longer be used.

/** @import { DeviceKey, Status } from "./types.js" */
import { ApiError, callApi } from "./api.js";
import { backend } from "./backend.js";
import { getDeviceName } from "./devices.js";
import { confirmAction, openDialog, openForm, renderLiveSection } from "./dialog.js";
import { html, renderField } from "./dom.js";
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
export function confirmErasure(status) {
  confirmAction(messages.eraseDevice, messages.eraseWarning(status.unsaved_count), async () => backend.eraseDevice?.());
}

/** @param {Status} status Answers a pairing link in a browser that has a device. The link stays for the setup page. */
export function explainPairingLink(status) {
  if (status.is_revoked || isRecoveryUnconfirmed(status)) return confirmErasure(status);
  removeLinkedTicket();
  openDialog(messages.pairThisDevice, html("p", {}, messages.alreadyPaired(status.name)));
}
