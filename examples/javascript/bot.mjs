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

/** @param {string} cursor The file is replaced atomically, so that a crash leaves the old cursor or the new one. */
function saveCursor(cursor) {
  writeFileSync(`${cursorFile}.tmp`, cursor);
  renameSync(`${cursorFile}.tmp`, cursorFile);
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
  const postsPath = `/v1/feeds/${feed}/posts`;
  if (!existsSync(cursorFile)) {
    await waitForHistory();
    saveCursor((await (await callApi(`${postsPath}?limit=1`)).json()).event_cursor);
  }
  const stream = await callApi(`/v1/events?feed=${feed}&after=${readFileSync(cursorFile, "utf8")}`);
  console.log("following");
  for await (const event of parseEvents(stream)) {
    if (event.event !== "post") continue;
    const post = JSON.parse(event.data);
    if (post.text.trim() === "ping") {
      // After a crash before saveCursor the event comes again, and the key prevents a second reply.
      await (await callApi(postsPath, { text: "pong", reply_to: post.id }, { "Idempotency-Key": post.id })).json();
    }
    saveCursor(event.id);
  }
}

for (;;) {
  await followFeed().catch((error) => console.error(`reconnecting: ${error.message}`));
  await setTimeout(RETRY_DELAY_MS);
}
