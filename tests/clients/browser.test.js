// The browser app as a device, in headless Chromium behind a real reverse proxy.

/** @import { Page } from "playwright-core" */
/** @import { Device } from "./support.js" */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { appendFileSync, cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { APP_URL, TARGET_DIRECTORY, callPageApi, createGarden, joinAsNewcomer } from "./browser-support.js";
import { clickButton, findPost, listTexts, publishPost } from "./page-support.js";
import { REPOSITORY, waitUntil } from "./support.js";

/** @type {(page: Page, owner: Device, feedPath: string) => Promise<void>} */
function waitForEqualDigests(page, owner, feedPath) {
  const areEqual = async () =>
    (await callPageApi(page, "GET", feedPath)).digest === (await owner.callApi("GET", feedPath)).digest;
  return waitUntil("the digests are equal", areEqual);
}

/** @param {Page} page */
const waitForInstallation = (page) =>
  waitUntil("the app is installed", () =>
    page.evaluate("navigator.serviceWorker.ready.then(({ active }) => active.state === 'activated')"),
  );

test("a newcomer joins by a link, posts offline, is killed, returns and converges", async (context) => {
  const { community, owner, feedPath, link, createPhone } = await createGarden(context);
  const phone = createPhone();
  // A QR code holds the link in capitals.
  let page = await phone.openPage(link.toUpperCase());
  await joinAsNewcomer(page);
  await publishPost(page, "Hello");
  await findPost(page, "Hello").getByText("Saved").waitFor();
  await waitForInstallation(page);

  await community.stopProxy();
  await publishPost(page, "Written offline");
  await findPost(page, "Written offline").getByText("On this device").waitFor();
  await page.getByText("This browser may delete your unsaved posts").waitFor();
  await owner.callApi("POST", `${feedPath}/posts?wait=saved`, { text: "Missed" });
  const url = page.url();
  await phone.kill();
  page = await phone.openPage(url);
  await findPost(page, "Written offline").getByText("On this device").waitFor();

  await community.startProxy();
  await findPost(page, "Written offline").getByText("Saved").waitFor();
  await findPost(page, "Missed").waitFor();
  await waitForEqualDigests(page, owner, feedPath);
  assert.deepEqual(await listTexts(page), ["Tomatoes are in", "Hello", "Written offline", "Missed"]);
});

test("a newcomer to a long feed of post format 2 reads and replies, is killed and converges", async (context) => {
  const { owner, feedPath, link, createPhone } = await createGarden(context, 2);
  // A relay sends a backlog of 128 posts or more newest page first.
  for (let index = 0; index < 400; index++) await owner.callApi("POST", `${feedPath}/posts`, { text: `Note ${index}` });
  await owner.callApi("POST", `${feedPath}/posts?wait=saved`, { text: "Tomatoes are in" });
  const phone = createPhone();
  let page = await phone.openPage(link);
  await joinAsNewcomer(page);
  await findPost(page, "Note 399").getByText("Wu Lin").waitFor();
  await publishPost(page, "Hello");
  await findPost(page, "Hello").getByText("Saved").waitFor();
  const isReplyRead = async () =>
    (await owner.callApi("GET", `${feedPath}/posts?before=end&limit=1`)).posts[0].text === "Hello";
  await waitUntil("the owner reads the reply", isReplyRead);

  const url = page.url();
  await phone.kill();
  await owner.callApi("POST", `${feedPath}/posts?wait=saved`, { text: "Missed" });
  page = await phone.openPage(url);
  await findPost(page, "Missed").waitFor();
  await waitForEqualDigests(page, owner, feedPath);
  assert.equal((await callPageApi(page, "GET", feedPath)).format, 2);
  assert.equal((await callPageApi(page, "GET", `${feedPath}/posts?limit=2`)).posts[1].text, "Note 0");
});

test("tabs share one device, and one takes over when the other closes", async (context) => {
  const { owner, feedPath, link, createPhone } = await createGarden(context);
  const phone = createPhone();
  const firstTab = await phone.openPage(link);
  await joinAsNewcomer(firstTab);
  const secondTab = await phone.openPage(firstTab.url());
  await publishPost(secondTab, "From the second tab");
  await findPost(firstTab, "From the second tab").waitFor();
  await firstTab.close();
  await owner.callApi("POST", `${feedPath}/posts`, { text: "After the takeover" });
  await findPost(secondTab, "After the takeover").waitFor();
  await waitForEqualDigests(secondTab, owner, feedPath);

  assert.equal((await callPageApi(secondTab, "GET", "/status")).is_background, false);
  await secondTab.evaluate(
    "Object.defineProperty(document, 'hidden', { value: true }).dispatchEvent(new Event('visibilitychange'))",
  );
  await waitUntil(
    "the device is in the background",
    async () => (await callPageApi(secondTab, "GET", "/status")).is_background,
  );
});

test("a paired browser that is revoked reads and posts nothing more", async (context) => {
  const { owner, feedPath, createPhone } = await createGarden(context);
  const page = await createPhone().openPage(
    `${APP_URL}#${(await owner.callApi("POST", "/devices/invites", {})).ticket}`,
  );
  await clickButton(page, "Link this device");
  await page.getByRole("link", { name: "Garden" }).click();
  await publishPost(page, "From my phone");
  await findPost(page, "From my phone").getByText("Saved").waitFor();

  await owner.runCommand("device", "revoke", (await callPageApi(page, "GET", "/status")).key);
  await page.getByText("This device has been revoked").waitFor();
  await owner.callApi("POST", `${feedPath}/posts?wait=saved`, { text: "Secret" });
  await page.reload();
  await callPageApi(page, "GET", "/status?wait=current&timeout_s=3");
  await assert.rejects(callPageApi(page, "POST", `${feedPath}/posts`, { text: "Stolen" }), /revoked/);
  assert.equal((await callPageApi(page, "GET", feedPath)).post_count, 2);
});

test("a browser pairs a native device and a phone, which locks both out by the phrase", async (context) => {
  const { harness, feedPath, link, createPhone } = await createGarden(context);
  const firstPage = await createPhone().openPage(link);
  const phrase = await joinAsNewcomer(firstPage);
  const createPairingLink = async () => {
    await firstPage.goto(APP_URL);
    await clickButton(firstPage, "Devices");
    await clickButton(firstPage, "Link a device");
    await firstPage.getByLabel("Name of the new device").fill("spare");
    await clickButton(firstPage, "Create an invite");
    return (await firstPage.locator(".ticket").textContent()) ?? "";
  };
  const laptop = await harness.startDevice("--link", await createPairingLink());
  assert.equal((await laptop.callApi("GET", `${feedPath}/posts`)).posts[0].text, "Tomatoes are in");
  const page = await createPhone().openPage(await createPairingLink());
  await clickButton(page, "Link this device");

  await clickButton(page, "Devices");
  await clickButton(page, "This device was stolen");
  await page.getByLabel("Recovery phrase").fill(phrase);
  await clickButton(page, "Recover");
  await page.getByText("This device is yours again").waitFor();
  await firstPage.getByText("This device has been revoked").waitFor();
  await waitUntil("the laptop is revoked", async () => (await laptop.callApi("GET", "/status")).is_revoked);

  const newPage = await createPhone().openPage(link);
  await clickButton(newPage, "Recover with my 24 words");
  await newPage.getByLabel("Recovery phrase").fill(phrase);
  await clickButton(newPage, "Recover");
  await newPage.getByText("This device is yours again").waitFor();
  assert.equal((await callPageApi(newPage, "GET", `${feedPath}/posts`)).posts[0].text, "Tomatoes are in");
});

test("an update installs only when whole, and takes over after the last tab has closed", async (context) => {
  const { community, link, createPhone } = await createGarden(context);
  const phone = createPhone();
  const page = await phone.openPage(link);
  await joinAsNewcomer(page);
  await waitForInstallation(page);
  const installUpdate = () =>
    page.evaluate(`navigator.serviceWorker.ready.then((registration) => registration.update()).then(({ installing }) =>
      new Promise((resolve) => (installing.onstatechange = () => resolve(installing.state))))`);
  const path = join(community.appDirectory, "js/main.js");
  const script = `globalThis.isUpdated = true;\n${readFileSync(path)}`;
  const checksum = createHash("sha256").update(script).digest("hex");
  appendFileSync(join(community.appDirectory, "service-worker.js"), `CHECKSUMS.set("/js/main.js", "${checksum}");`);
  assert.equal(await installUpdate(), "redundant");
  writeFileSync(path, script);
  assert.equal(await installUpdate(), "installed");
  await page.reload();
  await findPost(page, "Tomatoes are in").waitFor();
  assert.equal(await page.evaluate("globalThis.isUpdated"), undefined);

  const url = page.url();
  await waitUntil("the new version runs", async () => {
    await page.close();
    const nextPage = await phone.openPage(url);
    await findPost(nextPage, "Tomatoes are in").waitFor();
    return nextPage.evaluate("globalThis.isUpdated").finally(() => nextPage.close());
  });
});

test("the package's example keeps its notes, and a signal aborts a request", async (context) => {
  const { community, createPhone } = await createGarden(context);
  const directory = join(community.appDirectory, "example");
  cpSync(join(REPOSITORY, "browser/example"), directory, { recursive: true });
  cpSync(join(TARGET_DIRECTORY, "browser-package"), join(directory, "node_modules/tangle-device"), { recursive: true });
  const page = await createPhone().openPage(`${APP_URL}example/`);
  await page.waitForFunction("document.forms[0].onsubmit");
  await page.getByLabel("Note").fill("Buy seeds");
  await page.keyboard.press("Enter");
  await page.getByText("Buy seeds").waitFor();
  await page.reload();
  await page.getByText("Buy seeds").waitFor();

  const outcomes =
    await page.evaluate(`import("/example/node_modules/tangle-device/src/index.js").then(async (module) => {
    const [device, controller] = [await module.openDevice({ name: "notes" }), new AbortController()];
    const getOutcome = (promise) => promise.then(() => "resolved", (error) => error.name);
    const early = await getOutcome(device.fetch("/v1/status", { signal: AbortSignal.abort() }));
    if (early === "resolved") return [early];
    const response = await device.fetch("/v1/events", { signal: controller.signal });
    const unread = await device.fetch("/v1/status", { signal: controller.signal });
    await (await device.fetch("/v1/status")).json();
    const pending = [response.body.pipeTo(new WritableStream()), device.fetch("/v1/status", { signal: controller.signal })].map(getOutcome);
    controller.abort();
    pending.push(getOutcome(unread.body.getReader().read()));
    return [early, response.status, ...(await Promise.all(pending)), (await device.fetch("/v1/status")).status];
  })`);
  assert.deepEqual(outcomes, ["AbortError", 200, "AbortError", "AbortError", "AbortError", 200]);
});
