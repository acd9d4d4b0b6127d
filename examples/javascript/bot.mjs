// Answers each "ping" in a feed with "pong", exactly once, also across restarts. Needs Node.js 20.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

const USAGE = `export TANGLE_TOKEN=$(tangle app add ping-bot --feed Garden)
node bot.mjs DATA_DIR/api.json Garden cursor.txt`;
const RETRY_DELAY_MS = 1000;

const [apiFile, feedName, cursorFile] = process.argv.slice(2);
if (!cursorFile) exitWithError(USAGE);
const feed = encodeURIComponent(feedName);

/** @param {string} message */
function exitWithError(message) {
  console.error(message);
  process.exit(1);
}

/**
 * Sends a GET, or a POST of `body`. The URL is read each time, since a restart can change the port.
 * @type {(path: string, body?: object, headers?: Record<string, string>) => Promise<Response>}
 */
async function callApi(path, body, headers) {
  const response = await fetch(JSON.parse(readFileSync(apiFile, "utf8")).url + path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { Authorization: `Bearer ${process.env.TANGLE_TOKEN}`, "Content-Type": "application/json", ...headers },
  });
  if (response.ok) return response;
  const { detail } = await response.json();
  if (response.status < 500 && response.status !== 429) exitWithError(detail);
  throw new Error(detail);
}

/** @param {Response} response Yields the fields of each complete server-sent event. */
async function* parseEvents(response) {
  let buffer = "";
  for await (const chunk of response.body?.pipeThrough(new TextDecoderStream()) ?? []) {
    const blocks = (buffer + chunk).split("\n\n");
    buffer = blocks.pop() ?? "";
    for (const block of blocks) yield Object.fromEntries(block.split("\n").map((line) => line.split(/: ?(.*)/s)));
  }
}

/** @type {(cursor: string, pendingIds?: Iterable<string>) => void} A crash leaves the old file or the new one. */
function saveCursor(cursor, pendingIds = []) {
  writeFileSync(`${cursorFile}.tmp`, [cursor, ...pendingIds].join(" "));
  renameSync(`${cursorFile}.tmp`, cursorFile);
}

/**
 * Answers a ping. A post whose text is yet to arrive stays in `pendingIds`.
 * @type {(post: {id: string, state: string, text: string}, pendingIds: Set<string>) => Promise<void>}
 */
async function handlePost({ id, state, text }, pendingIds) {
  if (state === "missing" || state === "awaiting_key") return void pendingIds.add(id);
  if (text.trim() === "ping") {
    // After a crash before saveCursor the event comes again, and the key prevents a second reply.
    await (await callApi(`/v1/feeds/${feed}/posts`, { text: "pong", reply_to: id }, { "Idempotency-Key": id })).json();
  }
  pendingIds.delete(id);
}

/** Waits until the feed's earlier posts have been downloaded, since they arrive as events too. */
async function waitForHistory() {
  const { has_network: hasNetwork } = await (await callApi("/v1/status")).json();
  while (hasNetwork && !(await (await callApi(`/v1/feeds/${feed}`)).json()).is_current) {
    console.error("waiting until the feed is current");
    await setTimeout(RETRY_DELAY_MS);
  }
}

/** Handles events until the connection ends. The first run starts with the next post. */
async function followFeed() {
  if (!existsSync(cursorFile)) {
    await waitForHistory();
    saveCursor((await (await callApi(`/v1/feeds/${feed}/posts?limit=1`)).json()).event_cursor);
  }
  const [cursor, ...storedIds] = readFileSync(cursorFile, "utf8").trim().split(" ");
  const pendingIds = new Set(storedIds);
  const stream = await callApi(`/v1/events?feed=${feed}&after=${cursor}`);
  console.log("following");
  for await (const event of parseEvents(stream)) {
    if (!event.event) continue;
    const post = JSON.parse(event.data);
    if (event.event === "post" || pendingIds.has(post.id)) await handlePost(post, pendingIds);
    else if (event.event === "key") {
      for (const id of pendingIds) await handlePost(await (await callApi(`/v1/posts/${id}`)).json(), pendingIds);
    }
    saveCursor(event.id, pendingIds);
  }
}

for (;;) {
  await followFeed().catch((error) => console.error(`reconnecting: ${error.message}`));
  await setTimeout(RETRY_DELAY_MS);
}
