// Steps on the page that several tests take.

/** @import { TestContext } from "node:test" */
/** @import { BrowserContextOptions, Page } from "playwright-core" */
/** @import { Device } from "./support.js" */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { Harness, REPOSITORY, TIMEOUT_MS, findChromium } from "./support.js";

/** @type {(page: Page, name: string) => Promise<void>} */
export const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).last().click();
/** @type {(page: Page, text: string) => ReturnType<Page["locator"]>} */
export const findPost = (page, text) => page.locator("article", { has: page.locator(".text", { hasText: text }) });
/** @type {(page: Page) => Promise<string[]>} */
export const listTexts = (page) => page.locator("article .text").allTextContents();

/** @type {(page: Page, name: string) => Promise<void>} */
export async function takeScreenshot(page, name) {
  await page.screenshot({ path: join(REPOSITORY, `target/screenshots/${name}.png`) });
  assert.ok(await page.evaluate("document.documentElement.scrollWidth <= screen.width"), `${name} is too wide`);
}

/** @type {(page: Page, text: string) => Promise<void>} */
export async function publishPost(page, text) {
  await page.locator(".composer textarea").fill(text);
  await page.keyboard.press("Enter");
  await findPost(page, text).waitFor();
}

export const DESKTOP = { viewport: { width: 960, height: 600 }, locale: "en-GB" };

/** @param {TestContext} context It fails on any script error, policy violation or request to another origin. */
export async function startBrowser(context) {
  const browser = await chromium.launch({ executablePath: findChromium() });
  /** @type {string[]} */
  const faults = [];
  context.after(() => browser.close());
  /** @type {(device: Device, options: BrowserContextOptions) => Promise<Page>} */
  const openPage = async (device, options) => {
    const page = await (await browser.newContext(options)).newPage();
    const { url } = await device.runCommand("web");
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => faults.push(error.stack ?? error.message));
    page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && faults.push(message.text()));
    page.on("request", (request) => request.url().startsWith(new URL(url).origin) || faults.push(request.url()));
    await page.goto(url);
    return page;
  };
  return { openPage, checkNoFaults: () => assert.deepEqual(faults, []) };
}

/** @type {(page: Page, text: string, action: string) => Promise<void>} */
export async function clickPostAction(page, text, action) {
  await findPost(page, text).locator(".avatar").click();
  await findPost(page, text).getByRole("button", { name: action, exact: true }).click();
}

/**
 * @param {TestContext} context
 * @param {number} postCount
 * @param {BrowserContextOptions} options
 */
export async function openGarden(context, postCount, options = DESKTOP) {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const harness = new Harness(context);
  const device = await harness.startDevice("--name", "Wu Lin");
  const path = `/feeds/${(await device.callApi("POST", "/feeds", { name: "Garden" })).id}`;
  const posts = Array.from({ length: postCount }, (_, index) => ({ text: `Post ${index}.` }));
  const { ids } = await device.callApi("POST", `${path}/posts/batch`, { posts });
  const page = await openPage(device, options);
  await page.getByRole("link", { name: "Garden" }).click();
  await findPost(page, `Post ${postCount - 1}.`).waitFor();
  /** @param {string} name */
  const addWriter = async (name) => {
    const writer = await harness.startDevice("--name", name);
    await device.callApi("POST", `${path}/grants`, {
      identities: [(await writer.callApi("GET", "/status")).contact],
      role: "writer",
    });
    return writer;
  };
  return { harness, openPage, addWriter, device, path, ids, page, input: page.locator(".composer textarea") };
}

/** @param {Page} page Opens its URL in another tab of its profile. */
export async function openSecondTab(page) {
  const tab = await page.context().newPage();
  tab.setDefaultTimeout(TIMEOUT_MS);
  await tab.goto(page.url());
  await tab.locator("article").first().waitFor();
  return tab;
}

/** @type {(page: Page, name: string, buffer: Buffer) => Promise<void>} */
export const attachFile = (page, name, buffer) =>
  page.locator(".composer input[type=file]").setInputFiles({ name, mimeType: "application/octet-stream", buffer });

/** @param {Page} page */
export async function closeDialogs(page) {
  while ((await page.locator("dialog[open]").count()) > 0) await page.keyboard.press("Escape");
}

/** @type {(page: Page) => Promise<string>} Returns all values that the page has stored. */
export const readPageStorage = (page) =>
  page.evaluate(readFileSync(new URL("read-page-storage.js", import.meta.url), "utf8"));
