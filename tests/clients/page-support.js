// Steps on the page that several tests take.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { join } from "node:path";
import { REPOSITORY } from "./support.js";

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
