// The dialog of a feed's members and their roles.

/** @import { Feed, LapsedMember, Member, Role } from "./types.js" */
import { callApi } from "./api.js";
import { renderContactButton } from "./contacts.js";
import { confirmAction, openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html, renderAvatar, renderButton } from "./dom.js";
import { language, messages } from "./i18n.js";
import { openRemovalForm, renderRemovedMembersButton } from "./moderation.js";
import { requestRefresh } from "./refresh.js";

const MAX_SHOWN_MEMBERS = 50;
const collator = new Intl.Collator(language, { numeric: true });
/** @param {string} text */
const foldText = (text) => text.normalize("NFKC").toLowerCase();

/** @type {Role[]} */
const GRANTABLE_ROLES = ["reader", "writer", "admin"];

/** @param {Role | null} role */
export function isAdmin(role) {
  return role === "admin" || role === "owner";
}

/** @param {Role} selectedRole */
export function renderRoleOptions(selectedRole) {
  return GRANTABLE_ROLES.map((role) =>
    html("option", { value: role, selected: role === selectedRole }, messages.levels[role]),
  );
}

/** @type {(feed: Feed, ownIdentity: string) => void} */
export function openMembers(feed, ownIdentity) {
  const path = `/feeds/${feed.id}`;
  const search = html("input", {
    type: "search",
    placeholder: messages.findMember,
    "aria-label": messages.findMember,
    oninput: requestRefresh,
  });
  const listMembers = async () => {
    /** @type {Member[]} */
    const members = (await callApi("GET", `${path}/members`)).members;
    const matches = members.filter(({ name }) => foldText(name).includes(foldText(search.value.trim())));
    matches.sort(
      (left, right) =>
        Number(isAdmin(right.role)) - Number(isAdmin(left.role)) || collator.compare(left.name, right.name),
    );
    return { memberCount: members.length, shownMembers: matches.slice(0, MAX_SHOWN_MEMBERS) };
  };
  /** @type {() => Promise<LapsedMember[]>} */
  const listLapsedMembers = async () => (await callApi("GET", `${path}/lapsed-members`)).members;
  /** @type {(member: Member) => HTMLElement} */
  const renderPresentMember = (member) => {
    const isOther = member.identity !== ownIdentity;
    const controls =
      isAdmin(feed.role) && member.role !== "owner" && isOther
        ? renderRoleControls(path, member)
        : [html("span", { class: "badge" }, messages.levels[member.role])];
    return renderMember(member, feed.role && isOther ? renderContactButton(feed.id, member) : null, controls);
  };
  const leaveFeed = async () => {
    await callApi("POST", `${path}/leave`);
    dialog.close();
    location.hash = "";
  };
  const dialog = openDialog(
    messages.members,
    search,
    renderLiveSection(listMembers, ({ memberCount, shownMembers }) => [
      html("p", { class: "muted" }, messages.memberCount(shownMembers.length, memberCount)),
      ...shownMembers.map(renderPresentMember),
    ]),
    isAdmin(feed.role) &&
      renderLiveSection(listLapsedMembers, (members) => [
        members.length > 0 && html("h3", {}, messages.lapsedMembers),
        ...members.map((member) => renderLapsedMember(path, member)),
      ]),
    isAdmin(feed.role) && renderRemovedMembersButton(path),
    feed.role &&
      feed.role !== "owner" &&
      renderButton(messages.leave, () => confirmAction(messages.leave, messages.leaveWarning, leaveFeed), "danger"),
  );
}

/** @type {(member: Member, contactButton: HTMLElement | null, controls: HTMLElement[]) => HTMLElement} */
function renderMember(member, contactButton, controls) {
  return html(
    "div",
    { class: "row entry", "data-key": member.identity },
    renderAvatar(member.identity, member.name),
    html("div", { class: "grow" }, html("bdi", {}, member.name), " ", contactButton),
    ...controls,
  );
}

/** @type {(path: string, member: LapsedMember) => HTMLElement} */
function renderLapsedMember(path, member) {
  const identities = [member.identity];
  const role = messages.levels[member.role];
  const origin = messages.grantOrigin(role, member.granted_by.name, member.is_granted_by_revoked_key);
  const details = `${origin} ${messages.lapseCauses[member.cause]}`;
  // `max_role` keeps a higher grant that arrives during the confirmation from being restored.
  const restoreMember = () => callApi("POST", `${path}/restorations`, { identities, max_role: member.role });
  const warning = `${messages.restoreWarning(member.name, role)} ${details}`;
  return html(
    "div",
    { class: "row entry" },
    renderAvatar(member.identity, member.name),
    html("div", { class: "grow" }, html("bdi", {}, member.name), html("p", { class: "muted" }, details)),
    renderButton(messages.restore, () => confirmAction(messages.restoreAs(role), warning, restoreMember)),
    member.cause !== "removed_earlier" &&
      renderButton(messages.dismiss, () => runAction(() => callApi("POST", `${path}/dismissals`, { identities }))),
  );
}

/** @type {(path: string, member: Member) => HTMLElement[]} */
function renderRoleControls(path, member) {
  const identities = [member.identity];
  const grantRole = () =>
    callApi("POST", `${path}/grants`, { identities, role: select.value }).catch((error) => {
      select.value = member.role;
      throw error;
    });
  /** @type {HTMLSelectElement} */
  const select = html(
    "select",
    { "aria-label": messages.roleOf(member.name), onchange: () => (saveButton.hidden = select.value === member.role) },
    ...renderRoleOptions(member.role),
  );
  const saveButton = renderButton(messages.save, () => runAction(grantRole), "primary");
  saveButton.hidden = true;
  return [select, saveButton, renderButton(messages.remove, () => openRemovalForm(path, member, false), "danger")];
}
