// The example bots answer every ping exactly once, whichever process is killed.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Harness, REPOSITORY, stopProcess, waitUntil } from "./support.js";

const BOTS = [
  ["python3", "examples/python/bot.py"],
  [process.execPath, "examples/javascript/bot.mjs"],
];

for (const [interpreter, script] of BOTS) {
  test(`${script} resumes without a gap or a duplicate`, async (context) => {
    const harness = new Harness(context);
    const device = await harness.startDevice("--name", "Wu Lin");
    const feed = (await device.callApi("POST", "/feeds", { name: "菜园 1/2" })).id;
    const app = await device.callApi("POST", "/apps", { name: "bot", feeds: [feed] });
    const cursorFile = join(harness.directory, "cursor");
    const parameters = [join(REPOSITORY, script), device.apiFile, "菜园 1/2", cursorFile];
    const startBot = async () =>
      (await harness.startProcess(interpreter, parameters, { TANGLE_TOKEN: app.token })).child;

    /** @type {string[]} */
    const pingIds = [];
    /** @param {number} pingCount */
    const publishPings = async (pingCount) => {
      await device.callApi("POST", `/feeds/${feed}/posts`, { text: "data: 你好\r\n\n\u2028id: 1" });
      const posts = Array(pingCount).fill({ text: "ping" });
      pingIds.push(...(await device.callApi("POST", `/feeds/${feed}/posts/batch`, { posts })).ids);
    };
    const checkReplies = async () => {
      /** @type {() => Promise<string[]>} */
      const listRepliedIds = async () =>
        (await device.callApi("GET", `/feeds/${feed}/posts?limit=1000`)).posts.flatMap(
          (/** @type {{key: string, reply_to: string}} */ post) => (post.key === app.key ? post.reply_to : []),
        );
      await waitUntil("the last ping has a reply", async () => (await listRepliedIds()).at(-1) === pingIds.at(-1));
      assert.deepEqual(await listRepliedIds(), pingIds);
    };

    let bot = await startBot();
    const firstCursor = readFileSync(cursorFile);
    await publishPings(2);
    await checkReplies();

    // The bot is killed during a backlog, and misses posts.
    await publishPings(100);
    await stopProcess(bot, "SIGKILL");
    await publishPings(3);
    bot = await startBot();
    await checkReplies();

    // The daemon is killed during a backlog, and returns on another port.
    await publishPings(100);
    await device.kill();
    await device.start();
    await checkReplies();

    // An old cursor replays events that were already answered.
    await stopProcess(bot, "SIGKILL");
    writeFileSync(cursorFile, firstCursor);
    bot = await startBot();
    await publishPings(1);
    await checkReplies();

    await device.callApi("DELETE", `/apps/${app.key}`);
    await waitUntil("the revoked bot exits with an error", () => bot.exitCode === 1);
  });

  test(`${script} answers a ping whose text arrives late, and no earlier one`, async (context) => {
    /** @type {(id: string, state?: string) => object} */
    const createPost = (id, state = "original") => ({ id, state, text: state === "original" ? "ping" : "" });
    const events = [
      ["post", createPost("late-text", "missing")],
      ["post", createPost("late-key", "awaiting_key")],
      ["post_update", createPost("earlier")],
      ["post_update", createPost("late-text")],
      ["key", { id: "key", state: "original", text: "" }],
    ];
    /** @type {unknown[]} */
    const replies = [];
    // Each stream ends after two events, so the bot must have stored what it waits for.
    const server = createServer(async (request, response) => {
      const url = new URL(request.url ?? "", "http://localhost");
      if (request.method === "POST") replies.push(await json(request));
      if (url.pathname !== "/v1/events") return void response.end(JSON.stringify(createPost("late-key")));
      const start = Number(url.searchParams.get("after"));
      for (const [offset, [name, post]] of events.slice(start, start + 2).entries()) {
        response.write(`id: ${start + offset + 1}\nevent: ${name}\ndata: ${JSON.stringify(post)}\n\n`);
      }
      response.end();
    });
    await new Promise((resolve) => server.listen(0, "127.0.0.1", () => resolve(undefined)));
    const harness = new Harness(context);
    context.after(() => server.close());
    const [apiFile, cursorFile] = ["api.json", "cursor"].map((name) => join(harness.directory, name));
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    writeFileSync(apiFile, JSON.stringify({ url: `http://127.0.0.1:${port}` }));
    writeFileSync(cursorFile, "0");
    await harness.startProcess(interpreter, [join(REPOSITORY, script), apiFile, "Garden", cursorFile], {
      TANGLE_TOKEN: "token",
    });
    await waitUntil("the bot has handled all events", () => readFileSync(cursorFile, "utf8") === "5");
    assert.deepEqual(
      replies,
      ["late-text", "late-key"].map((id) => ({ text: "pong", reply_to: id })),
    );
  });
}
