// Starts the page, and follows the feed that the URL's fragment selects.

/** @import { Feed, Join, Status } from "./types.js" */
import { ApiError, callApi, redeemLoginCode, watchChanges } from "./api.js";
import { openApproval } from "./apps.js";
import { backend } from "./backend.js";
import { clearSearches } from "./change-search.js";
import { renderUnsentPostBanner } from "./composer.js";
import { listRequests } from "./contacts.js";
import { describeError, runAction } from "./dialog.js";
import { html, renderIfChanged, setChildren, suppressRepeatedClicks } from "./dom.js";
import { draftEvents, listPendingPosts } from "./drafts.js";
import { FeedPane } from "./feed.js";
import { formatTime, language, messages } from "./i18n.js";
import { renderJoinBanner } from "./invites.js";
import { refreshNotifications } from "./notifications.js";
import { refreshOutbox } from "./outbox.js";
import { explainPairingLink } from "./recovery.js";
import { refreshers, requestRefresh, setRefreshOutcomeHandler } from "./refresh.js";
import { changeBanners, refreshChangeBanners } from "./revocations.js";
import { renderSetup } from "./setup.js";
import {
  clearSidebar,
  getDistinctNames,
  openJoinForm,
  renderSidebar,
  showConnection,
  showRequestCount,
  sidebar,
} from "./sidebar.js";
import { findLinkedTicket, removeLinkedTicket } from "./ticket.js";
import { isRecoveryUnconfirmed, renderAccessWarning, renderRecoveryBanner, renderRevokedBanner } from "./warnings.js";

/** A delivery problem can begin by the passing of time alone, with no `change` event. */
const POLL_INTERVAL_MS = 5000;

const errorBanner = html("p", { class: "banner", hidden: true });
const statusBanners = html("div");
const unsentPostBanners = html("div");
const emptyNotice = html("p", { class: "notice" }, messages.selectFeed);
const main = html("main", {}, emptyNotice);
/** @type {FeedPane | undefined} */
let pane;
const setup = html("div", { class: "setup-page", hidden: true });
/** @type {boolean | undefined} Undefined until the browser has been asked. */
let isPersistent;
/** The last pairing link that needs no explanation, because it got one or the setup page offered it. */
let handledPairingLink = "";
/** @type {string | undefined} */
let shownIdentity;
/** @type {string[]} */
let followedFeedIds = [];

/** @param {FeedPane | undefined} nextPane */
function replacePane(nextPane) {
  pane?.close();
  pane = nextPane;
  setChildren(main, pane?.elements ?? [emptyNotice]);
  document.body.classList.toggle("has-feed", Boolean(pane));
}

/** @param {string | undefined} identity Removes all that the page shows of an earlier identity, such as an erased one. */
function setShownIdentity(identity) {
  if (shownIdentity && shownIdentity !== identity) {
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
    for (const container of [statusBanners, unsentPostBanners, changeBanners])
      renderIfChanged(container, null, () => []);
    replacePane(undefined);
    clearSidebar();
    clearSearches();
    document.title = "tangle";
  }
  shownIdentity = identity;
}

