// The list of feeds on two devices of one person: unread counts, muting and the last post.

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, findPost, startBrowser, takeScreenshot } from "./page-support.js";
import { Harness, waitUntil } from "./support.js";

const PHONE = { viewport: { width: 360, height: 680 }, locale: "zh-CN" };

test("what the laptop reads and mutes applies on the phone, whose list shows no erased post", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const harness = new Harness(context);
  const network = await harness.startNetwork();
  const owner = await harness.startDevice("--name", "赵敏", "--network", network);
  const laptop = await harness.startDevice("--name", "吴林", "--network", network);
  const phone = await harness.startDevice("--link", (await laptop.callApi("POST", "/devices/invites", {})).ticket);
  const identities = [(await laptop.callApi("GET", "/status")).contact];
  /** @type {(name: string, text: string) => Promise<string>} */
  const createFeed = async (name, text) => {
    const path = `/feeds/${(await owner.callApi("POST", "/feeds", { name })).id}`;
    await owner.callApi("POST", `${path}/posts`, { text: "加入之前" });
    await owner.callApi("POST", `${path}/grants`, { identities, role: "writer" });
    await owner.callApi("POST", `${path}/posts`, { text });
    await laptop.callApi("PUT", `${path}/subscription`);
    return path;
  };
  const path = await createFeed("菜园", "番茄熟了");
  await createFeed("三号楼", "明天上午九点到下午三点停水，请大家提前接好水，互相转告一下");
  const { id } = await owner.callApi("POST", `${path}/posts`, { text: "发错群了" });

  const phonePage = await openPage(phone, PHONE);
  const entry = phonePage.getByRole("link", { name: "菜园" });
  await entry.getByText("赵敏: 发错群了").waitFor();
  await entry.getByLabel("2 条未读").waitFor();
  await owner.callApi("DELETE", `/posts/${id}`);
  await entry.getByText("赵敏: 番茄熟了").waitFor();
  await entry.getByLabel("1 条未读").waitFor();
  await waitUntil("the title counts both feeds", async () => (await phonePage.title()) === "(2) tangle");

  const laptopPage = await openPage(laptop, { ...PHONE, locale: "en-GB" });
  await laptopPage.getByRole("link", { name: "菜园" }).click();
  await findPost(laptopPage, "番茄熟了").waitFor();
  await entry.getByLabel("1 条未读").waitFor({ state: "detached" });
  await clickButton(laptopPage, "Mute");
  await entry.getByText("已免打扰").waitFor();
  await laptopPage.getByRole("button", { name: "Unmute" }).waitFor();
  await takeScreenshot(laptopPage, "muted-feed");
  await laptopPage.close();
  await owner.callApi("POST", `${path}/posts`, { text: "黄瓜也熟了" });
  await entry.getByLabel("1 条未读").waitFor();
  await takeScreenshot(phonePage, "feed-list");
  assert.equal(await phonePage.title(), "(1) tangle");
  assert.equal(await phonePage.locator("nav li").last().getByText("菜园").count(), 1);
});
