// Times the rnostr relay from socket to acknowledgement. Usage: node nostr.js PATH_OF_NOSTR_RELAY_PEER
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { signSchnorr, xOnlyPointFromScalar } from "tiny-secp256k1";
import WebSocket from "ws";

import { KEY_COUNT, POST_COUNT, createText, printResult } from "./workload.js";

const CLOCK_TICK_MICROSECONDS = 10_000;

function createMessages() {
  const secretKey = randomBytes(32);
  const pubkey = Buffer.from(xOnlyPointFromScalar(secretKey)).toString("hex");
  const created_at = Math.floor(Date.now() / 1000);
  return Array.from({ length: POST_COUNT / KEY_COUNT }, () => {
    const content = createText();
    const id = createHash("sha256")
      .update(JSON.stringify([0, pubkey, created_at, 1, [], content]))
      .digest();
    const sig = Buffer.from(signSchnorr(id, secretKey)).toString("hex");
    return JSON.stringify(["EVENT", { id: id.toString("hex"), pubkey, created_at, kind: 1, tags: [], content, sig }]);
  });
}

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

function getCpuMicroseconds(pid) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) * CLOCK_TICK_MICROSECONDS;
}

async function publishMessages(port, messages) {
  const socket = new WebSocket(`ws://127.0.0.1:${port}`);
  await once(socket, "open");
  messages.forEach((message) => socket.send(message));
  let pendingCount = messages.length;
  socket.on("message", (data) => {
    const [type, , isAccepted] = JSON.parse(data.toString());
    assert.ok(type === "OK" && isAccepted, data.toString());
    if (--pendingCount === 0) socket.close();
  });
  await once(socket, "close");
  assert.equal(pendingCount, 0);
}

const messagesByKey = Array.from({ length: KEY_COUNT }, createMessages);
const directory = mkdtempSync(join(tmpdir(), "nostr-"));
const port = await findFreePort();
const configPath = join(directory, "rnostr.toml");
writeFileSync(configPath, `[data]\npath = "${directory}"\n[network]\nhost = "127.0.0.1"\nport = ${port}\n`);
const relay = spawn(process.argv[2], [configPath], { stdio: "ignore" });
try {
  await sleep(2000);
  const [start, startCpu] = [performance.now(), getCpuMicroseconds(relay.pid)];
  await Promise.all(messagesByKey.map((messages) => publishMessages(port, messages)));
  printResult("rnostr", getCpuMicroseconds(relay.pid) - startCpu, performance.now() - start);
} finally {
  relay.kill("SIGKILL");
  await once(relay, "exit");
  rmSync(directory, { recursive: true });
}
