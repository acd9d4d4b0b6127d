// A daemon's page and the browser app write to each other privately, at phone width.

import assert from "node:assert/strict";
import { test } from "node:test";
import { callPageApi, createGarden, joinAsNewcomer } from "./browser-support.js";
import { clickButton, findPost, publishPost, startBrowser, takeScreenshot } from "./page-support.js";
import { waitUntil } from "./support.js";

test("a member writes from the member list, and the recipient accepts, answers and blocks", async (context) => {
  const { openPage, checkNoFaults } = await startBrowser(context);
  context.after(checkNoFaults);
  const { owner, feedPath, link, createPhone } = await createGarden(context);
  const appPage = await createPhone().openPage(link);
  await joinAsNewcomer(appPage);
  const ownerPage = await openPage(owner, { viewport: { width: 360, height: 680 }, locale: "zh-CN" });

  await clickButton(appPage, "Members");
  await clickButton(appPage, "Contact");
  await takeScreenshot(appPage, "contact");
  await clickButton(appPage, "Write privately");
  await appPage.getByText("0 posts · Private").waitFor();
  await appPage.getByRole("heading", { name: "Wu Lin" }).waitFor();
  await publishPost(appPage, "May I borrow your ladder?");

  await clickButton(ownerPage, "1 个新请求");
  await ownerPage.getByText("想给你发私信").waitFor();
  assert.equal(await ownerPage.getByText("ladder").count(), 0);
  await takeScreenshot(ownerPage, "requests");
  await clickButton(ownerPage, "接受");
  await findPost(ownerPage, "May I borrow your ladder?").waitFor();
  await publishPost(ownerPage, "可以，在楼下");
  await findPost(appPage, "可以，在楼下").waitFor();
  await takeScreenshot(ownerPage, "conversation");

  await clickButton(ownerPage, "屏蔽");
  await ownerPage.locator("dialog form button.primary").click();
  await ownerPage.getByRole("link", { name: "Garden" }).waitFor();
  await appPage.getByText("has ended this conversation").waitFor();
  await takeScreenshot(appPage, "ended-conversation");
  await callPageApi(appPage, "POST", "/follow-requests", { identity: "Wu Lin" });
  await callPageApi(appPage, "POST", `${feedPath}/posts`, { text: "after the request" });
  await waitUntil("the request has arrived", async () => (await owner.callApi("GET", feedPath)).post_count === 2);
  assert.deepEqual((await owner.callApi("GET", "/requests")).requests, []);
  await clickButton(ownerPage, "黑名单");
  await clickButton(ownerPage, "取消屏蔽");
  await clickButton(ownerPage, "关闭");
  // The address still names the conversation, which returns with its history.
  await findPost(ownerPage, "May I borrow your ladder?").waitFor();
  await ownerPage.locator("a.back").click();
  await ownerPage.getByRole("button", { name: "1 个新请求" }).waitFor();
  await takeScreenshot(ownerPage, "request-count");
  await ownerPage.getByRole("link", { name: "Garden" }).click();
  await clickButton(ownerPage, "成员");
  await ownerPage.getByRole("button", { name: "联系" }).waitFor();
  await takeScreenshot(ownerPage, "members-contact");
});
