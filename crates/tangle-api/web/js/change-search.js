// Searches for the changes of revoked keys and admins that this person may undo. More can arrive at any time.

/** @import { Feed, RevokedChange, Status } from "./types.js" */
import { callApi } from "./api.js";
import { isAdmin } from "./members.js";
import { requestRefresh } from "./refresh.js";

/** A search reads whole feeds, so a busy device runs it at most this often. */
const MIN_INTERVAL_MS = 5000;
/** No event announces a change in an unfollowed feed, so that search is repeated, at intervals that grow to this. */
const MAX_INTERVAL_MS = 300_000;

/** @typedef {{query: string, state: string, isPolled: boolean}} Search A new `state` outdates its result. */
/** @typedef {{state?: string, stateTime: number, endTime: number, changes: RevokedChange[]}} SearchResult */

/** @type {Map<string, SearchResult>} By query. */
let results = new Map();
let isRunning = false;

export function clearSearches() {
  results = new Map();
}

/** Repeats the searches at the next refresh. A running one may have missed a change, so its result is ignored. */
export function expireSearches() {
  const expireResult = (/** @type {SearchResult} */ { changes }) => ({ stateTime: 0, endTime: -Infinity, changes });
  results = new Map([...results].map(([query, result]) => [query, expireResult(result)]));
}

/** @type {(status: Status, feeds: Feed[], revokedKeys: string[]) => Search[]} */
function listSearches(status, feeds, revokedKeys) {
  if (status.is_revoked) return [];
  // This search syncs the unfollowed feeds, which is needed only if a thief may have unfollowed them.
  if (revokedKeys.length > 0) {
    const state = JSON.stringify([revokedKeys, status.is_connected, feeds.map(({ digest }) => digest)]);
    return [{ query: "", state, isPolled: true }];
  }
  // Only an admin may undo the changes of other people.
  return feeds
    .filter(({ role }) => isAdmin(role))
    .map(({ id, digest }) => ({ query: `?feed=${id}`, state: digest, isPolled: false }));
}

/** @param {Search} search */
function isSearchDue({ query, state, isPolled }) {
  const result = results.get(query);
  if (!result) return true;
  const elapsedMs = performance.now() - result.endTime;
  const pollIntervalMs = Math.min((result.endTime - result.stateTime) / 4, MAX_INTERVAL_MS);
  return elapsedMs >= MIN_INTERVAL_MS && (state !== result.state || (isPolled && elapsedMs >= pollIntervalMs));
}

/** @param {Search} search A failure keeps the previous changes, and the search stays due. */
async function runSearch({ query, state }) {
  const [initialResults, previous] = [results, results.get(query)];
  const response = await callApi("GET", `/revoked-changes${query}`).catch(console.warn);
  const endTime = performance.now();
  const isSettled = previous?.state === state && response?.unsynced_feeds.length === 0;
  const markDisputed = (/** @type {RevokedChange} */ change) => ({ ...change, isDisputed: true });
  const changes = response?.changes.concat(response.disputed_changes.map(markDisputed)) ?? previous?.changes ?? [];
  initialResults.set(query, {
    state: response && state,
    stateTime: isSettled ? previous.stateTime : endTime,
    endTime,
    changes,
  });
  if (results !== initialResults || JSON.stringify(changes) !== JSON.stringify(previous?.changes ?? []))
    void requestRefresh();
}

/**
 * Returns the changes found so far, and starts the due searches. Those can wait for relays, so no refresh waits for them.
 * @type {(status: Status, feeds: Feed[], revokedKeys: string[]) => RevokedChange[]} `revokedKeys` are the person's own.
 */
export function pollRevokedChanges(status, feeds, revokedKeys) {
  const searches = listSearches(status, feeds, revokedKeys);
  const runDueSearches = async () => {
    isRunning = true;
    for (const search of searches.filter(isSearchDue)) await runSearch(search);
    isRunning = false;
  };
  if (!isRunning) void runDueSearches();
  return searches.flatMap(({ query }) => results.get(query)?.changes ?? []);
}
