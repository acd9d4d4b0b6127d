// The tabs of a browser's device: closing, freezing and hiding the one that runs it.

/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import puppeteer from "puppeteer-core";
import { APP_URL, callPageApi, createGarden, joinAsNewcomer } from "./browser-support.js";
import { clickButton, findPost, listTexts, publishPost } from "./page-support.js";
import { Harness, findChromium, waitUntil } from "./support.js";

/** @param {TestContext} context The first tab runs the device. */
async function openTwoTabs(context) {
  const { link, createPhone } = await createGarden(context);
  const phone = createPhone();
  const firstTab = await phone.openPage(link);
  await joinAsNewcomer(firstTab);
  const secondTab = await phone.openPage(firstTab.url());
  await findPost(secondTab, "Tomatoes are in").waitFor();
  return { firstTab, secondTab };
}

test("the device stays offline after a takeover and a reload", async (context) => {
  const { firstTab, secondTab } = await openTwoTabs(context);
  await firstTab.evaluate("location.hash = ''");
  await clickButton(firstTab, "Go offline");
  await secondTab.locator(".connection", { hasText: "Offline" }).waitFor({ state: "attached" });
  await firstTab.close();
  assert.equal((await callPageApi(secondTab, "GET", "/status")).is_online, false);
  await secondTab.reload();
  assert.equal((await callPageApi(secondTab, "GET", "/status")).is_online, false);
});

test("the device is online again after its last tab has closed", async (context) => {
  const { link, createPhone } = await createGarden(context);
  const phone = createPhone();
  const firstTab = await phone.openPage(link);
  await joinAsNewcomer(firstTab);
  await callPageApi(firstTab, "PUT", "/network", { is_online: false });
  const secondTab = await phone.openPage(`${APP_URL}icon.svg`);
  await firstTab.close();
  await waitUntil("the locks are released", () =>
    secondTab.evaluate("navigator.locks.query().then(({ held }) => !held.length)"),
  );
  await secondTab.goto(APP_URL);
  assert.equal((await callPageApi(secondTab, "GET", "/status")).is_online, true);
});

test("posts that are being sent during a takeover appear once, without an error", async (context) => {
  const { firstTab, secondTab } = await openTwoTabs(context);
  await secondTab.evaluate(`globalThis.hasFailed = false;
    new MutationObserver(() => (hasFailed ||= document.body.textContent.includes("has stopped")))
      .observe(document.body, { subtree: true, childList: true })`);
  // The worker is busy, so it has not answered when its tab closes.
  const worker = firstTab.workers()[0];
  await worker.evaluate("setTimeout(() => { for (;;); }) && undefined");
  await secondTab.locator(".composer textarea").pressSequentially("One\nTwo\n");
  await firstTab.close();
  await findPost(secondTab, "Two").waitFor();
  assert.deepEqual(await listTexts(secondTab), ["Tomatoes are in", "One", "Two"]);
  assert.equal(await secondTab.evaluate("hasFailed"), false);
});

// Playwright keeps every tab visible, and a visible tab cannot be frozen.
test("another tab takes over from a frozen one, which works again when it thaws", async (context) => {
  const args = ["--no-sandbox", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  const browser = await puppeteer.launch({ executablePath: findChromium(), args });
  context.after(() => browser.close());
  const { network, app_url } = await new Harness(context).startCluster();
  const openTab = async () => {
    const tab = await browser.newPage();
    await tab.goto(app_url.replace("localhost", "127.0.0.1"));
    return tab;
  };
  const firstTab = await openTab();
  await callPageApi(firstTab, "POST", "/identity", { name: "Zhao Min", network });
  await firstTab.evaluate("document.addEventListener('freeze', () => (window.wasFrozen = true))");
  const secondTab = await openTab();
  await secondTab.locator("nav a").click();
  await secondTab.waitForSelector(".composer textarea:enabled");
  const session = await firstTab.createCDPSession();
  await session.send("Page.setWebLifecycleState", { state: "frozen" });
  await secondTab.type(".composer textarea", "During the freeze\n");
  await secondTab.waitForSelector("article");
  await session.send("Page.setWebLifecycleState", { state: "active" });
  await secondTab.close();
  assert.equal(await firstTab.evaluate("window.wasFrozen"), true);
  assert.equal((await callPageApi(firstTab, "GET", "/feeds")).feeds[0].post_count, 1);
});

test("a tab that becomes visible keeps its connection", async (context) => {
  const { link, createPhone } = await createGarden(context);
  const page = await createPhone().openPage(link);
  await joinAsNewcomer(page);
  /** @param {boolean} isHidden */
  const setHidden = async (isHidden) => {
    await page.evaluate(`Object.defineProperty(document, "hidden", { value: ${isHidden}, configurable: true })
      .dispatchEvent(new Event("visibilitychange"))`);
    await waitUntil(
      "the device follows",
      async () => (await callPageApi(page, "GET", "/status")).is_background === isHidden,
    );
  };
  await callPageApi(page, "GET", "/status?wait=current");
  await setHidden(true);
  // In the background, the relay is silent for longer than the foreground's timeout.
  await setTimeout(12_000);
  const [worker] = page.workers();
  await worker.evaluate(`globalThis.closeCount = 0; const { close } = WebSocket.prototype;
    WebSocket.prototype.close = function () { closeCount++; close.call(this); }; undefined`);
  await setHidden(false);
  await publishPost(page, "Visible again");
  await findPost(page, "Visible again").getByText("Saved").waitFor();
  assert.equal(await worker.evaluate("closeCount"), 0);
});
