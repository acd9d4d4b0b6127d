// The dialog that searches all feeds.

/** @import { Feed, Post } from "./types.js" */
import { callApi } from "./api.js";
import { describeError, openDialog, renderLiveSection } from "./dialog.js";
import { html, renderButton } from "./dom.js";
import { formatShortTime, messages } from "./i18n.js";
import { requestRefresh } from "./refresh.js";
import { getDistinctNames } from "./sidebar.js";

const PAGE_POST_COUNT = 20;
const MAX_POST_COUNT = 1000;
/** An excerpt starts this many characters before the first match. */
const EXCERPT_LEAD = 20;
const EXCERPT_LENGTH = 140;

/** @param {string} text Like the device, for one character. */
const foldText = (text) =>
  text
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "")
    .toLowerCase();

/** @type {(text: string, query: string) => (Node | string)[]} Returns the part of `text` around a match, with that marked. */
function renderExcerpt(text, query) {
  const characters = [...text];
  const foldedCharacters = characters.map(foldText);
  const positions = foldedCharacters.flatMap((folded, index) => Array(folded.length).fill(index));
  const folded = foldedCharacters.join("");
  const term =
    query
      .split(/\s+/)
      .map(foldText)
      .find((term) => term && folded.includes(term)) ?? "";
  const offset = folded.indexOf(term);
  const [start, end] = term ? [positions[offset], positions[offset + term.length - 1] + 1] : [0, 0];
  const first = Math.max(0, start - EXCERPT_LEAD);
  const last = Math.max(end, first + EXCERPT_LENGTH);
  return [
    (first > 0 ? "…" : "") + characters.slice(first, start).join(""),
    html("mark", {}, characters.slice(start, end).join("")),
    characters.slice(end, last).join("") + (last < characters.length ? "…" : ""),
  ];
}

export function openSearch() {
  let [query, limit] = ["", PAGE_POST_COUNT];
  /** @param {InputEvent} event Half-typed pinyin is no query. */
  const oninput = (event) => {
    if (event.isComposing) return;
    [query, limit] = [input.value.trim(), PAGE_POST_COUNT];
    void requestRefresh();
  };
  /** @type {HTMLInputElement} */
  const input = html("input", {
    type: "search",
    autofocus: true,
    "aria-label": messages.search,
    oninput,
    oncompositionend: oninput,
  });
  const showMore = () => {
    limit = Math.min(MAX_POST_COUNT, limit + PAGE_POST_COUNT);
    void requestRefresh();
  };
  /** @typedef {{query: string, posts: Post[], names: [string, string][], hasMore: boolean, notice: string}} Results */
  /** @type {[string, Results] | undefined} */
  let lastSearch;
  /** @returns {Promise<Results>} It searches again whenever a feed changes, so an erased post disappears. */
  const loadResults = async () => {
    /** @type {Feed[]} */
    const feeds = (await callApi("GET", "/feeds")).feeds;
    const version = JSON.stringify([query, limit, feeds.map((feed) => [feed.digest, feed.missing_count])]);
    if (lastSearch?.[0] === version) return lastSearch[1];
    const names = getDistinctNames(feeds);
    for (const { id, predecessor } of feeds) if (predecessor) names.set(predecessor, names.get(id) ?? "");
    const results = { query, posts: [], names: [...names], hasMore: false, notice: "" };
    if (!query) return results;
    try {
      const page = await callApi("GET", `/search?${new URLSearchParams({ q: query, limit: String(limit) })}`);
      const notice = page.is_complete ? "" : messages.unsearchedCount(page.unsearched_count);
      lastSearch = [version, { ...results, posts: page.posts, hasMore: page.next && limit < MAX_POST_COUNT, notice }];
      return lastSearch[1];
    } catch (error) {
      return { ...results, notice: describeError(error) };
    }
  };
  const section = renderLiveSection(loadResults, ({ query, posts, names, hasMore, notice }) => [
    notice && html("p", { class: "banner", role: "status" }, notice),
    query && posts.length === 0 && html("p", { class: "muted", role: "status" }, messages.noMatches),
    ...posts.map((post) => renderResult(post, new Map(names).get(post.feed), query, () => dialog.close())),
    hasMore && renderButton(messages.moreResults, showMore),
  ]);
  const dialog = openDialog(messages.search, input, section);
  dialog.classList.add("search");
}

/** @type {(post: Post, feedName: string | undefined, query: string, onclick: () => void) => HTMLElement} */
function renderResult(post, feedName, query, onclick) {
  const text = [post.text, ...(post.attachments ?? []).map(({ name }) => name)].join(" ");
  return html(
    "a",
    { class: "result", href: `#feed=${post.feed}&post=${post.id}`, "data-key": post.id, onclick },
    html(
      "div",
      { class: "row muted" },
      html("bdi", { class: "badge truncate" }, feedName || messages.unnamedFeed),
      html("bdi", { class: "grow truncate" }, post.author_name),
      html("time", {}, formatShortTime(post.timestamp)),
    ),
    html("p", { dir: "auto" }, ...renderExcerpt(text, query)),
  );
}
