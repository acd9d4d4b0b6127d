// What the daemon's page says about a revoked device, and about relays that refuse.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { findFreePort } from "./browser-support.js";
import {
  DESKTOP,
  clickButton,
  clickPostAction,
  closeDialogs,
  findPost,
  readPageStorage,
  startBrowser,
} from "./page-support.js";
import { BINARY, Harness, waitUntil } from "./support.js";

/** @param {TestContext} context The owner has a phone and a laptop, and Li Na is a writer. */
async function openPhone(context) {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const harness = new Harness(context);
  const network = await harness.startNetwork();
  const phone = await harness.startDevice("--name", "Wu Lin", "--network", network);
  const path = `/feeds/${(await phone.callApi("POST", "/feeds", { name: "Garden" })).id}`;
  const writer = await harness.startDevice("--name", "Li Na", "--network", network);
  const identities = [(await writer.callApi("GET", "/status")).contact];
  await phone.callApi("POST", `${path}/grants`, { identities, role: "writer" });
  const { id } = await phone.callApi("POST", `${path}/posts?wait=saved`, { text: "Original" });
  await writer.callApi("PUT", `${path}/subscription`);
  const laptop = await harness.startDevice("--link", (await phone.callApi("POST", "/devices/invites", {})).ticket);
  await laptop.callApi("GET", "/status?wait=current");
  const page = await openPage(phone, DESKTOP);
  await page.getByRole("link", { name: "Garden" }).click();
  const revokeLaptop = async () => {
    for (const label of ["Devices", "This device was stolen", "Revoke"]) await clickButton(page, label);
  };
  return { harness, openPage, phone, laptop, writer, identities, path, postPath: `/posts/${id}`, page, revokeLaptop };
}

test("the report of an offline revocation waits for the relays, and can be opened again", async (context) => {
  const { phone, laptop, identities, path, postPath, page, revokeLaptop } = await openPhone(context);
  await phone.callApi("PUT", "/network", { is_online: false });
  await laptop.callApi("POST", `${path}/grants`, { identities, role: "admin" });
  await laptop.callApi("PATCH", postPath, { text: "Forged" });
  await laptop.callApi("POST", `${path}/posts?wait=saved`, { text: "By the thief" });
  await revokeLaptop();
  const report = page.getByRole("dialog", { name: "Revocation signed" });
  await report.getByText("Not known yet").waitFor();
  assert.equal(await page.getByText("It had added no device").count(), 0);
  await phone.callApi("PUT", "/network", { is_online: true });
  await report.getByText(/Li Na.*added or promoted to Admin/).waitFor();
  await report.getByRole("button", { name: "Undo them" }).waitFor();
  await page.reload();
  await page.locator(".banners").getByRole("button", { name: "Undo them" }).click();
  await clickButton(page, "Undo them");
  await findPost(page, "Original").waitFor();
  await page.getByText("Undo them").waitFor({ state: "detached" });

  for (const label of ["Devices", "What it did", "Revoke"]) await clickButton(page, label);
  await page.getByText("If they were a member before").waitFor();
  assert.equal((await phone.callApi("GET", `${path}/members`)).members.length, 2);
});

test("changes that arrive after an online revocation can be undone", async (context) => {
  const { laptop, postPath, page, revokeLaptop } = await openPhone(context);
  await laptop.callApi("PUT", "/network", { is_online: false });
  await laptop.callApi("PATCH", postPath, { text: "Forged" });
  await revokeLaptop();
  await page.getByText("It had added no device and no member.").waitFor();
  await closeDialogs(page);
  await laptop.callApi("PUT", "/network", { is_online: true });
  await page.getByRole("button", { name: "Undo them" }).waitFor();
});

test("keeping a revoked device's deletion confirms it", async (context) => {
  const { phone, laptop, postPath, page, revokeLaptop } = await openPhone(context);
  await laptop.callApi("DELETE", postPath);
  await findPost(page, "Deleted by its author").waitFor();
  await revokeLaptop();
  await page.getByText("The relays now have the revocation.").waitFor();
  await closeDialogs(page);
  await clickButton(page, "Keep");
  await page.getByRole("dialog").getByRole("button", { name: "Keep" }).click();
  await page.getByText("Undo them").waitFor({ state: "detached" });
  assert.deepEqual((await phone.callApi("GET", "/revoked-changes")).changes, []);
  assert.equal((await phone.callApi("GET", postPath)).state, "deleted");
});

/** @type {(page: Page) => Promise<boolean>} */
const hasStoredRewrite = async (page) => (await readPageStorage(page)).includes("Rewritten");

