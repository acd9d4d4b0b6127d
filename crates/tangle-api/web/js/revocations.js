// What the person's revoked devices have added and changed. More of it can arrive at any time.

/** @import { DeviceKey, Feed, KeyRevocation, Member, RevokedChange, Status } from "./types.js" */
import { callApi } from "./api.js";
import { getDeviceName } from "./devices.js";
import { confirmAction, openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { messages } from "./i18n.js";
import { requestRefresh } from "./refresh.js";
import { hasWarning, isolateText, renderAccessWarning } from "./warnings.js";

/** @typedef {{device: DeviceKey, ids: string[]}} DeviceChanges */

const KEPT_CHANGES_KEY = "tangle.keptChanges";
/** The search reads every feed, so a busy device runs it at most this often. */
const SEARCH_INTERVAL_MS = 5000;

export const changeBanners = html("div");
/** @type {{state: string, time: number, groups: DeviceChanges[]}} */
let lastSearch = { state: "", time: -Infinity, groups: [] };

/** @type {(status: Status, feeds: Feed[]) => Promise<void>} Offers to undo the changes of revoked devices. */
export async function refreshChangeBanners(status, feeds) {
  /** @type {DeviceKey[]} */
  const devices = status.is_revoked ? [] : (await callApi("GET", "/devices")).devices;
  const revokedDevices = devices.filter((device) => device.is_revoked);
  const state = JSON.stringify([revokedDevices, feeds.map(({ digest }) => digest)]);
  if (revokedDevices.length === 0) lastSearch.groups = [];
  else if (state !== lastSearch.state && performance.now() - lastSearch.time >= SEARCH_INTERVAL_MS) {
    /** @type {RevokedChange[]} */
    const changes = (await callApi("GET", `/revoked-changes?person=${status.identity}`)).changes;
    /** @param {DeviceKey} device */
    const listIds = (device) => changes.filter(({ key }) => key === device.key).map(({ id }) => id);
    const groups = revokedDevices.map((device) => ({ device, ids: listIds(device) }));
    lastSearch = { state, time: performance.now(), groups: groups.filter(({ ids }) => ids.length > 0) };
  }
  const keptIds = new Set(JSON.parse(localStorage.getItem(KEPT_CHANGES_KEY) ?? "[]"));
  const groups = lastSearch.groups.filter(({ ids }) => ids.some((id) => !keptIds.has(id)));
  renderIfChanged(changeBanners, groups, () =>
    groups.map((group) => {
      const keepChanges = () => {
        const earlierIds = JSON.parse(localStorage.getItem(KEPT_CHANGES_KEY) ?? "[]");
        localStorage.setItem(KEPT_CHANGES_KEY, JSON.stringify([...new Set([...earlierIds, ...group.ids])]));
        void requestRefresh();
      };
      return html("div", { class: "banner row" }, ...renderChanges(group), renderButton(messages.keep, keepChanges));
    }),
  );
}

function expireSearch() {
  Object.assign(lastSearch, { state: "", time: -Infinity });
}

/** @param {DeviceChanges} changes */
function renderChanges({ device, ids }) {
  const text = messages.recentChanges(isolateText(getDeviceName(device)), ids.length);
  const undoChanges = () => callApi("POST", "/reversals", { ids }).finally(expireSearch);
  const confirmUndo = () => confirmAction(messages.undoChanges, `${text} ${messages.undoWarning}`, undoChanges);
  return [html("span", { class: "grow" }, text), renderButton(messages.undoChanges, confirmUndo)];
}

/** @type {(device: DeviceKey, report: KeyRevocation) => void} */
export function openRevocationReport(device, report) {
  expireSearch();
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
    return { report, pending, warnings, isComplete, groups: lastSearch.groups, revokedIds: [...revokedIds] };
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
      expireSearch();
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
