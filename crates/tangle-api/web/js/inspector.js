// The dialog with a post's verdict and a drawing of the tangle around it.

/** @import { Explanation, PostSummary } from "./types.js" */
import { callApi } from "./api.js";
import { abbreviateKey } from "./devices.js";
import { openDialog } from "./dialog.js";
import { applyIdentityColor, html, svg } from "./dom.js";
import { messages } from "./i18n.js";

const ROW_HEIGHT = 28;
const LANE_WIDTH = 22;
const NODE_RADIUS = 7;
const LABEL_WIDTH = 400;

/** @param {string} id */
export async function openInspector(id) {
  /** @type {[Explanation, {posts: PostSummary[]}]} */
  const [explanation, { posts }] = await Promise.all([
    callApi("GET", `/posts/${id}/explanation`),
    callApi("GET", `/posts/${id}/neighborhood`),
  ]);
  const warning = selectWarning(explanation);
  openDialog(
    messages.inspect,
    explanation.verdict === "valid" && warning && html("p", { class: "banner" }, warning),
    html(
      "details",
      {},
      html("summary", {}, messages.technicalDetails),
      html(
        "div",
        { class: "stack" },
        html("p", {}, messages.verdicts[explanation.verdict]),
        renderChain(messages.revocation, explanation.revocations),
        html("h3", {}, messages.drawing),
        html("div", { class: "drawing", tabindex: 0 }, renderDrawing(posts, id)),
        renderChain(messages.roleChain, explanation.role_chain),
        renderChain(messages.keyChain, explanation.key_chain),
        html("code", { class: "muted" }, id),
      ),
    ),
  );
}

/** @param {Explanation} explanation */
function selectWarning({ revocations, has_revoked_key }) {
  if (revocations.some(({ kind }) => kind !== "revoke")) return messages.stolenDevicePost;
  if (has_revoked_key) return messages.revokedDevicePost;
  return revocations.length > 0 && messages.lateDescription;
}

/** @param {PostSummary} post */
function describePost(post) {
  const subjects = post.kind.endsWith("_key") ? post.subjects.map(abbreviateKey) : post.subjects;
  const level = post.level && post.kind !== "revoke" ? `(${messages.levels[post.level]})` : "";
  return [post.author_name, messages.kinds[post.kind], subjects.join(", "), level].join(" ").trim();
}

/** @type {(title: string, posts: PostSummary[]) => HTMLElement | false} */
function renderChain(title, posts) {
  const items = posts.map((post) => html("li", {}, describePost(post)));
  return items.length > 0 && html("section", {}, html("h3", {}, title), html("ul", { class: "chain" }, ...items));
}

/**
 * Gives each post a row, and a lane that no edge passes through at that row. An edge runs down its parent's lane.
 * @param {PostSummary[]} posts Parents first.
 */
function layOutPosts(posts) {
  /** @type {number[]} The row of the last child of each lane's latest post. */
  const laneEnds = [];
  return new Map(
    posts.map((post, row) => {
      const freeLane = laneEnds.findIndex((end) => end <= row);
      const lane = freeLane < 0 ? laneEnds.length : freeLane;
      laneEnds[lane] = Math.max(
        row,
        posts.findLastIndex((other) => other.parents.includes(post.id)),
      );
      return [post.id, { post, x: (lane + 1) * LANE_WIDTH, y: (row + 0.75) * ROW_HEIGHT }];
    }),
  );
}

/** @type {(posts: PostSummary[], selectedId: string) => SVGElement} */
function renderDrawing(posts, selectedId) {
  const nodes = layOutPosts(posts);
  const labelX = Math.max(0, ...[...nodes.values()].map((node) => node.x)) + LANE_WIDTH;
  const edges = [...nodes.values()].flatMap(({ post, x, y }) =>
    post.parents
      .flatMap((parent) => nodes.get(parent) ?? [])
      .map((from) =>
        svg("path", {
          d: `M${from.x} ${from.y}V${y - ROW_HEIGHT}C${from.x} ${y - ROW_HEIGHT / 3} ${x} ${y - ROW_HEIGHT / 1.5} ${x} ${y}`,
        }),
      ),
  );
  const shapes = [...nodes.values()].map(({ post, x, y }) => {
    const isControl = post.kind !== "content" && post.kind !== "merge";
    const shape = isControl
      ? svg("rect", { x: x - NODE_RADIUS, y: y - NODE_RADIUS, width: 2 * NODE_RADIUS, height: 2 * NODE_RADIUS, rx: 2 })
      : svg("circle", { cx: x, cy: y, r: NODE_RADIUS });
    const label = svg("text", { x: labelX, y }, describePost(post));
    return applyIdentityColor(svg("g", { class: post.id === selectedId && "selected" }, shape, label), post.identity);
  });
  return svg("svg", { width: labelX + LABEL_WIDTH, height: (posts.length + 0.5) * ROW_HEIGHT }, ...edges, ...shapes);
}
