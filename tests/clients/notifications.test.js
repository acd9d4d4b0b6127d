// Notifications in the browser app while it is closed, and on a daemon's page in the background.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { APP_URL, Phone, callPageApi, findFreePort, joinAsNewcomer, startCommunity } from "./browser-support.js";
import { clickButton, findPost, startBrowser, takeScreenshot } from "./page-support.js";
import { startPushService } from "./push-support.js";
import { BINARY, Harness, waitUntil } from "./support.js";

/** @import { Page } from "playwright-core" */

/** @type {(harness: Harness, origin: string) => Promise<{network: string, relays: {address: string}[]}>} */
async function startRelays(harness, origin) {
  const addresses = (await Promise.all([0, 1, 2].map(findFreePort))).map((port) => `127.0.0.1:${port}`);
  const directory = join(harness.directory, "network");
  const output = execFileSync(BINARY, ["network", "init", "--output-dir", directory, ...addresses, "--json"]);
  for (const index of addresses.keys()) {
    const path = join(directory, `relay-${index}.toml`);
    const settings = `push_origins = ["${origin}"]\npush_contact = "mailto:operator@app.test"\n`;
    writeFileSync(path, settings + readFileSync(path, "utf8"));
    await harness.startProcess(BINARY, [
      "relay",
      "--config",
      path,
      "--data-dir",
      join(harness.directory, `relay-${index}`),
    ]);
  }
  return { network: JSON.parse(output.toString()).network, relays: addresses.map((address) => ({ address })) };
}

/** @type {(page: Page) => Promise<string[]>} */
const listNotifications = async (page) =>
  (await page
    .context()
    .serviceWorkers()
    .at(-1)
    ?.evaluate("registration.getNotifications().then((shown) => shown.map(({ body }) => body))")) ?? [];

test("a mention reaches the closed browser app by Web Push, without its text", async (context) => {
  const [harness, service] = [new Harness(context), await startPushService(context)];
  const community = await startCommunity(harness, await startRelays(harness, service.origin));
  const owner = await harness.startDevice("--name", "Wu Lin", "--network", community.network);
  const path = `/feeds/${(await owner.callApi("POST", "/feeds", { name: "Garden" })).id}`;
  await owner.callApi("POST", `${path}/posts?wait=saved`, { text: "Tomatoes are in" });
  const phone = new Phone(harness, community.port);
  context.after(() => phone.checkNoFaults());
  const page = await phone.openPage(`${APP_URL}#${(await owner.callApi("POST", `${path}/invites`, {})).ticket}`);
  await joinAsNewcomer(page);
  await page.context().grantPermissions(["notifications"]);
  await page.evaluate(service.subscriptionScript + ", null");
  await page.getByRole("link", { name: "Feeds" }).click();
  await clickButton(page, "Notifications");
  await clickButton(page, "Turn on");
  await page.getByText("While this page is closed").waitFor();
  await takeScreenshot(page, "notifications-on");
  const serverKey = Buffer.from(await page.evaluate("serverKey")).toString("base64url");
  await waitUntil(
    "the relays have the registration",
    async () => !(await callPageApi(page, "GET", "/status")).is_uploading,
  );

  await page.goto("about:blank");
  await owner.callApi("POST", `${path}/posts`, { text: "@Zhao Min, the gate code is 4711" });
  await waitUntil("the push service has a message", () => service.messages.length > 0);
  assert.deepEqual(service.messages, [{ senderKey: serverKey, content: "tangle" }]);

  const session = await page.context().newCDPSession(page);
  /** @type {Promise<string>} */
  const registrationId = new Promise((resolve) =>
    session.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) => {
      for (const found of registrations) if (found.scopeURL === APP_URL) resolve(found.registrationId);
    }),
  );
  await session.send("ServiceWorker.enable");
  const message = { origin: new URL(APP_URL).origin, registrationId: await registrationId, data: "tangle" };
  // Chromium can discard a notification if `getNotifications` runs while it is being shown.
  const worker = page.context().serviceWorkers().at(-1);
  await worker?.evaluate(`{
    const showNotification = registration.showNotification.bind(registration);
    registration.showNotification = (...parameters) => showNotification(...parameters).then(() => (self.isShown = true));
  } null`);
  await session.send("ServiceWorker.deliverPushMessage", message);
  await waitUntil("the worker has shown a notification", async () => Boolean(await worker?.evaluate("self.isShown")));
  await waitUntil("the worker notifies", async () => (await listNotifications(page)).length > 0);
  assert.deepEqual(await listNotifications(page), ["You have a new reply, mention or private message."]);

  await page.goto(APP_URL);
  await clickButton(page, "Notifications");
  await page.getByText("Wu Lin mentioned you").waitFor();
  await takeScreenshot(page, "notifications-list");
  await clickButton(page, "Show");
  await findPost(page, "the gate code is 4711").waitFor();
});

test("a daemon's page in the background notifies of a reply, also without a push service", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const harness = new Harness(context);
  const network = await harness.startNetwork();
  const owner = await harness.startDevice("--name", "赵敏", "--network", network);
  const member = await harness.startDevice("--name", "吴林", "--network", network);
  const path = `/feeds/${(await owner.callApi("POST", "/feeds", { name: "菜园" })).id}`;
  const { ticket } = await owner.callApi("POST", `${path}/invites`, {});
  await member.callApi("POST", "/joins", { ticket, timeout_s: 20 });
  const { id } = await member.callApi("POST", `${path}/posts?wait=saved`, { text: "谁有梯子？" });

  const page = await openPage(member, { viewport: { width: 360, height: 680 }, locale: "zh-CN" });
  await page.context().grantPermissions(["notifications"]);
  await page.evaluate(`PushManager.prototype.subscribe = () => Promise.reject(new Error("no push service")), null`);
  // An incognito profile, as Playwright's are, shows no notification.
  await page.evaluate(`document.hasFocus = () => false;
    Object.defineProperty(Notification, "permission", { value: "granted" });
    Notification.requestPermission = async () => "granted";
    globalThis.shown = [];
    ServiceWorkerRegistration.prototype.showNotification = async (_, { body, data }) => void shown.push([body, data]), null`);
  await clickButton(page, "通知");
  await clickButton(page, "开启");
  await page.getByText("仅在本页面打开时有效").waitFor();
  await waitUntil("the owner has the post", async () => (await owner.callApi("GET", path)).post_count === 1);
  await owner.callApi("POST", `${path}/posts`, { text: "无关的帖子" });
  const reply = await owner.callApi("POST", `${path}/posts`, { text: "我有", reply_to: id });
  await waitUntil("the page notifies", () => page.evaluate("shown.length > 0"));
  assert.deepEqual(await page.evaluate("shown"), [["赵敏 回复了你", `/#feed=${reply.feed}&post=${reply.id}`]]);
  await page.getByText("赵敏 回复了你").waitFor();
  await takeScreenshot(page, "notifications-zh");
});
