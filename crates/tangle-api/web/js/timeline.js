// A window of posts that slides over a feed. Its cost does not depend on the feed's size.

/** @import { PostActions, Rights } from "./post.js" */
/** @import { Post, PostPage } from "./types.js" */
import { callApi } from "./api.js";
import { html, renderButton, renderIfChanged } from "./dom.js";
import { messages } from "./i18n.js";
import { renderPost } from "./post.js";
import { requestRefresh } from "./refresh.js";

const WINDOW_POST_COUNT = 120;
const STEP_POST_COUNT = 40;
const LOAD_MARGIN_PX = 200;
const END_MARGIN_PX = 30;

export class Timeline {
  /** The window holds the posts that precede this post ID, or with `end` the newest posts. */
  #anchor = "end";
  /** @type {PostPage} */
  #page = { posts: [], next: null, previous: null };
  /** @type {Map<string, HTMLElement>} */
  #articles = new Map();
  /** @type {string | null} A post ID or `end`, to scroll to in the next refresh. */
  #target = "end";
  /** Whether the view stays at the bottom. Only scrolling up ends that, and no change of size. */
  #isPinned = true;
  #scrollTop = 0;
  #feedId;
  /** @type {string | null} The `feed` of the posts from before a conversion. */
  predecessorId = null;
  #actions;

  #list = html("div", { class: "posts" });
  #emptyNotice = html("p", { class: "notice", hidden: true }, messages.noPosts);
  newestButton = renderButton(messages.jumpToNewest, () => this.showNewest(), "newest primary");
  element = html(
    "section",
    {
      class: "timeline",
      tabindex: 0,
      "aria-label": messages.timeline,
      onscroll: () => this.#handleScroll(),
      onclick: (event) => this.#selectArticle(event.target.closest("article")),
      onfocusin: ({ target }) => target.matches(":focus-visible") && this.#selectArticle(target.closest("article")),
      onkeydown: (event) => this.#handleKey(event),
    },
    this.#emptyNotice,
    this.#list,
  );

