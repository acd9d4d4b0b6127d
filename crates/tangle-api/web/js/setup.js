// What a browser shows until it is a device: creating an identity, pairing, and recovering by the phrase.

import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { getDeviceName } from "./devices.js";
import { openDialog, openForm, renderForm, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { messages, toggleLanguage } from "./i18n.js";
import { joinFeed } from "./sidebar.js";
import { findLinkedTicket, removeLinkedTicket, renderCopyButton, renderTicketInput } from "./ticket.js";

export function renderSetup() {
  const [invite, pairingTicket] = [findLinkedTicket("invite"), findLinkedTicket("link")];
  return html(
    "div",
    { class: "setup stack" },
    html(
      "div",
      { class: "row" },
      html("h1", { class: "grow" }, messages.welcome),
      renderButton(messages.otherLanguage, toggleLanguage, "quiet"),
    ),
    pairingTicket ? renderForm(...describePairingForm(pairingTicket)) : renderIdentityForm(invite),
    !pairingTicket &&
      renderButton(
        messages.hasOtherDevice,
        () => openForm(messages.pairThisDevice, ...describePairingForm("")),
        "quiet",
      ),
    renderButton(messages.hasPhrase, () => openRecoveryForm(messages.recoveryWarning), "quiet"),
  );
}

/** @param {string} linkedInvite */
function renderIdentityForm(linkedInvite) {
  const name = html("input", { required: true, autofocus: true, autocomplete: "name" });
  const invite = renderTicketInput(linkedInvite);
  const needsInvite = !linkedInvite && !backend.network;
  const createIdentity = async () => {
    const request = { name: name.value, invite: invite.value || undefined, network: backend.network };
    showPhrase((await callApi("POST", "/identity", request)).recovery_phrase);
    removeLinkedTicket();
    if (invite.value) await runAction(() => joinFeed(invite.value, 0));
  };
  return renderForm(
    linkedInvite || needsInvite ? messages.join : messages.create,
    createIdentity,
    renderField(messages.yourName, name),
    needsInvite && renderField(messages.inviteCode, invite),
  );
}

/** @param {string} phrase It is stored nowhere, so only the dialog's own buttons close it. */
function showPhrase(phrase) {
  const dialog = openDialog(
    messages.levels.recovery,
    html("p", {}, messages.phraseInstructions),
    html(
      "ol",
      { class: "phrase", lang: "en", translate: "no" },
      ...phrase.split(" ").map((word) => html("li", {}, word)),
    ),
    renderCopyButton(phrase),
    renderButton(messages.phraseSaved, () => dialog.close(), "primary"),
  );
  dialog.setAttribute("closedby", "none");
}

/** @type {(linkedTicket: string) => Parameters<typeof renderForm>} */
function describePairingForm(linkedTicket) {
  const ticket = renderTicketInput(linkedTicket);
  const pairDevice = async () => {
    await callApi("POST", "/identity/pairing", { ticket: ticket.value });
    if (linkedTicket) removeLinkedTicket();
  };
  return [
    messages.pairThisDevice,
    pairDevice,
    html("p", {}, messages.pairingInstructions),
    renderField(messages.pairingCode, ticket),
  ];
}

/**
 * @param {string} warning Says which devices lose access.
 * @param {string | null} [network]
 */
export function openRecoveryForm(warning, network = backend.network) {
  const phrase = renderTicketInput("");
  const invite = renderTicketInput(findLinkedTicket("invite"));
  const recoverIdentity = async () => {
    const request = { phrase: phrase.value, invite: invite.value || undefined, network };
    const names = (await callApi("POST", "/identity/recovery", request)).revoked_keys.map(getDeviceName);
    openDialog(messages.recover, html("p", {}, messages.recovered(messages.nameList(names, names.length))));
  };
  openForm(
    messages.recover,
    messages.recover,
    recoverIdentity,
    html("p", {}, warning),
    renderField(messages.levels.recovery, phrase),
    !network && !invite.value && renderField(messages.anyInvite, invite),
  );
}
