// Checks the API against its own OpenAPI document with generated requests.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { Harness, REPOSITORY } from "./support.js";

test("schemathesis finds no deviation from the OpenAPI document", async (context) => {
  const harness = new Harness(context);
  const device = await harness.startDevice("--name", "Wu Lin");
  /** @type {(name: string) => Promise<string>} */
  const createFeed = async (name) => (await device.callApi("POST", "/feeds", { name })).id;
  const feed = await createFeed("Garden");
  /** @type {() => Promise<string>} */
  const createPost = async () => (await device.callApi("POST", `/feeds/${feed}/posts`, { text: "text" })).id;
  const { url, token } = device.readApiFile();
  const env = {
    ...process.env,
    TOKEN: token,
    FEED: feed,
    POST: await createPost(),
    DISPOSABLE_KEY: (await device.callApi("POST", "/apps", { name: "bot", feeds: [feed] })).key,
    DISPOSABLE_FEED: await createFeed("Disposable"),
    DISPOSABLE_POST: await createPost(),
  };
  const configFile = join(REPOSITORY, "tests/clients/schemathesis.toml");
  const parameters = ["--config-file", configFile, "run", `${url}/v1/openapi.json`];
  const [exitCode] = await once(
    spawn("schemathesis", parameters, { env, cwd: harness.directory, stdio: "inherit" }),
    "exit",
  );
  assert.equal(exitCode, 0);
  assert.ok((await device.callApi("GET", `/feeds/${feed}`)).post_count > 2, "no generated post was accepted");
});
