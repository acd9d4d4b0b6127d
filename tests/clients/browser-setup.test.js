// Creating, recovering and pairing a browser's device, in each state in which the page offers it.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { APP_URL, callPageApi, createGarden, joinAsNewcomer } from "./browser-support.js";
import { attachFile, clickButton, closeDialogs, findPost, publishPost, readPageStorage } from "./page-support.js";
import { waitUntil } from "./support.js";

const UNUSED_PHRASE = `${"abandon ".repeat(23)}art`;

/** @type {(page: Page, phrase: string) => Promise<void>} */
async function submitPhrase(page, phrase) {
  await page.getByLabel("Recovery phrase").fill(phrase);
  await clickButton(page, "Recover");
}

test("a reload while the words are shown leaves no identity, and the first device can recover", async (context) => {
  const { feedPath, link, createPhone } = await createGarden(context);
  const page = await createPhone().openPage(link);
  await page.getByLabel("Your name").fill("Zhao Min");
  await clickButton(page, "Join");
  await page.locator(".phrase").waitFor();
  await page.reload();
  const phrase = await joinAsNewcomer(page);
  const { identity, key } = await callPageApi(page, "GET", "/status");
  await page.getByRole("link", { name: "Feeds" }).click();
  await clickButton(page, "Devices");
  await clickButton(page, "Recover with my 24 words");
  await submitPhrase(page, phrase);
  await page.getByText("This device is yours again").waitFor();
  await closeDialogs(page);
  await page.getByRole("link", { name: "Garden" }).click();
  await publishPost(page, "After the recovery");
  await findPost(page, "After the recovery").getByText("Saved").waitFor();
  const post = (await callPageApi(page, "GET", `${feedPath}/posts`)).posts.at(-1);
  assert.ok(post.identity === identity && post.key !== key);
});

test("a recovery without relays claims no lockout, and is completed later", async (context) => {
  const { community, link, createPhone } = await createGarden(context);
  const stolenPage = await createPhone().openPage(link);
  const phrase = await joinAsNewcomer(stolenPage);
  const phone = createPhone();
  const page = await phone.openPage(
    `${APP_URL}#${(await callPageApi(stolenPage, "POST", "/devices/invites", {})).ticket}`,
  );
  await clickButton(page, "Link this device");
  await clickButton(page, "Devices");
  const secondTab = await phone.openPage(APP_URL);
  await secondTab.getByText("Up to date").waitFor();
  await community.stopProxy();
  await page.bringToFront();
  await clickButton(page, "This device was stolen");
  await submitPhrase(page, phrase);
  await secondTab.getByText("A recovery is running").waitFor();
  assert.equal(await secondTab.locator(".setup").count(), 0);
  await page.getByRole("dialog").getByText("The relays have not confirmed your recovery").waitFor({ timeout: 60_000 });
  await community.startProxy();
  await page.getByText("This device is yours again").waitFor();
  await stolenPage.getByText("This device has been revoked").waitFor();
});

test("a wrong phrase without relays is not confirmed, and gives way to the right one", async (context) => {
  const { community, link, createPhone } = await createGarden(context);
  const phrase = await joinAsNewcomer(await createPhone().openPage(link));
  const page = await createPhone().openPage(link);
  await clickButton(page, "Recover with my 24 words");
  await waitUntil("the app is installed", () => page.evaluate("navigator.serviceWorker.ready.then(Boolean)"));
  await community.stopProxy();
  await submitPhrase(page, UNUSED_PHRASE);
  await page.getByRole("dialog").getByText("The relays have not confirmed your recovery").waitFor({ timeout: 60_000 });
  await community.startProxy();
  await waitUntil("the device is current", async () => (await callPageApi(page, "GET", "/status")).is_current);
  await page.reload();
  await page.locator(".connection", { hasText: "Recovery not confirmed" }).waitFor();
  await closeDialogs(page);
  await clickButton(page, "Erase and start over");
  await clickButton(page, "Erase and start over");
  await page.locator(".setup").waitFor();
  await page.goto(link);
  await clickButton(page, "Recover with my 24 words");
  await submitPhrase(page, phrase);
  await page.getByText("This device is yours again").waitFor();
});

test("a pairing link is explained in a live browser, and pairs a revoked one", async (context) => {
  const { owner, createPhone } = await createGarden(context);
  const createLink = async () => `${APP_URL}#${(await owner.callApi("POST", "/devices/invites", {})).ticket}`;
  const page = await createPhone().openPage(await createLink());
  await clickButton(page, "Link this device");
  await page.getByRole("link", { name: "Garden" }).waitFor();
  await page.goto(await createLink());
  await page.getByText("This browser is already a device of Wu Lin").waitFor();
  await closeDialogs(page);
  await owner.runCommand("device", "revoke", (await callPageApi(page, "GET", "/status")).key);
  await page.getByText("This device has been revoked").waitFor();
  await page.goto(await createLink());
  await clickButton(page, "Erase and start over");
  await clickButton(page, "Link this device");
  await page.getByRole("link", { name: "Garden" }).click();
  await publishPost(page, "Linked again");
  await findPost(page, "Linked again").getByText("Saved").waitFor();
});

test("a confirmation can be repeated, and fails once other words were confirmed", async (context) => {
  const { link, createPhone } = await createGarden(context);
  const page = await createPhone().openPage(link);
  const createIdentity = (/** @type {string} */ name) =>
    callPageApi(page, "POST", "/identity", { name, needs_confirmation: true });
  const [first, second] = [await createIdentity("First"), await createIdentity("Second")];
  await page.reload();
  await page.locator(".setup").waitFor();
  for (let count = 0; count < 2; count++) await callPageApi(page, "POST", "/identity/confirmation", first.confirmation);
  await assert.rejects(callPageApi(page, "POST", "/identity/confirmation", second.confirmation), /no longer valid/);
  assert.equal((await callPageApi(page, "GET", "/status")).name, "First");
});

test("an erasure deletes a draft and its file", async (context) => {
  const { link, createPhone } = await createGarden(context);
  const page = await createPhone().openPage(link);
  await joinAsNewcomer(page);
  await page.locator(".composer textarea").fill("Private");
  await attachFile(page, "list.txt", Buffer.from("beans"));
  await waitUntil("both are stored", async () => /Private[^]*beans/.test(await readPageStorage(page)));
  await page.evaluate("import('/js/backend.js').then(({ backend }) => backend.eraseDevice())");
  await page.locator(".setup").waitFor();
  assert.doesNotMatch(await readPageStorage(page), /Private|beans/);
  assert.deepEqual(await page.evaluate("Object.keys(localStorage)"), []);
});

test("an erasure leaves no text, name or dialog in any tab", async (context) => {
  const { link, createPhone } = await createGarden(context);
  const phone = createPhone();
  const page = await phone.openPage(link);
  await joinAsNewcomer(page);
  const secondTab = await phone.openPage(APP_URL);
  await clickButton(secondTab, "Devices");
  await page.evaluate("import('/js/backend.js').then(({ backend }) => backend.eraseDevice())");
  for (const tab of [page, secondTab]) {
    await tab.bringToFront();
    await tab.locator(".setup").waitFor();
    assert.doesNotMatch((await tab.locator("body").textContent()) ?? "", /Tomatoes|Garden|Zhao Min/);
    await tab.locator("dialog").waitFor({ state: "detached" });
  }
});
