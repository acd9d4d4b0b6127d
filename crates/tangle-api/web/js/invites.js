// The dialog that creates, shows and withdraws a feed's invites, and the banners of requests to join.

/** @import { Feed, Invite, Join } from "./types.js" */
import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { openForm, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { formatTime, messages, translateError } from "./i18n.js";
import { renderRoleOptions } from "./members.js";
import { openTicket } from "./ticket.js";
import { isolateText } from "./warnings.js";

const SECONDS_PER_DAY = 24 * 3600;

/** @param {Feed} feed */
export function openInvites(feed) {
  const path = `/feeds/${feed.id}/invites`;
  const role = html("select", { autofocus: true }, ...renderRoleOptions("writer"));
  const useCount = html("input", { type: "number", min: 1, value: 1, required: true });
  const lifetimeDays = html("input", { type: "number", min: 1, value: 7, required: true });
  const needsApproval = html("input", { type: "checkbox" });
  const createInvite = async () => {
    const request = {
      role: role.value,
      max_use_count: useCount.valueAsNumber,
      expires_in_s: lifetimeDays.valueAsNumber * SECONDS_PER_DAY,
      needs_approval: needsApproval.checked,
    };
    await showInvite((await callApi("POST", path, request)).ticket);
  };
  /** @type {Map<string, Invite>} An invite that ends keeps its row, so that no other moves under the pointer. */
  const shownInvites = new Map();
  const listOpenInvites = async () => {
    for (const invite of (await callApi("GET", path)).invites)
      if (isOpen(invite) || shownInvites.has(invite.id)) shownInvites.set(invite.id, invite);
    return [...shownInvites.values()];
  };
  openForm(
    messages.invite,
    messages.createInvite,
    createInvite,
    renderLiveSection(listOpenInvites, (invites) => [
      invites.length > 0 && html("h3", {}, messages.openInvites),
      ...invites.map((invite) => renderInvite(path, invite)),
    ]),
    html(
      "div",
      { class: "row" },
      renderField(messages.role, role),
      renderField(messages.useCount, useCount),
      renderField(messages.lifetimeDays, lifetimeDays),
    ),
    html("label", { class: "row" }, needsApproval, messages.needsApproval),
  );
}

/** @param {Invite} invite */
function isOpen(invite) {
  return invite.state === "open";
}

/** @param {string} ticket */
function showInvite(ticket) {
  return openTicket(
    messages.inviteCode,
    backend.isBrowserDevice ? messages.inviteLinkInstructions : messages.inviteInstructions,
    ticket,
  );
}

/** @type {(path: string, invite: Invite) => HTMLElement} */
function renderInvite(path, invite) {
  const { ticket } = invite;
  const summary = messages.inviteSummary(invite.use_count, invite.max_use_count, formatTime(invite.expires_at));
  const description = html(
    "div",
    { class: "grow" },
    messages.levels[invite.role],
    html("p", { class: "muted" }, summary),
    invite.needs_approval && html("p", { class: "muted" }, messages.needsApproval),
  );
  const attributes = { class: "row entry", "data-key": invite.id };
  if (!isOpen(invite))
    return html("div", attributes, description, html("span", { class: "badge" }, messages.inviteEnded));
  return html(
    "div",
    attributes,
    description,
    ticket
      ? renderButton(messages.show, () => runAction(() => showInvite(ticket)))
      : html("span", { class: "muted" }, messages.inviteOfOtherDevice),
    renderButton(messages.withdraw, () => runAction(() => callApi("DELETE", `${path}/${invite.id}`)), "danger"),
  );
}

/** @param {Join} join It is pending or refused. */
export function renderJoinBanner(join) {
  const name = isolateText(join.feed_name);
  if (join.state === "pending") {
    const wait = join.awaits_approval ? messages.joinAwaitsApproval(name) : messages.joinPending(name);
    const progress = join.is_downloading ? messages.joinDownloading(name) : wait;
    const text = join.relay_error ? messages.joinUnreachable(name, join.relay_error) : progress;
    return html("p", { class: "banner" }, text);
  }
  const reason = translateError({
    causeCode: join.cause ?? "",
    code: "conflict",
    parameters: {},
    message: join.detail ?? "",
  });
  return html(
    "div",
    { class: "banner row" },
    html("span", { class: "grow" }, messages.joinRefused(name, reason)),
    renderButton(messages.close, () => runAction(() => callApi("DELETE", `/joins/${join.feed}`))),
  );
}
