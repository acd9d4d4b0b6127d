// Measures the browser app in Chromium, and prints one JSON object. Run `.ci/check-clients` first, which builds it.
//
// DevTools throttles only a page's main thread. With --cpu-share, all processes of the browser instead run for that
// share of each 20 ms, so that the worker is slowed too.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { brotliCompressSync, gzipSync } from "node:zlib";
import { APP_URL, Phone, callPageApi, startCommunity } from "../../tests/clients/browser-support.js";
import { clickButton, findPost } from "../../tests/clients/page-support.js";
import { Harness } from "../../tests/clients/support.js";

const { values } = parseArgs({
  options: { "post-count": { type: "string", default: "100000" }, "cpu-share": { type: "string", default: "0.25" } },
});
const [POST_COUNT, CPU_SHARE] = [Number(values["post-count"]), Number(values["cpu-share"])];
const [BATCH_POST_COUNT, THROTTLE_PERIOD_MS, LAUNCH_COUNT] = [1000, 20, 5];

const cleanups = [];
const harness = new Harness({ after: (cleanup) => cleanups.push(cleanup) });

function measureDownload(directory) {
  const names = readdirSync(directory, { recursive: true }).filter((name) => /\.(?!br$)\w+$/.test(name));
  const sumSizes = (compress) =>
    names.reduce((sum, name) => sum + compress(readFileSync(join(directory, name))).length, 0);
  return { brotli_bytes: sumSizes(brotliCompressSync), gzip_bytes: sumSizes(gzipSync) };
}

async function publishPosts(device, feedPath, postCount, lastText) {
  const createPost = () => ({ text: Buffer.from(crypto.getRandomValues(new Uint8Array(150))).toString("base64") });
  for (let count = 0; count < postCount; count += BATCH_POST_COUNT) {
    const posts = Array.from({ length: BATCH_POST_COUNT }, createPost);
    await device.callApi("POST", `${feedPath}/posts/batch?wait=saved`, { posts });
  }
  await device.callApi("POST", `${feedPath}/posts?wait=saved`, { text: lastText });
}

/** Returns the milliseconds that `action` takes while the browser is throttled. */
async function measureThrottled(phone, action) {
  let isRunning = CPU_SHARE < 1;
  const throttling = (async () => {
    while (isRunning) {
      phone.sendSignal("SIGSTOP");
      await setTimeout(THROTTLE_PERIOD_MS * (1 - CPU_SHARE));
      phone.sendSignal("SIGCONT");
      await setTimeout(THROTTLE_PERIOD_MS * CPU_SHARE);
    }
  })();
  const start = performance.now();
  await action().finally(() => (isRunning = false));
  const durationMs = Math.round(performance.now() - start);
  await throttling;
  return durationMs;
}

async function waitUntilCurrent(page) {
  assert.ok((await callPageApi(page, "GET", "/status?wait=current&timeout_s=600")).is_current);
}

try {
  const community = await startCommunity(harness);
  const owner = await harness.startDevice("--name", "Wu Lin", "--network", community.network);
  const { id } = await owner.callApi("POST", "/feeds", { name: "Garden" });
  const [feedPath, url, phone] = [`/feeds/${id}`, `${APP_URL}#feed=${id}`, new Phone(harness, community.port)];
  await publishPosts(owner, feedPath, POST_COUNT, "End of the history");
  let page = await phone.openPage(`${APP_URL}#${(await owner.callApi("POST", "/devices/invites", {})).ticket}`);
  const report = { download: measureDownload(community.appDirectory), launch_ms: [] };
  report.first_sync_ms = await measureThrottled(phone, async () => {
    await clickButton(page, "Link this device");
    await page.getByRole("link", { name: "Wu Lin" }).waitFor();
    await waitUntilCurrent(page);
  });

  await page.goto(url);
  await findPost(page, "End of the history").waitFor();
  await callPageApi(page, "PUT", "/network", { is_online: false });
  await publishPosts(owner, feedPath, POST_COUNT / 5, "End of the backlog");
  await page.evaluate(`globalThis.taskDurations = [];
    new PerformanceObserver((list) => taskDurations.push(...list.getEntries().map(({ duration }) => duration)))
      .observe({ type: "longtask" });
    setInterval(() => document.querySelector(".timeline").scrollBy(0, -400), 50)`);
  report.scrolling_ms = await measureThrottled(phone, async () => {
    await callPageApi(page, "PUT", "/network", { is_online: true });
    await waitUntilCurrent(page);
  });
  report.tasks_over_50_ms = await page.evaluate("taskDurations");
  assert.equal((await callPageApi(page, "GET", feedPath)).digest, (await owner.callApi("GET", feedPath)).digest);

  await community.stopProxy();
  while (report.launch_ms.length < LAUNCH_COUNT) {
    await phone.kill();
    page = await phone.openPage("about:blank");
    await page.addInitScript(`globalThis.timelineTime = new Promise((resolve) =>
      new MutationObserver(() => document.querySelector("article") && requestAnimationFrame(() => resolve(performance.now())))
        .observe(document, { childList: true, subtree: true }))`);
    await measureThrottled(phone, async () => {
      await page.goto(url);
      report.launch_ms.push(Math.round(await page.evaluate("timelineTime")));
    });
    await findPost(page, "End of the backlog").waitFor();
  }
  phone.checkNoFaults();
  console.log(JSON.stringify(report));
} finally {
  for (const cleanup of cleanups) await cleanup();
}
