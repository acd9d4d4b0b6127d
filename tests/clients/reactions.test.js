// Reactions, pins and a feed's name between a daemon's page and the browser app, whose recovery phrase is in Chinese.

import assert from "node:assert/strict";
import { test } from "node:test";
import { APP_URL, callPageApi, createGarden } from "./browser-support.js";
import { clickButton, clickPostAction, findPost, startBrowser, takeScreenshot } from "./page-support.js";
import { waitUntil } from "./support.js";

test("members react, an owner pins and renames, and a Chinese phrase recovers", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const { owner, feedPath, link, community, createPhone } = await createGarden(context);
  const appPage = await createPhone().openPage(link);
  await appPage.locator(".setup").getByRole("button", { name: "中文", exact: true }).click();
  await appPage.getByLabel("你的名字").fill("赵敏");
  await clickButton(appPage, "加入");
  await appPage.locator(".phrase").waitFor();
  const phrase = (await appPage.locator(".phrase li").allTextContents()).join("");
  assert.match(phrase, /^\p{Script=Han}{24}$/u);
  await takeScreenshot(appPage, "phrase-zh");
  await appPage.locator("dialog form button.primary").click();
  await clickPostAction(appPage, "Tomatoes are in", "回应");
  await takeScreenshot(appPage, "reaction-picker");
  await clickButton(appPage, "👍");

  const ownerPage = await openPage(owner, { viewport: { width: 360, height: 680 }, locale: "en-GB" });
  await ownerPage.getByRole("link", { name: "Garden" }).click();
  await clickButton(ownerPage, "👍 1");
  await appPage.getByRole("button", { name: "👍 2", pressed: true }).click();
  await ownerPage.getByRole("button", { name: "👍 1", pressed: true }).waitFor();
  await callPageApi(appPage, "POST", `${feedPath}/posts`, { text: "周六早上八点浇水，请带上自己的水桶和手套" });
  await clickPostAction(ownerPage, "周六早上", "Pin");
  await ownerPage.getByRole("button", { name: "赵敏: 周六早上" }).waitFor();
  await takeScreenshot(ownerPage, "post-actions");
  await clickButton(ownerPage, "Garden");
  await clickButton(ownerPage, "Change name or description");
  await ownerPage.getByLabel("Name", { exact: true }).fill("<b>菜园</b>");
  await ownerPage.getByRole("textbox", { name: "Description" }).fill("不发广告\n<img src=x>");
  await clickButton(ownerPage, "Save");
  await appPage.getByRole("heading", { name: "<b>菜园</b>" }).waitFor();
  await appPage.getByRole("button", { name: "赵敏: 周六早上" }).waitFor();
  await takeScreenshot(appPage, "pinned-post");
  await clickButton(appPage, "<b>菜园</b>");
  await appPage.getByText("<img src=x>").waitFor();
  await takeScreenshot(appPage, "feed-profile");

  const { identity } = await callPageApi(appPage, "GET", "/status");
  await waitUntil(
    "the posts are saved",
    async () => (await callPageApi(appPage, "GET", "/status")).unsaved_count === 0,
  );
  const newPage = await createPhone().openPage(APP_URL);
  await newPage.getByLabel("Your name").waitFor();
  await callPageApi(newPage, "POST", "/identity/recovery", { phrase, network: community.network });
  await newPage.reload();
  await newPage.getByRole("link", { name: "<b>菜园</b>" }).click();
  await findPost(newPage, "Tomatoes are in").getByRole("button", { name: "👍 1" }).waitFor();
  assert.equal((await callPageApi(newPage, "GET", "/status")).identity, identity);
});
