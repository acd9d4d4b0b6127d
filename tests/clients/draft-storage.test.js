// The encryption and erasure of stored drafts, and faults of the browser's storage.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { createCipheriv, randomBytes } from "node:crypto";
import { test } from "node:test";
import {
  attachFile,
  findPost,
  listTexts,
  openGarden,
  openSecondTab,
  publishPost,
  readLocalStorage,
  readPrivateFiles,
  waitUntilSnapshotIsEmpty,
} from "./page-support.js";
import { waitUntil } from "./support.js";

/** @param {Page} page Returns a function that writes the present values again, as a crash or a database log has them. */
async function captureLocalStorage(page) {
  const json = await page.evaluate("JSON.stringify(localStorage)");
  return () => page.evaluate(`void Object.assign(localStorage, ${json})`);
}

test("the cipher equals ChaCha20, and old values of local storage do not give a sent draft", async (context) => {
  const { page, input } = await openGarden(context, 1);
  const [key, nonce, bytes] = [32, 12, 1000].map((length) => randomBytes(length));
  const ciphertext = await page.evaluate(`import("/js/chacha20.js").then(({ applyKeystream }) =>
    [...applyKeystream([${[...key]}], [${[...nonce]}], Uint8Array.of(${[...bytes]}))])`);
  const cipher = createCipheriv("chacha20", key, Buffer.concat([Buffer.alloc(4), nonce]));
  assert.deepEqual(ciphertext, [...cipher.update(bytes)]);

  await input.fill("Private 私密");
  assert.match(await readLocalStorage(page), /Private 私密/);
  const revertLocalStorage = await captureLocalStorage(page);
  await publishPost(page, "Private 私密");
  await waitUntilSnapshotIsEmpty(page);
  await page.goto(new URL("/icon.svg", page.url()).href);
  await revertLocalStorage();
  await page.evaluate("localStorage['tangle.draftRevision'] = 2 * Date.now()");
  await page.goto(new URL("/", page.url()).href);
  const storage = await readLocalStorage(page);
  assert.match(storage, /tangle\.draft\./);
  assert.doesNotMatch(storage, /Private/);
});

test("erased drafts do not return when a crash reverts local storage", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await input.fill("Private");
  const revertLocalStorage = await captureLocalStorage(page);
  await page.evaluate("import('/js/drafts.js').then(({ deleteAllDrafts }) => deleteAllDrafts())");
  await page.goto(new URL("/icon.svg", page.url()).href);
  await revertLocalStorage();
  await page.goto(new URL("/", page.url()).href);
  assert.doesNotMatch(await readLocalStorage(page), /Private/);
});

test("while the browser's storage hangs, the page shows posts and keeps the draft", async (context) => {
  const { page, input } = await openGarden(context, 1);
  await input.fill("Draft");
  await page.clock.install();
  await page.addInitScript(`const resumption = new Promise((resolve) => (window.resumeStorage = resolve));
    const { getDirectory } = navigator.storage;
    navigator.storage.getDirectory = () => resumption.then(() => getDirectory.call(navigator.storage));
    indexedDB.open = () => ({});`);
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

test("a draft outlasts a torn snapshot together with the loss of local storage", async (context) => {
  const { page, input } = await openGarden(context, 1);
  const url = page.url();
  await input.fill("Draft");
  const hasDraft = async () =>
    (await readPrivateFiles(page, "tangle.draft-snapshots")).join().includes("tangle.draft.");
  await waitUntil("the snapshot has the draft", hasDraft);
  await page.goto(new URL("/icon.svg", url).href);
  await page.evaluate(`navigator.storage.getDirectory().then(async (root) => {
    for (const key of Object.keys(localStorage)) if (key.startsWith("tangle.draft")) localStorage.removeItem(key);
    for (const handle of await Array.fromAsync((await root.getDirectoryHandle("tangle.draft-snapshots")).values()))
      if (!(await handle.getFile()).size) await new Blob(['{"sequence":99']).stream().pipeTo(await handle.createWritable());
  })`);
  await page.goto(url);
  await findPost(page, "Post 0.").waitFor();
  assert.equal(await input.inputValue(), "Draft");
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