for (const isQueued of [false, true]) {
  test(`a ${isQueued ? "queued" : "typed"} edit returns when a thief's deletion is undone`, async (context) => {
    const { laptop, postPath, page, revokeLaptop } = await openPhone(context);
    await page.route(`**${postPath}`, (route) =>
      route.request().method() === "PATCH" ? route.abort() : route.continue(),
    );
    await clickPostAction(page, "Original", "Edit");
    await page.locator(".composer textarea").fill("Rewritten");
    if (isQueued) await page.keyboard.press("Enter");
    await laptop.callApi("DELETE", postPath);
    await page.getByText(isQueued ? "Sending…" : "Editing your post").waitFor({ state: "detached" });
    assert.equal(await page.getByText("Rewritten").count(), 0);
    await revokeLaptop();
    await page.getByText("The relays now have the revocation.").waitFor();
    await page.reload();
    await page.locator(".banners").getByRole("button", { name: "Undo them" }).click();
    await clickButton(page, "Undo them");
    await page.getByText("Unsent edit: Rewritten").waitFor();
  });
}

for (const isOwnDeletion of [true, false]) {
  test(`a typed edit is erased ${isOwnDeletion ? "by its device's deletion" : "after the retention period"}`, async (context) => {
    const { phone, laptop, postPath, page } = await openPhone(context);
    await clickPostAction(page, "Original", "Edit");
    await page.locator(".composer textarea").fill("Rewritten");
    await (isOwnDeletion ? phone : laptop).callApi("DELETE", postPath);
    await page.getByText("Editing your post").waitFor({ state: "detached" });
    if (!isOwnDeletion) {
      assert.ok(await hasStoredRewrite(page));
      await phone.callApi("PATCH", "/storage", { retention_s: 1 });
    }
    await waitUntil("the storage lacks the edit", async () => !(await hasStoredRewrite(page)));
  });
}

test("an undo reports the edits that stay and the texts that are missing", async (context) => {
  const { laptop, postPath, page, revokeLaptop } = await openPhone(context);
  await laptop.callApi("PATCH", postPath, { text: "Forged" });
  await findPost(page, "Forged").waitFor();
  await revokeLaptop();
  await page.getByText("The relays now have the revocation.").waitFor();
  await closeDialogs(page);
  await page.route("**/reversals", (route) => {
    const remaining_ids = route.request().postDataJSON().ids;
    return route.fulfill({
      json: { change_count: 2, missing_text_count: 2, has_remaining_edits: true, remaining_ids },
    });
  });
  await page.locator(".banners").getByRole("button", { name: "Undo them" }).click();
  await clickButton(page, "Undo them");
  const report = await page.getByRole("dialog", { name: "Not everything was undone" }).innerText();
  assert.match(report, /Changes that stay in effect.*: 1\.[^]*Posts that stay erased.*: 2\./);
});

test("every member's details warn of what a device wrote or edited before its revocation", async (context) => {
  const { openPage, phone, laptop, writer, path, postPath, page, revokeLaptop } = await openPhone(context);
  await laptop.callApi("PATCH", postPath, { text: "Forged" });
  await laptop.callApi("POST", `${path}/posts?wait=saved`, { text: "By the thief" });
  await findPost(page, "By the thief").waitFor();
  await revokeLaptop();
  await page.getByText("The relays now have the revocation.").waitFor();
  await closeDialogs(page);
  await phone.callApi("POST", `${path}/posts?wait=saved`, { text: "Afterwards" });
  const writerPage = await openPage(writer, DESKTOP);
  await writerPage.getByRole("link", { name: "Garden" }).click();
  for (const reader of [page, writerPage]) {
    for (const text of ["Afterwards", "Forged", "By the thief"]) {
      await clickPostAction(reader, text, "Details");
      await reader.getByText("Technical details").waitFor();
      assert.equal(await reader.getByText("its owner later revoked").count(), text === "Afterwards" ? 0 : 1, text);
      await closeDialogs(reader);
    }
  }
});

test("a closed network's refusal is shown in the page's language", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  const harness = new Harness(context);
  const directory = join(harness.directory, "network");
  const addresses = (await Promise.all([0, 1, 2].map(findFreePort))).map((port) => `127.0.0.1:${port}`);
  const output = execFileSync(BINARY, ["network", "init", "--json", "--output-dir", directory, ...addresses]);
  const { identity } = await (await harness.startDevice("--name", "Operator")).callApi("GET", "/status");
  for (const index of addresses.keys()) {
    const path = join(directory, `relay-${index}`);
    writeFileSync(`${path}.toml`, `allowed_identities = ["${identity}"]\n${readFileSync(`${path}.toml`)}`);
    await harness.startProcess(BINARY, ["relay", "--config", `${path}.toml`, "--data-dir", path]);
  }
  const device = await harness.startDevice("--name", "赵敏", "--network", JSON.parse(output.toString()).network);
  await (await openPage(device, DESKTOP)).getByText("The relays refuse this device: the network is closed").waitFor();
  await (await openPage(device, { ...DESKTOP, locale: "zh-CN" })).getByText("此网络不对外开放").waitFor();
  checkNoFaults();
});

