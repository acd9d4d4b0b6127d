// Notes in the personal feed of a device that runs in this browser.

import { openDevice } from "tangle-device";

const device = await openDevice({ name: "notes" });
const [form, output] = [document.forms[0], document.getElementsByTagName("pre")[0]];

/** @type {(path: string, body?: object) => Promise<any>} */
async function callApi(path, body) {
  const response = await device.fetch(path, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error((await response.json()).detail);
  return response.json();
}

if (!(await device.fetch("/v1/status")).ok) {
  output.textContent = `Keep these words: ${(await callApi("/v1/identity", { name: "Me" })).recovery_phrase}\n`;
}
const path = `/v1/feeds/${(await callApi("/v1/status")).personal_feed}/posts`;
for (const post of (await callApi(`${path}?before=end`)).posts) output.append(`${post.text}\n`);

form.onsubmit = async (/** @type {SubmitEvent} */ event) => {
  event.preventDefault();
  output.append(`${(await callApi(path, { text: new FormData(form).get("text") })).text}\n`);
  form.reset();
};
