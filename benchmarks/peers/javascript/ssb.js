// Times ssb-db2's `addBatch` in process, with no network, until its log is on disk.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import SecretStack from "secret-stack";
import classic from "ssb-classic/format.js";
import db2 from "ssb-db2";
import ssbKeys from "ssb-keys";

import { KEY_COUNT, POST_COUNT, createText, printResult } from "./workload.js";

function createFeed() {
  const keys = ssbKeys.generate();
  const messages = [];
  let previous = null;
  while (messages.length < POST_COUNT / KEY_COUNT) {
    const content = { type: "post", text: createText() };
    const value = classic.newNativeMsg({ keys, content, previous, timestamp: Date.now() });
    previous = { key: classic.getMsgId(value), value };
    messages.push(value);
  }
  return messages;
}

const feeds = Array.from({ length: KEY_COUNT }, createFeed);
const path = mkdtempSync(join(tmpdir(), "ssb-"));
const connections = { incoming: {}, outgoing: {} };
const ssb = SecretStack({ appKey: randomBytes(32) }).use(db2)({ keys: ssbKeys.generate(), path, connections });
await promisify(ssb.db.onDrain)();

const [start, startUsage] = [performance.now(), process.cpuUsage()];
const added = await Promise.all(feeds.map((feed) => promisify(ssb.db.addBatch)(feed)));
await promisify(ssb.db.onDrain)();
const usage = process.cpuUsage(startUsage);
assert.equal(added.flat().length, POST_COUNT);
printResult("ssb-db2", usage.user + usage.system, performance.now() - start);

await promisify(ssb.close)(true);
rmSync(path, { recursive: true });
