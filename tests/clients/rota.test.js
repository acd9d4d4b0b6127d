// The rota app on an origin of its own: it asks a phone for one feed, works without that phone, and is revoked.

import assert from "node:assert/strict";
import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { APP_URL, TARGET_DIRECTORY, callPageApi, createGarden, joinAsNewcomer } from "./browser-support.js";
import { clickButton, closeDialogs, findPost, takeScreenshot } from "./page-support.js";
import { waitUntil } from "./support.js";

const ROTA_URL = "https://rota.test/rota/";

test("an app on another origin uses only the feed that a phone gives it, until it is revoked", async (context) => {
  const { community, owner, feedPath, link, createPhone } = await createGarden(context);
  const directory = join(community.appDirectory, "rota");
  cpSync(join(TARGET_DIRECTORY, "rota-app"), directory, { recursive: true });
  writeFileSync(join(directory, "config.json"), JSON.stringify({ network: community.network, community_url: APP_URL }));
  const [phone, laptop] = [createPhone(), createPhone()];
  const firstPage = await phone.openPage(link);
  await joinAsNewcomer(firstPage);
  const personalFeed = (await callPageApi(firstPage, "GET", "/status")).personal_feed;

  // A reload continues the same request.
  const rota = await laptop.openPage(ROTA_URL);
  const code = await rota.locator(".code").innerText();
  await rota.reload();
  assert.equal(await rota.locator(".code").innerText(), code);
  await takeScreenshot(rota, "rota-sign-in");
  const approval = await phone.openPage((await rota.getByRole("link").getAttribute("href")) ?? "");
  assert.equal(await approval.locator(".app-code").innerText(), code);
  await clickButton(approval, "Allow");
  await approval.getByRole("alert").getByText("name at least one feed").waitFor();
  await approval.getByLabel("Garden").last().check();
  await takeScreenshot(approval, "app-approval");
  await clickButton(approval, "Allow");
  await approval.getByText("Rota is connected").waitFor();
  await rota.getByText("Signed in as Zhao Min").waitFor();
  await waitUntil(
    "the phone's posts are saved",
    async () => !(await callPageApi(approval, "GET", "/status")).unsaved_count,
  );
  await phone.kill();

  const data = { date: "2099-03-01", task: "Water the beans" };
  await owner.callApi("POST", `${feedPath}/posts`, { type: "rota.shift", data: { date: 7 }, text: "Not a shift" });
  const shift = await owner.callApi("POST", `${feedPath}/posts`, { type: "rota.shift", data, text: "A shift" });
  await rota.getByText("Water the beans").waitFor();
  await clickButton(rota, "Sign up");
  await rota.locator(".shift").getByText("Zhao Min").waitFor();
  const readLastPost = async () => (await owner.callApi("GET", `${feedPath}/posts?before=end`)).posts.at(-1);
  await waitUntil("the owner has the signup", async () => (await readLastPost()).type === "rota.signup");
  const signup = await readLastPost();
  assert.deepEqual([signup.author_name, signup.app_name, signup.data], ["Zhao Min", "Rota", { shift: shift.id }]);
  assert.deepEqual(await rota.locator("option").allTextContents(), ["Garden"]);
  const statuses = await rota.evaluate(`import("tangle-device").then(async ({ openDevice }) => {
    const device = await openDevice({ name: "rota" });
    const post = async (path, body) => (await device.fetch(path, { method: "POST", body: JSON.stringify(body) })).status;
    return [await post("/v1/feeds/${personalFeed}/posts", { text: "a" }), await post("/v1/feeds", { name: "a" })];
  })`);
  assert.deepEqual(statuses, [404, 403]);

  // It starts and takes changes without a network.
  await rota.evaluate("navigator.serviceWorker.ready");
  await community.stopProxy();
  await rota.reload();
  await rota.getByText("Offline.").waitFor();
  await rota.getByLabel("Task").fill("Weed the path");
  await clickButton(rota, "Add a shift");
  await rota.getByText("Weed the path").waitFor();
  await takeScreenshot(rota, "rota");
  await community.startProxy();
  await waitUntil("the owner has the shift", async () => (await readLastPost()).data?.task === "Weed the path");
  await owner.callApi("DELETE", `/posts/${shift.id}`);
  await rota.getByText("Water the beans").waitFor({ state: "detached" });

  const page = await phone.openPage(`${APP_URL}#feed=${signup.feed}`);
  await findPost(page, "Weed the path").getByText("via Rota").waitFor();
  await takeScreenshot(page, "app-post");
  await page.getByRole("link", { name: "Feeds" }).click();
  await clickButton(page, "Apps");
  await clickButton(page, "Revoke");
  await clickButton(page, "Revoke");
  await page.locator("dialog .badge").getByText("revoked").waitFor();
  await closeDialogs(page);
  await rota.getByText("access has been revoked").waitFor();
  await clickButton(rota, "Sign up");
  await rota.getByRole("alert").getByText("revoked").waitFor();
  rota.on("dialog", (dialog) => dialog.accept());
  await clickButton(rota, "Sign out");
  assert.notEqual(await rota.locator(".code").innerText(), code);
});
