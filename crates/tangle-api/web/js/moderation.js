// Requests to join, reports, and removing a member with all of their posts.

/** @import { JoinRequest, Member, Post, RemovedMember, Report } from "./types.js" */
import { callApi } from "./api.js";
import { confirmAction, openDialog, openForm, renderLiveSection, runAction } from "./dialog.js";
import { html, renderAvatar, renderButton, renderField, renderIfChanged } from "./dom.js";
import { formatTime, messages } from "./i18n.js";

const MAX_SHOWN_ROWS = 50;
const MAX_REASON_CHARACTERS = 300;
const QUOTE_LENGTH = 200;

/** @type {(path: string) => Promise<{requests: JoinRequest[], reports: Report[]}>} */
async function fetchQueue(path) {
  const responses = await Promise.all([callApi("GET", `${path}/join-requests`), callApi("GET", `${path}/reports`)]);
  return Object.assign({}, ...responses);
}

/** @type {(bar: HTMLElement, feedId: string, isAdmin: boolean, ownIdentity: string) => Promise<void>} Shows what waits for an admin. */
export async function refreshModerationBar(bar, feedId, isAdmin, ownIdentity) {
  const path = `/feeds/${feedId}`;
  const { requests, reports } = isAdmin ? await fetchQueue(path) : { requests: [], reports: [] };
  bar.hidden = requests.length + reports.length === 0;
  const summary = messages.moderationSummary(requests.length, reports.length);
  renderIfChanged(bar, summary, () => [
    html("span", { class: "grow muted" }, summary),
    renderButton(messages.openModeration, () => openQueue(path, ownIdentity), "quiet"),
  ]);
}

/** @type {(path: string, ownIdentity: string) => void} */
function openQueue(path, ownIdentity) {
  /** @type {(identities: string[], isApproved: boolean, role?: string) => Promise<unknown>} */
  const decide = (identities, isApproved, role) =>
    callApi("POST", `${path}/join-decisions`, { identities, is_approved: isApproved, role });
  /** @param {JoinRequest} request */
  const renderRequest = ({ identity, name, role, received_at }) =>
    html(
      "div",
      { class: "row entry", "data-key": `${identity}/${role}` },
      renderPerson(identity, name, `${messages.levels[role]} · ${formatTime(received_at)}`),
      renderButton(messages.approve, () => runAction(() => decide([identity], true, role)), "primary"),
      renderButton(messages.decline, () => runAction(() => decide([identity], false, role)), "danger"),
    );
  /** @param {JoinRequest[]} requests */
  const confirmDeclineAll = (requests) => {
    const identities = requests.map(({ identity }) => identity);
    confirmAction(messages.declineAll, messages.declineAllWarning(requests.length), () => decide(identities, false));
  };
  openDialog(
    messages.moderation,
    renderLiveSection(
      () => fetchQueue(path),
      ({ requests, reports }) => [
        requests.length > 0 && html("h3", {}, messages.joinRequests),
        ...requests.slice(0, MAX_SHOWN_ROWS).map(renderRequest),
        requests.length > 1 && renderButton(messages.declineAll, () => confirmDeclineAll(requests), "danger"),
        reports.length > 0 && html("h3", {}, messages.reports),
        ...reports.slice(0, MAX_SHOWN_ROWS).map((report) => renderReport(path, report, ownIdentity)),
        requests.length + reports.length === 0 && html("p", { class: "muted" }, messages.nothingToReview),
      ],
    ),
  );
}

/** @type {(identity: string, name: string, details: string) => HTMLElement} */
export function renderPerson(identity, name, details) {
  return html(
    "div",
    { class: "row grow" },
    renderAvatar(identity, name),
    html("div", { class: "grow" }, html("bdi", {}, name), html("p", { class: "muted" }, details)),
  );
}

/** @type {(path: string, report: Report, ownIdentity: string) => HTMLElement} */
function renderReport(path, { id, reporter, reason, post }, ownIdentity) {
  const isShown = post.state === "original" || post.state === "edited";
  const text = isShown ? post.text.slice(0, QUOTE_LENGTH) : Reflect.get(messages.absentTexts, post.state);
  const removePost = () => callApi("POST", `/posts/${post.id}/removals`);
  return html(
    "div",
    { class: "report stack", "data-key": id },
    html("p", {}, html("bdi", {}, html("strong", {}, post.author_name)), ": ", html("bdi", {}, text)),
    html("p", { class: "muted" }, html("bdi", {}, messages.reportedBy(reporter.name)), " ", html("bdi", {}, reason)),
    html(
      "div",
      { class: "row wrap" },
      renderButton(messages.dismissReport, () => runAction(() => callApi("DELETE", `/reports/${id}`))),
      renderButton(messages.removePost, () =>
        confirmAction(messages.removePost, messages.removePostWarning, removePost),
      ),
      post.identity !== ownIdentity &&
        renderButton(
          messages.removeAuthor,
          () => openRemovalForm(path, { identity: post.identity, name: post.author_name }, true),
          "danger",
        ),
    ),
  );
}

/** @param {Post} post */
export function openReportForm(post) {
  const reason = html("input", { autofocus: true, maxlength: MAX_REASON_CHARACTERS });
  openForm(
    messages.report,
    messages.report,
    () => callApi("POST", `/posts/${post.id}/reports`, { reason: reason.value }),
    html("p", {}, messages.reportInstructions),
    renderField(messages.reason, reason),
  );
}

/** @type {(path: string, member: Pick<Member, "identity" | "name">, removesPosts: boolean) => void} */
export function openRemovalForm(path, { identity, name }, removesPosts) {
  const checkbox = html("input", { type: "checkbox", checked: removesPosts });
  openForm(
    messages.remove,
    messages.remove,
    () => callApi("POST", `${path}/revocations`, { identities: [identity], remove_posts: checkbox.checked }),
    html("p", {}, messages.removeWarning(name)),
    html("label", { class: "row" }, checkbox, messages.removeAllPosts),
  );
}

/** @param {string} path */
export function renderRemovedMembersButton(path) {
  /** @param {RemovedMember} member */
  const renderMember = ({ identity, name, role, removed_at }) => {
    const reinstate = async () => {
      const { missing_post_count } = await callApi("POST", `${path}/reinstatements`, { identity });
      if (missing_post_count > 0)
        openDialog(messages.reinstate, html("p", {}, messages.missingPosts(missing_post_count)));
    };
    const warning = messages.reinstateWarning(name, messages.levels[role]);
    return html(
      "div",
      { class: "row entry", "data-key": identity },
      renderPerson(identity, name, formatTime(removed_at)),
      renderButton(messages.reinstate, () => confirmAction(messages.reinstate, warning, reinstate)),
    );
  };
  /** @type {() => Promise<RemovedMember[]>} */
  const listMembers = async () => (await callApi("GET", `${path}/removed-members`)).members.slice(0, MAX_SHOWN_ROWS);
  const openList = () =>
    openDialog(
      messages.removedMembers,
      renderLiveSection(listMembers, (members) =>
        members.length > 0 ? members.map(renderMember) : [html("p", { class: "muted" }, messages.noRemovedMembers)],
      ),
    );
  return renderButton(messages.removedMembers, openList, "quiet");
}
