// The example bots answer every ping exactly once, whichever process is killed.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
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
}