  /**
   * @param {string} feedId
   * @param {Omit<PostActions, "showPost">} actions
   */
  constructor(feedId, actions) {
    this.#feedId = feedId;
    this.#actions = { ...actions, showPost: (/** @type {string} */ id) => this.showPost(id) };
    this.newestButton.hidden = true;
    const observer = new ResizeObserver(() => this.isAtNewest() && this.#scrollToEnd());
    [this.element, this.#list].forEach((element) => observer.observe(element));
  }

  isAtNewest() {
    return this.#anchor === "end" && this.#isPinned;
  }

  listVisibleIds() {
    const { top, bottom } = this.element.getBoundingClientRect();
    /** @param {DOMRect} box */
    const isVisible = (box) => box.bottom > top + END_MARGIN_PX && box.top < bottom - END_MARGIN_PX;
    return [...this.#articles].filter(([, article]) => isVisible(article.getBoundingClientRect())).map(([id]) => id);
  }

  /** @param {string} author */
  listErasedIds(author) {
    const posts = this.#page.posts.filter(({ state }) => state === "deleted" || state === "removed");
    return posts.filter(({ identity }) => identity === author).map(({ id }) => id);
  }

  showNewest() {
    this.#target = "end";
    void requestRefresh();
  }

  /** @param {Rights} rights */
  async refresh(rights) {
    const target = this.#target ?? (this.isAtNewest() && "end");
    this.#target = null;
    const scrollTop = this.element.scrollTop;
    this.#anchor = await this.#chooseAnchor(target);
    this.#page = await this.#fetchPage(`before=${this.#anchor}&limit=${WINDOW_POST_COUNT}`);
    const repliedPosts = await this.#fetchRepliedPosts();
    const hasScrolledUp = this.element.scrollTop < scrollTop && this.#getDistanceToBottom() >= END_MARGIN_PX;

    const reference = [...this.#list.children].find((article) => article.getBoundingClientRect().top >= 0);
    const referenceTop = reference?.getBoundingClientRect().top ?? 0;
    this.#renderPosts(rights, repliedPosts);
    if (target === "end" && !hasScrolledUp) this.#scrollToEnd();
    else if (target && target !== "end") this.#articles.get(target)?.focus();
    else if (reference?.isConnected) this.element.scrollTop += reference.getBoundingClientRect().top - referenceTop;
    this.newestButton.hidden = this.isAtNewest();
  }

  /** @param {string | false} target */
  async #chooseAnchor(target) {
    const { posts, previous } = this.#page;
    const lastId = posts.at(-1)?.id;
    if (target === "end" || !lastId) return "end";
    if (target) return this.#findAnchorAfter(target, STEP_POST_COUNT);
    if (previous && this.element.scrollTop < LOAD_MARGIN_PX) return this.#findEarlierAnchor(previous);
    if (this.#getDistanceToBottom() < LOAD_MARGIN_PX) return this.#findAnchorAfter(lastId, STEP_POST_COUNT);
    // New posts must not push out the ones that the user is reading.
    return this.#anchor === "end" ? this.#findAnchorAfter(lastId, 0) : this.#anchor;
  }

  /** @type {(id: string, postCount: number) => Promise<string>} Returns the anchor of a window that ends `postCount` posts after `id`. */
  async #findAnchorAfter(id, postCount) {
    return (await this.#fetchPage(`after=${id}&limit=${postCount + 1}`)).posts[postCount]?.id ?? "end";
  }

  /** @param {string} firstId The window gives up as many posts at its end as it gains before this one. */
  async #findEarlierAnchor(firstId) {
    const gainedCount = (await this.#fetchPage(`before=${firstId}&limit=${STEP_POST_COUNT}`)).posts.length;
    return this.#page.posts.at(-gainedCount)?.id ?? this.#anchor;
  }

  /** @type {(query: string) => Promise<PostPage>} */
  #fetchPage(query) {
    return callApi("GET", `/feeds/${this.#feedId}/posts?omit_purged=true&${query}`);
  }

  /** @param {string} id A reply can name any ID, and an unknown one fails here instead of in every refresh. */
  async showPost(id) {
    await this.#fetchPage(`after=${id}&limit=1`);
    this.#target = id;
  }

  /** Returns the posts outside the window that its posts reply to, as far as this feed has them. */
  async #fetchRepliedPosts() {
    const ids = new Set(this.#page.posts.flatMap((post) => post.reply_to ?? []));
    for (const { id } of this.#page.posts) ids.delete(id);
    const results = await Promise.allSettled([...ids].map((id) => callApi("GET", `/posts/${id}`)));
    return results.flatMap((result) =>
      result.status === "fulfilled" && [this.#feedId, this.predecessorId].includes(result.value.feed)
        ? result.value
        : [],
    );
  }

  /** @type {(rights: Rights, repliedPosts: Post[]) => void} Articles that stay keep the focus and the selection. */
  #renderPosts(rights, repliedPosts) {
    const posts = new Map(this.#page.posts.map((post) => [post.id, post]));
    for (const [id, article] of this.#articles) {
      if (posts.has(id)) continue;
      article.remove();
      this.#articles.delete(id);
    }
    this.#page.posts.forEach((post, index) => {
      const article = this.#articles.get(post.id) ?? html("article", { class: "post", tabindex: -1 });
      this.#articles.set(post.id, article);
      const repliedPost = posts.get(post.reply_to ?? "") ?? repliedPosts.find(({ id }) => id === post.reply_to);
      renderIfChanged(article, [post, repliedPost, rights, new Date().toDateString()], () =>
        renderPost(post, repliedPost, rights, this.#actions),
      );
      const occupant = this.#list.children.item(index);
      if (occupant !== article) this.#list.insertBefore(article, occupant);
    });
    this.#emptyNotice.hidden = posts.size > 0;
  }

  #getDistanceToBottom() {
    return this.element.scrollHeight - this.element.scrollTop - this.element.clientHeight;
  }

  #scrollToEnd() {
    this.element.scrollTop = this.element.scrollHeight;
    [this.#isPinned, this.#scrollTop] = [true, this.element.scrollTop];
  }

  #handleScroll() {
    const { scrollTop } = this.element;
    this.#isPinned = this.#getDistanceToBottom() < END_MARGIN_PX || (this.#isPinned && scrollTop >= this.#scrollTop);
    this.#scrollTop = scrollTop;
    const needsOlder = this.#page.previous && this.element.scrollTop < LOAD_MARGIN_PX;
    const needsNewer = !this.newestButton.hidden && this.#getDistanceToBottom() < LOAD_MARGIN_PX;
    if (needsOlder || needsNewer) void requestRefresh();
    if (!this.isAtNewest()) this.newestButton.hidden = false;
  }

  /** @param {Element | null} article Its actions appear only now, so that the tap that shows them presses none. */
  #selectArticle(article) {
    for (const other of this.#articles.values()) other.classList.toggle("selected", other === article);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.key !== "ArrowUp" && event.key !== "ArrowDown") return;
    event.preventDefault();
    const article = document.activeElement?.closest("article");
    const sibling = event.key === "ArrowUp" ? article?.previousElementSibling : article?.nextElementSibling;
    const nextArticle = article ? sibling : this.#list.lastElementChild;
    if (nextArticle instanceof HTMLElement) nextArticle.focus();
  }
}
