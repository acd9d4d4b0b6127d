// The banners about revocations that are not in effect yet, or that had side effects.

/** @import { AccessWarning, Feed, Status } from "./types.js" */
import { callApi } from "./api.js";
import { backend } from "./backend.js";
import { getDeviceName } from "./devices.js";
import { confirmAction, openDialog, runAction } from "./dialog.js";
import { html, renderButton } from "./dom.js";
import { messages } from "./i18n.js";
import { openMembers } from "./members.js";
import { confirmErasure, openRecoveryForm, renderRecoveryStep } from "./recovery.js";

/** @type {(status: Status, ...codes: AccessWarning["code"][]) => boolean} */
export function hasWarning(status, ...codes) {
  return status.access_warnings.some(({ code }) => codes.includes(code));
}

/** @param {Status} status A recovery with words that no relay knows leaves an identity without a name, and no warning. */
export function isRecoveryUnconfirmed(status) {
  return hasWarning(status, "incomplete_recovery") || (backend.isBrowserDevice && !status.name);
}

/** @param {Status} status */
export function renderRecoveryBanner(status) {
  return html(
    "div",
    { class: "banner row wrap" },
    html("span", { class: "grow" }, messages.recoveryUnconfirmed),
    renderButton(messages.recoverAgain, () => openRecoveryForm(status.network)),
    renderButton(messages.eraseDevice, () => confirmErasure(status), "danger"),
  );
}

/** @param {Status} status */
export function renderRevokedBanner(status) {
  const openNextSteps = () =>
    openDialog(messages.regainAccess, html("p", {}, messages.revokedNextSteps), renderRecoveryStep(status));
  return html(
    "div",
    { class: "banner row wrap" },
    html("span", { class: "grow" }, messages.deviceRevoked),
    renderButton(messages.regainAccess, openNextSteps),
  );
}

/** @type {(warning: AccessWarning, status: Status, feeds: Feed[]) => HTMLElement} */
export function renderAccessWarning(warning, status, feeds) {
  const listedNames = [...warning.keys.map(getDeviceName), ...warning.members.map(({ name }) => name)];
  const names = messages.nameList(listedNames.map(isolateText), warning.count);
  const text = messages.accessWarnings[warning.code](names, isolateText(warning.feed_name), warning.feed_count);
  const path = `/feeds/${warning.feed}`;
  const identities = warning.members.map(({ identity }) => identity);
  const removeMembers = () => callApi("POST", `${path}/revocations`, { identities });
  const removalWarning = messages.removeWarning(messages.nameList(listedNames.map(isolateText), identities.length));
  const dismissWarning = () => callApi("POST", `${path}/dismissals`, { identities });
  const feed = feeds.find(({ id }) => id === warning.feed);
  return html(
    "div",
    { class: "banner row" },
    html("span", { class: "grow" }, text),
    warning.pending_notice_count > 0 &&
      renderButton(messages.postNotices, () => runAction(() => callApi("POST", "/key-notices"))),
    warning.code === "lapsed_members" &&
      feed &&
      renderButton(messages.review, () => openMembers(feed, status.identity)),
    warning.code === "suspect_members" &&
      renderButton(messages.remove, () => confirmAction(messages.remove, removalWarning, removeMembers), "danger"),
    warning.code === "suspect_members" && renderButton(messages.keep, () => runAction(dismissWarning)),
    warning.code === "unverified_epoch" && renderButton(messages.shareAnyway, () => runAction(dismissWarning)),
  );
}

/** @param {string} text Its bidirectional controls cannot reorder the sentence around it. */
export function isolateText(text) {
  return `\u2068${text}\u2069`;
}
