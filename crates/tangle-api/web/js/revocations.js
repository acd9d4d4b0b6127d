// What revoked devices, apps and admins have added and changed. More of it can arrive at any time.

/** @import { DeviceKey, Feed, KeyRevocation, Member, RevokedChange, Status } from "./types.js" */
import { callApi } from "./api.js";
import { expireSearches, pollRevokedChanges } from "./change-search.js";
import { getDeviceName } from "./devices.js";
import { confirmAction, openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { messages } from "./i18n.js";
import { hasWarning, isolateText, renderAccessWarning } from "./warnings.js";

/** @typedef {{key: string, text: string, ids: string[], isOwn: boolean, hasErasures: boolean}} KeyChanges */

const KEPT_CHANGES_KEY = "tangle.keptChanges";

export const changeBanners = html("div");
/** @type {KeyChanges[]} */
let changeGroups = [];

/** @type {() => string[]} */
const listKeptIds = () => JSON.parse(localStorage.getItem(KEPT_CHANGES_KEY) ?? "[]");

/** @type {(status: Status, feeds: Feed[]) => Promise<void>} Offers to undo the changes of revoked keys and admins. */
export async function refreshChangeBanners(status, feeds) {
  /** @type {[{devices: DeviceKey[]}, {apps: Pick<DeviceKey, "key" | "name" | "is_revoked">[]}]} */
  const [{ devices }, { apps }] = status.is_revoked
    ? [{ devices: [] }, { apps: [] }]
    : await Promise.all([callApi("GET", "/devices"), callApi("GET", "/apps")]);
  const revokedKeys = [...devices, ...apps].filter(({ is_revoked }) => is_revoked);
  const changes = pollRevokedChanges(
    status,
    feeds,
    revokedKeys.map(({ key }) => key),
  );
  /** @type {(change: RevokedChange) => KeyChanges} */
  const createGroup = ({ key, identity, author_name, isDisputed }) => {
    const [keyChanges, device] = [
      changes.filter((change) => change.key === key && change.isDisputed === isDisputed),
      revokedKeys.find((device) => device.key === key),
    ];
    const text = device
      ? messages.recentChanges(isolateText(getDeviceName(device)), keyChanges.length)
      : messages.recentChangesByPerson(isolateText(author_name), keyChanges.length);
    return {
      key,
      text: isDisputed ? `${text} ${messages.disputedChanges}` : text,
      ids: keyChanges.map(({ id }) => id),
      isOwn: identity === status.identity,
      hasErasures: keyChanges.some(({ kind }) => kind === "delete" || kind === "remove"),
    };
  };
  const lastChanges = new Map(changes.map((change) => [`${change.key} ${change.isDisputed}`, change]));
  changeGroups = [...lastChanges.values()].map(createGroup);
  const keptIds = new Set(listKeptIds());
  const groups = changeGroups.filter(({ ids }) => ids.some((id) => !keptIds.has(id)));
  renderIfChanged(changeBanners, groups, () =>
    groups.map((group) => html("div", { class: "banner row" }, ...renderChanges(group), renderKeepButton(group))),
  );
}

/** @param {KeyChanges} changes The erased texts of a revoked signer are retained until someone confirms the erasures. */
function renderKeepButton({ text, ids, hasErasures }) {
  const keepChanges = async () => {
    if (hasErasures) await callApi("POST", "/confirmations", { ids }).finally(expireSearches);
    localStorage.setItem(KEPT_CHANGES_KEY, JSON.stringify([...new Set([...listKeptIds(), ...ids])]));
  };
  return renderButton(messages.keep, () =>
    hasErasures ? confirmAction(messages.keep, `${text} ${messages.keepWarning}`, keepChanges) : runAction(keepChanges),
  );
}

/** @param {{missing_text_count: number, missing_file_count: number, remaining_ids: string[]}} reversal */
function reportIncompleteUndo({ missing_text_count, missing_file_count, remaining_ids }) {
  const problems = [
    remaining_ids.length > 0 && html("p", {}, messages.remainingEdits(remaining_ids.length)),
    missing_text_count > 0 && html("p", {}, messages.missingRestoredTexts(missing_text_count)),
    missing_file_count > 0 && html("p", {}, messages.missingRestoredFiles(missing_file_count)),
  ];
  if (problems.some(Boolean)) openDialog(messages.undoIncomplete, ...problems);
}

/** @param {KeyChanges} changes */
function renderChanges({ text, ids, isOwn }) {
  const undoChanges = () => callApi("POST", "/reversals", { ids }).then(reportIncompleteUndo).finally(expireSearches);
  const warning = isOwn ? `${text} ${messages.undoWarning}` : text;
  const confirmUndo = () => confirmAction(messages.undoChanges, warning, undoChanges);
  return [html("span", { class: "grow" }, text), renderButton(messages.undoChanges, confirmUndo)];
}

/** @type {(device: DeviceKey, report: KeyRevocation) => void} */
export function openRevocationReport(device, report) {
  expireSearches();
  /** @type {Set<string>} The keys and members that were revoked in this dialog. */
  const revokedIds = new Set();
  let isFinal = report.is_confirmed;
  const loadState = async () => {
    /** @type {[Status, {feeds: Feed[]}]} */
    const [status, { feeds }] = await Promise.all([callApi("GET", "/status"), callApi("GET", "/feeds")]);
    const pending = status.access_warnings.find(({ code }) => code === "pending_key_revocation");
    if (!isFinal && !pending && status.is_current) {
      // Revoking a key again signs nothing, and reports on what has arrived since.
      report = await callApi("DELETE", `/devices/${device.key}`);
      isFinal = true;
    }
    const warnings = status.access_warnings.filter(({ code }) => ["suspect_members", "lapsed_members"].includes(code));
    const isComplete = isFinal && !pending && !hasWarning(status, "suspect_members", "lapsed_members");
    latest = { status, feeds };
    const keys = [device.key, ...revokedIds];
    const groups = changeGroups.filter(({ key }) => keys.includes(key));
    return { report, pending, warnings, isComplete, groups, revokedIds: [...revokedIds] };
  };
  /** @type {{status: Status, feeds: Feed[]}} They change often, and the section need not be redrawn for that. */
  let latest;
  const section = renderLiveSection(loadState, ({ pending, warnings, isComplete, groups }) => {
    const additions = renderAdditions(report, revokedIds);
    return [
      html("p", { class: pending && "banner" }, pending ? messages.revocationPending : messages.revocationConfirmed),
      Boolean(pending?.pending_notice_count) &&
        renderButton(messages.postNotices, () => runAction(() => callApi("POST", "/key-notices"))),
      additions.length > 0 ? html("p", {}, messages.additions) : isComplete && html("p", {}, messages.addedNothing),
      ...additions,
      (pending || !report.is_confirmed) && html("p", {}, messages.additionsUnknown),
      ...warnings.map((warning) => renderAccessWarning(warning, latest.status, latest.feeds)),
      ...groups.map((group) => html("div", { class: "row entry" }, ...renderChanges(group))),
    ];
  });
  openDialog(report.is_confirmed ? messages.revokedDevice : messages.revocationSigned, section);
}

/** @type {(report: KeyRevocation, revokedIds: Set<string>) => HTMLElement[]} */
function renderAdditions(report, revokedIds) {
  /** @type {(id: string, label: string, warning: string, revoke: () => Promise<unknown>) => HTMLElement} */
  const renderAddition = (id, label, warning, revoke) => {
    const revokeAddition = async () => {
      await revoke();
      revokedIds.add(id);
      expireSearches();
    };
    return html(
      "div",
      { class: "row entry", "data-key": id },
      html("bdi", { class: "grow" }, label),
      revokedIds.has(id)
        ? html("span", { class: "badge warning" }, messages.revoked)
        : renderButton(messages.revoke, () => confirmAction(messages.revoke, warning, revokeAddition), "danger"),
    );
  };
  /** @param {DeviceKey} device */
  const renderKey = (device) =>
    renderAddition(device.key, getDeviceName(device), messages.stolenWarning(getDeviceName(device)), () =>
      callApi("DELETE", `/devices/${device.key}`),
    );
  /** @type {(feed: string, feedName: string, member: Member) => HTMLElement} */
  const renderMember = (feed, feedName, { identity, name, role }) =>
    renderAddition(
      `${feed}/${identity}`,
      messages.grantedRole(isolateText(name), isolateText(feedName), messages.levels[role]),
      `${messages.removeWarning(name)} ${messages.promotionHint}`,
      () => callApi("POST", `/feeds/${feed}/revocations`, { identities: [identity] }),
    );
  return [
    ...report.added_keys.filter((device) => !device.is_this_device).map(renderKey),
    ...report.added_members.flatMap(({ feed, feed_name, members }) =>
      members.map((member) => renderMember(feed, feed_name, member)),
    ),
  ];
}
