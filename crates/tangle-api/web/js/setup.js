// What a browser shows until it is a device: creating an identity, or pairing.

import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { openForm, renderForm, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { language, messages, toggleLanguage } from "./i18n.js";
import { openRecoveryForm } from "./recovery.js";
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
    renderButton(messages.hasPhrase, () => openRecoveryForm(), "quiet"),
  );
}

/** @param {string} linkedInvite */
function renderIdentityForm(linkedInvite) {
  const name = html("input", { required: true, autofocus: true, autocomplete: "name" });
  const invite = renderTicketInput(linkedInvite);
  const needsInvite = !linkedInvite && !backend.network;
  const createIdentity = async () => {
    const request = { name: name.value, invite: invite.value || undefined, network: backend.network };
    const response = await callApi("POST", "/identity", {
      ...request,
      needs_confirmation: true,
      phrase_language: language.slice(0, 2),
    });
    showPhrase(response.recovery_phrase, async () => {
      await callApi("POST", "/identity/confirmation", response.confirmation);
      removeLinkedTicket();
      if (invite.value) await runAction(() => joinFeed(invite.value, 0));
    });
  };
  return renderForm(
    linkedInvite || needsInvite ? messages.join : messages.create,
    createIdentity,
    renderField(messages.yourName, name),
    needsInvite && renderField(messages.inviteCode, invite),
  );
}

/** @type {(phrase: string, storeIdentity: () => Promise<void>) => void} No identity exists until the person has the words. */
function showPhrase(phrase, storeIdentity) {
  openForm(
    messages.levels.recovery,
    messages.phraseSaved,
    storeIdentity,
    html("p", {}, messages.phraseInstructions),
    html(
      "ol",
      { class: "phrase", lang: language, translate: "no" },
      ...phrase.split(" ").map((word) => html("li", {}, word)),
    ),
    renderCopyButton(phrase),
  );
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