async function refreshPage() {
  // The fragment is read before the list, so that a feed that was just created is in it.
  const fragment = new URLSearchParams(location.hash.slice(1));
  const [selectedId, linkedPostId] = [fragment.get("feed"), fragment.get("post")];
  /** @type {[Status, {feeds: Feed[]}, {joins: Join[]}]} */
  const [status, { feeds }, { joins }] = await Promise.all([
    callApi("GET", "/status"),
    callApi("GET", "/feeds"),
    callApi("GET", "/joins"),
  ]);
  setShownIdentity(status.identity);
  if (isPersistent === undefined) {
    isPersistent = false;
    void backend.requestPersistence().then((isGranted) => (isPersistent = isGranted));
  }
  if (findLinkedTicket("invite")) {
    openJoinForm(findLinkedTicket("invite"));
    removeLinkedTicket();
  }
  const appTicket = findLinkedTicket("connect");
  if (appTicket) {
    removeLinkedTicket();
    void runAction(() => openApproval(appTicket));
  }
  const pairingLink = findLinkedTicket("link");
  if (backend.isBrowserDevice && pairingLink && pairingLink !== handledPairingLink) explainPairingLink(status);
  handledPairingLink = findLinkedTicket("link");
  followedFeedIds = feeds.flatMap(({ id, predecessor }) => (predecessor ? [id, predecessor] : id));
  await refreshOutbox(status.identity, feeds);
  showUnsentPosts();
  const feed = feeds.find(({ id, predecessor }) => selectedId && [id, predecessor].includes(selectedId));
  if (pane?.feedId !== feed?.id || pane?.predecessorId !== feed?.predecessor)
    replacePane(feed && new FeedPane(feed, status.identity));
  const warnings = listWarnings(status, feed);
  // A refusal can arrive much later, so it is shown whichever feed is selected.
  const shownJoins = joins.filter(
    (join) =>
      join.state === "refused" || (join.state === "pending" && [feed?.id, feed?.predecessor].includes(join.feed)),
  );
  const offersRecovery = backend.isBrowserDevice && isRecoveryUnconfirmed(status);
  const accessWarnings = status.access_warnings.filter(({ code }) => !offersRecovery || code !== "incomplete_recovery");
  renderIfChanged(
    statusBanners,
    [status.is_revoked, warnings, shownJoins, accessWarnings, offersRecovery && [status.key, status.unsaved_count]],
    () => [
      status.is_revoked && renderRevokedBanner(status),
      ...warnings.map((warning) => html("p", { class: "banner" }, warning)),
      ...shownJoins.map(renderJoinBanner),
      offersRecovery && renderRecoveryBanner(status),
      ...accessWarnings.map((warning) => renderAccessWarning(warning, status, feeds)),
    ],
  );
  if (feed && pane)
    feed.unread_count = await pane.refresh({ ...feed, name: getDistinctNames(feeds).get(feed.id) ?? "" }, status);
  if (pane && linkedPostId) {
    const linkedPane = pane;
    history.replaceState(null, "", `#feed=${pane.feedId}`);
    void runAction(() => linkedPane.showPost(linkedPostId));
  }
  renderSidebar(status, feeds, feed?.id);
  const unreadCount = feeds.reduce((sum, feed) => sum + (feed.is_muted ? 0 : feed.unread_count), 0);
  document.title = unreadCount > 0 ? `(${unreadCount}) tangle` : "tangle";
  const requests = await listRequests();
  showRequestCount(requests.length);
  await refreshNotifications(requests);
  await refreshChangeBanners(status, feeds);
}

function showUnsentPosts() {
  const posts = listPendingPosts().filter(
    ({ identity, feedId, refusal }) => identity === shownIdentity && refusal && !followedFeedIds.includes(feedId),
  );
  renderIfChanged(unsentPostBanners, posts, () => posts.map(renderUnsentPostBanner));
}

/** @type {(status: Status, feed: Feed | undefined) => string[]} */
function listWarnings(status, feed) {
  const problem = status.delivery_problem;
  return [
    status.relay_refusal && messages.relayRefusal(status.relay_refusal),
    feed?.is_removed && messages.removedFromFeed,
    problem &&
      messages.deliveryProblem(formatTime(problem.since), messages.problemCauses[problem.code] ?? problem.detail),
    problem && !isPersistent && messages.storageAtRisk,
  ].flatMap((warning) => warning || []);
}

/** @param {unknown} error */
function showRefreshOutcome(error) {
  const isLoggedOut = error instanceof ApiError && error.status === 401;
  const needsSetup = error instanceof ApiError && error.causeCode === "not_initialized";
  if (needsSetup) setShownIdentity(undefined);
  if (needsSetup) renderIfChanged(setup, location.hash, () => [renderSetup()]);
  if (needsSetup) handledPairingLink = findLinkedTicket("link");
  else if (!error) renderIfChanged(setup, null, () => []);
  if (error) showConnection(messages.connections.unknown);
  setup.hidden = !needsSetup;
  errorBanner.hidden = !error || needsSetup;
  errorBanner.textContent = isLoggedOut ? messages.loginNeeded : error ? describeError(error) : "";
  sidebar.hidden = main.hidden = isLoggedOut || needsSetup;
}

async function handleNavigation() {
  await redeemLoginCode();
  await requestRefresh();
}

document.documentElement.lang = language;
document.body.append(
  html("div", { class: "banners", role: "status" }, errorBanner, statusBanners, unsentPostBanners, changeBanners),
  sidebar,
  main,
  setup,
);
suppressRepeatedClicks();
refreshers.add(refreshPage);
setRefreshOutcomeHandler(showRefreshOutcome);
draftEvents.addEventListener("change", showUnsentPosts);
addEventListener("hashchange", handleNavigation);
document.addEventListener("visibilitychange", requestRefresh);
await handleNavigation();
setInterval(requestRefresh, POLL_INTERVAL_MS);
void watchChanges(requestRefresh);
