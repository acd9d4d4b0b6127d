// The page in headless Firefox, as `tangle cluster` or a daemon serves it. Playwright drives only its own Firefox builds.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import puppeteer from "puppeteer-core";
import { callPageApi } from "./browser-support.js";
import { Harness, waitUntil } from "./support.js";

/** @param {string} [userDataDir] */
const launchFirefox = (userDataDir) =>
  puppeteer.launch({
    browser: "firefox",
    executablePath: execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim(),
    userDataDir,
    defaultViewport: { width: 360, height: 680 },
    extraPrefsFirefox: { "network.dns.disabled": true },
  });

test("Firefox joins by a link, posts offline, is killed, converges, and stops when revoked", async (context) => {
  /** @type {import("puppeteer-core").Browser | undefined} */
  let browser;
  context.after(() => browser?.close());
  const harness = new Harness(context);
  const userDataDir = mkdtempSync(join(harness.directory, "firefox-"));
  const { network, app_url } = await harness.startCluster();
  /** @param {string} fragment */
  const launchPage = async (fragment) => {
    browser = await launchFirefox(userDataDir);
    const page = await browser.newPage();
    await page.goto(`${app_url.replace("localhost", "127.0.0.1")}#${fragment}`);
    return page;
  };
  const owner = await harness.startDevice("--name", "Wu Lin", "--network", network);
  const { id } = await owner.callApi("POST", "/feeds", { name: "Garden" });
  const path = `/feeds/${id}`;
  await owner.callApi("POST", `${path}/posts?wait=saved`, { text: "Tomatoes are in" });

  let page = await launchPage((await owner.callApi("POST", `${path}/invites`, { role: "writer" })).ticket);
  /** @param {string} text */
  const waitForText = (text) => page.waitForSelector(`::-p-text(${text})`);
  await page.locator(".setup input").fill("Zhao Min");
  await page.keyboard.press("Enter");
  await page.waitForSelector(".phrase");
  const phrase = await page.$$eval(".phrase li", (words) => words.map((word) => word.textContent).join(" "));
  await page.locator("::-p-text(I have written them down)").click();
  await waitForText("Tomatoes are in");
  await callPageApi(page, "PUT", "/network", { is_online: false });
  // The timeline can show a post before the page has read the role, and `type` does not wait for a disabled input.
  await page.waitForSelector(".composer textarea:enabled");
  await page.type(".composer textarea", "Written offline\n");
  await waitForText("On this device");

  const child = browser?.process();
  assert.ok(child?.pid);
  process.kill(-child.pid, "SIGKILL");
  await once(child, "exit");
  page = await launchPage(`feed=${id}`);
  await waitForText("✓ Saved");
  const { digest, post_count } = await callPageApi(page, "GET", path);
  assert.equal(post_count, 2);
  await waitUntil("the digests are equal", async () => (await owner.callApi("GET", path)).digest === digest);

  await harness.recoverDevice(phrase, network);
  await waitForText("This device has been revoked");
  await owner.callApi("POST", `${path}/posts?wait=saved`, { text: "Secret" });
  await callPageApi(page, "GET", "/status?wait=current&timeout_s=3");
  await assert.rejects(callPageApi(page, "POST", `${path}/posts`, { text: "Stolen" }), /revoked/);
  assert.equal((await callPageApi(page, "GET", path)).post_count, 2);
});

test("Firefox keeps the last input of a tab that is closed", async (context) => {
  const browser = await launchFirefox();
  context.after(() => browser.close());
  const device = await new Harness(context).startDevice("--name", "Wu Lin");
  const { id } = await device.callApi("POST", "/feeds", { name: "Garden" });
  let expected = "";
  // Each close used to lose the input about half of the time.
  for (let index = 0; index < 6; index++) {
    const page = await browser.newPage();
    await page.goto((await device.runCommand("web")).url);
    await page.locator(`a[href*="${id}"]`).click();
    const input = await page.waitForSelector("textarea:enabled");
    assert.equal(await input?.evaluate((element) => element.value), expected);
    await input?.type(` word${index}`);
    expected += ` word${index}`;
    await page.close({ runBeforeUnload: true });
  }
});