test("a stolen manage device leads to the 24 words, and so does a revoked one", async (context) => {
  const { harness, phone, page } = await openPhone(context);
  const { ticket } = await phone.callApi("POST", "/devices/invites", { level: "manage", name: "tablet" });
  const tablet = await harness.startDevice("--link", ticket);
  const { key, network } = await phone.callApi("GET", "/status");
  await clickButton(page, "Devices");
  await page.locator(".entry", { hasText: "tablet" }).getByText("This device was stolen").click();
  await page.getByText("a thief can revoke this device in return").waitFor();
  await page.getByText(`tangle init --recover --network ${network}`).waitFor();
  await closeDialogs(page);
  await tablet.callApi("DELETE", `/devices/${key}`);
  await clickButton(page, "Regain access");
  await page.getByText(`tangle init --recover --network ${network}`).waitFor();
});

test("a revocation's report offers only that device's changes", async (context) => {
  const { harness, phone, laptop, path, postPath, page } = await openPhone(context);
  await laptop.callApi("PATCH", postPath, { text: "Kept" });
  await findPost(page, "Kept").waitFor();
  await phone.callApi("DELETE", `/devices/${(await laptop.callApi("GET", "/status")).key}`);
  await clickButton(page, "Keep");
  const { id } = await phone.callApi("POST", `${path}/posts?wait=saved`, { text: "Second" });
  const { ticket } = await phone.callApi("POST", "/devices/invites", { name: "tablet" });
  const tablet = await harness.startDevice("--link", ticket);
  await tablet.callApi("GET", "/status?wait=current");
  await tablet.callApi("PATCH", `/posts/${id}`, { text: "Forged" });
  await findPost(page, "Forged").waitFor();
  for (const label of ["Devices", "This device was stolen", "Revoke"]) await clickButton(page, label);
  const report = page.getByRole("dialog", { name: "Device revoked" });
  await report.locator(".entry", { hasText: "tablet" }).getByRole("button", { name: "Undo them" }).waitFor();
  assert.equal(await report.getByRole("button", { name: "Undo them" }).count(), 1);
});

test("an undo is not offered for undoing once its own device is revoked", async (context) => {
  const { harness, phone, laptop, path, postPath, page } = await openPhone(context);
  const { id } = await phone.callApi("POST", `${path}/posts?wait=saved`, { text: "Second" });
  const tablet = await harness.startDevice("--link", (await phone.callApi("POST", "/devices/invites", {})).ticket);
  await laptop.callApi("PATCH", postPath, { text: "Forged" });
  await findPost(page, "Forged").waitFor();
  await phone.callApi("DELETE", `/devices/${(await laptop.callApi("GET", "/status")).key}`);
  const listChanges = async () => (await tablet.callApi("GET", "/revoked-changes")).changes;
  await waitUntil("the tablet lists the edit", async () => (await listChanges()).length > 0);
  await tablet.callApi("POST", "/reversals", { ids: [(await listChanges())[0].id] });
  await tablet.callApi("PATCH", `/posts/${id}`, { text: "Edited on the tablet" });
  await findPost(page, "Edited on the tablet").waitFor();
  await phone.callApi("DELETE", `/devices/${(await tablet.callApi("GET", "/status")).key}`);
  await page.reload();
  await page.locator(".banners").getByRole("button", { name: "Undo them" }).last().click();
  await clickButton(page, "Undo them");
  await findPost(page, "Second").waitFor();
  assert.equal((await phone.callApi("GET", postPath)).text, "Original");
});

test("an admin is not offered their own removal for a report", async (context) => {
  const { phone, writer, path, postPath, page } = await openPhone(context);
  await writer.callApi("GET", "/status?wait=current");
  await writer.callApi("POST", `${postPath}/reports`, { reason: "Rude" });
  await waitUntil("the report arrives", async () => (await phone.callApi("GET", `${path}/reports`)).reports.length > 0);
  await clickButton(page, "Review");
  await page.getByText("Rude").waitFor();
  assert.equal(await page.getByRole("button", { name: "Remove author" }).count(), 0);
});
