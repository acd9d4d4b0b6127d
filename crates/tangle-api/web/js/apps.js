// The dialog of the person's apps: approving a request, and revoking an app.

/** @import { App, Feed } from "./types.js" */
import { callApi } from "./api.js";
import { confirmAction, openDialog, openForm, renderLiveSection } from "./dialog.js";
import { html, renderButton, renderField } from "./dom.js";
import { messages } from "./i18n.js";
import { getDistinctNames } from "./sidebar.js";
import { renderTicketInput } from "./ticket.js";

/** @returns {Promise<[string, string][]>} The ID and the name of each followed feed. */
async function listFeedNames() {
  /** @type {Feed[]} */
  const feeds = (await callApi("GET", "/feeds")).feeds;
  const names = getDistinctNames(feeds);
  return feeds.map(({ id }) => [id, names.get(id) || messages.unnamedFeed]);
}

export function openApps() {
  /** @type {() => Promise<[App[], [string, string][]]>} */
  const listApps = async () => [(await callApi("GET", "/apps")).apps, await listFeedNames()];
  openDialog(
    messages.apps,
    renderLiveSection(listApps, ([apps, feedNames]) => [
      apps.every((app) => app.is_revoked) && html("p", { class: "muted" }, messages.noApps),
      ...apps.toReversed().map((app) => renderApp(app, new Map(feedNames))),
    ]),
    renderButton(messages.connectApp, openTicketForm, "primary"),
  );
}

/** @type {(app: App, feedNames: Map<string, string>) => HTMLElement} */
function renderApp(app, feedNames) {
  const feeds = app.feeds.map((id) => feedNames.get(id) ?? messages.unnamedFeed).join(" · ");
  const confirmRevocation = () =>
    confirmAction(messages.revoke, messages.revokeAppWarning(app.name), () => callApi("DELETE", `/apps/${app.key}`));
  return html(
    "div",
    { class: "row entry", "data-key": app.key },
    html("div", { class: "grow" }, html("bdi", {}, app.name), html("p", { class: "muted" }, feeds)),
    app.is_revoked
      ? html("span", { class: "badge warning" }, messages.revoked)
      : renderButton(messages.revoke, confirmRevocation, "danger"),
  );
}

function openTicketForm() {
  const ticket = renderTicketInput("");
  openForm(messages.connectApp, messages.next, () => openApproval(ticket.value), renderField(messages.appLink, ticket));
}

/** @param {string} ticket No feed is selected at first, so a careless tap gives nothing away. */
export async function openApproval(ticket) {
  const [{ name, code }, feedNames] = await Promise.all([
    callApi("POST", "/app-requests", { ticket }),
    listFeedNames(),
  ]);
  const checkboxes = feedNames.map(([id]) => html("input", { type: "checkbox", value: id }));
  const approveRequest = async () => {
    const feeds = checkboxes.filter(({ checked }) => checked).map(({ value }) => value);
    await callApi("POST", "/app-approvals", { ticket, feeds });
    openDialog(messages.connectApp, html("p", { role: "status" }, messages.appConnected(name)));
  };
  openForm(
    messages.connectApp,
    messages.allow,
    approveRequest,
    html("p", { class: "app-request" }, messages.appRequest(name)),
    html("p", {}, messages.appCodeWarning),
    html("p", { class: "app-code", translate: "no" }, code),
    html(
      "fieldset",
      { class: "stack" },
      html("legend", { class: "muted" }, messages.appFeeds),
      ...feedNames.map(([, feedName], index) =>
        html("label", { class: "row" }, checkboxes[index], html("bdi", { class: "truncate" }, feedName)),
      ),
    ),
  );
}
