// Writing to a person, following them, their requests, and blocking.

/** @import { Feed, IncomingRequest, Person } from "./types.js" */
import { callApi } from "./api.js";
import { confirmAction, openDialog, renderLiveSection, runAction } from "./dialog.js";
import { html, renderButton } from "./dom.js";
import { messages } from "./i18n.js";
import { renderPerson } from "./moderation.js";
import { isolateText } from "./warnings.js";

const MAX_SHOWN_ROWS = 50;

/** @param {Promise<{id: string}>} response */
async function showFeed(response) {
  const { id } = await response;
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  location.hash = `feed=${id}`;
}

/** @type {(person: Person, className?: string) => HTMLElement} */
export function renderBlockButton({ identity, name }, className = "danger") {
  const block = () => callApi("PUT", `/blocks/${identity}`);
  const warning = messages.blockWarning(isolateText(name));
  return renderButton(messages.block, () => confirmAction(messages.block, warning, block), className);
}

/** @type {(feedId: string, person: Person) => HTMLElement} */
export function renderContactButton(feedId, person) {
  const request = { identity: person.identity, feed: feedId };
  /** @type {(label: string, path: string, className?: string) => HTMLElement} */
  const renderRequestButton = (label, path, className) =>
    renderButton(label, () => runAction(() => showFeed(callApi("POST", path, request))), className);
  const openChoices = () =>
    openDialog(
      person.name,
      html("p", { class: "muted" }, messages.requestInstructions),
      renderRequestButton(messages.sendMessage, "/conversations", "primary"),
      renderRequestButton(messages.followPerson, "/follow-requests"),
      renderBlockButton(person),
    );
  return renderButton(messages.contact, openChoices, "quiet");
}

/** @param {Feed} conversation */
export function renderEndNotice({ peer, name }) {
  const restart = () => showFeed(callApi("POST", "/conversations", { identity: peer }));
  return [
    html("span", { class: "grow" }, messages.conversationEnded(isolateText(name))),
    renderButton(messages.sendMessage, () => runAction(restart)),
  ];
}

/** @type {() => Promise<IncomingRequest[]>} */
export const listRequests = async () => (await callApi("GET", "/requests")).requests;

/** @param {IncomingRequest} request */
function renderRequest({ id, kind, sender, feed_name }) {
  const accept = () => callApi("POST", `/requests/${id}/acceptance`);
  const description = messages.requestKinds[kind](isolateText(feed_name));
  return html(
    "div",
    { class: "stack", "data-key": id },
    renderPerson(sender.identity, sender.name, description),
    html(
      "div",
      { class: "row" },
      renderButton(messages.accept, () => runAction(kind === "follow" ? accept : () => showFeed(accept())), "primary"),
      renderButton(messages.decline, () => runAction(() => callApi("DELETE", `/requests/${id}`))),
      renderBlockButton(sender),
    ),
  );
}

export function openRequests() {
  openDialog(
    messages.requests,
    renderLiveSection(listRequests, (requests) => [
      ...requests.slice(0, MAX_SHOWN_ROWS).map(renderRequest),
      requests.length === 0 && html("p", { class: "muted" }, messages.nothingToReview),
    ]),
  );
}

export function openBlockedPeople() {
  /** @type {() => Promise<Person[]>} */
  const listPeople = async () => (await callApi("GET", "/blocks")).people;
  /** @param {Person} person */
  const renderRow = ({ identity, name }) =>
    html(
      "div",
      { class: "row entry", "data-key": identity },
      renderPerson(identity, name, identity.slice(0, 8)),
      renderButton(messages.unblock, () => runAction(() => callApi("DELETE", `/blocks/${identity}`))),
    );
  openDialog(
    messages.blockedPeople,
    renderLiveSection(listPeople, (people) =>
      people.length > 0 ? people.map(renderRow) : [html("p", { class: "muted" }, messages.noBlockedPeople)],
    ),
  );
}
