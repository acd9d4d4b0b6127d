// Stored drafts under faults of the browser's storage.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  attachFile,
  findPost,
  listTexts,
  openGarden,
  openSecondTab,
  publishPost,
  readPageStorage,
} from "./page-support.js";
import { waitUntil } from "./support.js";

for (const fault of ["evicted", "unreadable"]) {
  test(`a queued post and a draft are kept when all but local storage is ${fault}`, async (context) => {
    const { page, input } = await openGarden(context, 1);
    const { href, origin } = new URL(page.url());
    await page.route("**/posts", (route) => (route.request().method() === "POST" ? route.abort() : route.fallback()));
    await input.fill("Queued");
    await input.press("Enter");
    await page.locator(".composer .pending").waitFor();
    await input.fill("Draft");
    await page.goto(`${origin}/icon.svg`);
    await page.unroute("**/posts");
    if (fault === "evicted") {
      const session = await page.context().newCDPSession(page);
      await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb,file_systems" });
    } else {
      await page.addInitScript(`const error = new DOMException("the disk is full", "InvalidStateError");
        navigator.storage.getDirectory = () => Promise.reject(error);
        IDBDatabase.prototype.transaction = () => { throw error; };`);
    }
    await page.goto(href);
    await page.locator(".composer textarea:enabled").waitFor();
    assert.equal(await input.inputValue(), "Draft");
    await findPost(page, "Queued").waitFor();
    assert.deepEqual(await listTexts(page), ["Post 0.", "Queued"]);
  });
}

test("erased drafts do not return when a crash reverts local storage", async (context) => {
  const { page, input } = await openGarden(context, 1);
  const { href, origin } = new URL(page.url());
  await input.fill("Private");
  await page.reload();
  const json = await page.evaluate("JSON.stringify(localStorage)");
  assert.match(json, /Private/);
  await page.evaluate("import('/js/drafts.js').then(({ deleteAllDrafts }) => deleteAllDrafts())");
  await page.goto(`${origin}/icon.svg`);
  await page.evaluate(`void Object.assign(localStorage, ${json})`);
  await page.goto(href);
  await page.locator(".composer textarea:enabled").waitFor();
  assert.equal(await input.inputValue(), "");
  await waitUntil("the storage lacks the draft", async () => !/Private/.test(await readPageStorage(page)));
});

test("while the browser's storage hangs, the page shows posts and keeps the draft", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await input.fill("Draft");
  await page.clock.install();
  await page.addInitScript(`const resumption = new Promise((resolve) => (window.resumeStorage = resolve));
    Object.defineProperty(IDBOpenDBRequest.prototype, "onsuccess", {
      set(listener) { this.addEventListener("success", () => resumption.then(listener)); },
    });`);
  await page.reload();
  await page.clock.fastForward(10_000);
  await findPost(page, "Post 0.").waitFor();
  await page.getByPlaceholder("Waiting for this browser's storage").waitFor();
  assert.ok(await input.isDisabled());
  await page.evaluate("resumeStorage()");
  await page.clock.fastForward(5000);
  await page.locator(".composer textarea:enabled").waitFor();
  assert.equal(await input.inputValue(), "Draft");
});

test("another tab sends a draft with its file without the file system, which an insecure context lacks", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await page.context().addInitScript("delete Navigator.prototype.storage");
  await page.reload();
  await input.fill("Draft");
  await attachFile(page, "list.txt", Buffer.from("beans"));
  const tab = await openSecondTab(page);
  await tab.locator(".composer button.primary").click();
  await findPost(tab, "Draft").getByText("list.txt").waitFor();
});

test("input in a tab that still has a sent draft keeps only the new text", async (context) => {
  const { path, page, input } = await openGarden(context, 1);
  const tab = await openSecondTab(page);
  const feedId = JSON.stringify(path.replace("/feeds/", ""));
  await input.fill("First");
  await attachFile(page, "list.txt", Buffer.from("beans"));
  await tab.locator(".composer").getByText("list.txt").waitFor();
  await tab.evaluate(`import("/js/drafts.js").then(({ getDraft }) => (window.staleDraft = getDraft(${feedId})))`);
  await publishPost(page, "First");
  await tab.locator(".composer").getByText("list.txt").first().waitFor({ state: "detached" });
  await tab.evaluate(`import("/js/drafts.js").then(({ updateDraft }) =>
    updateDraft(${feedId}, (draft) => Object.assign(draft, staleDraft, { text: "FirstSecond" })))`);
  await waitUntil("the draft is shared", async () => Boolean(await input.inputValue()));
  await input.press("Enter");
  await findPost(page, "Second").waitFor();
  assert.deepEqual(await listTexts(page), ["Post 0.", "First", "Second"]);
  assert.equal(await findPost(page, "Second").getByText("list.txt").count(), 0);
});

test("a draft that no storage takes is reported, and can still be sent", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await page.evaluate(`const fail = () => { throw new DOMException("the disk is full", "QuotaExceededError"); };
    navigator.storage.getDirectory = IDBDatabase.prototype.transaction = Storage.prototype.setItem = fail; undefined`);
  await input.fill("Draft");
  await page.getByText("cannot hold this text").waitFor();
  await input.press("Enter");
  await findPost(page, "Draft").waitFor();
});

test("a sent draft stays stored while the storage refuses its queued post", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await input.fill("Draft");
  await waitUntil("the draft is stored", async () => /Draft/.test(await readPageStorage(page)));
  await page.evaluate(`for (const [target, name] of [
      [FileSystemDirectoryHandle.prototype, "getFileHandle"], [IDBObjectStore.prototype, "put"], [Storage.prototype, "setItem"],
    ]) {
      const write = target[name];
      target[name] = function (...values) {
        if (/tangle.pending/.test(values.join())) throw new DOMException("the disk is full", "QuotaExceededError");
        return write.apply(this, values);
      };
    } undefined`);
  await page.route("**/posts", (route) => (route.request().method() === "POST" ? route.abort() : route.fallback()));
  const attempt = page.waitForRequest((request) => request.method() === "POST");
  await input.press("Enter");
  await attempt;
  await page.waitForTimeout(1000);
  await page.unroute("**/posts");
  await page.reload();
  await page.locator(".composer textarea:enabled").waitFor();
  assert.equal(await input.inputValue(), "Draft");
});
