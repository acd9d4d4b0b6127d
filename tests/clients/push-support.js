// A push service on loopback, which checks each message as a real one and a browser do.

import assert from "node:assert/strict";
import { createDecipheriv, createECDH, createPublicKey, hkdfSync, randomBytes, verify } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";

/** @import { TestContext } from "node:test" */
/** @import { IncomingMessage } from "node:http" */

/** @param {string} text */
const decode = (text) => Buffer.from(text, "base64url");

/** @type {(request: IncomingMessage, origin: string) => string} Checks RFC 8292, and returns the sender's key. */
function verifyAuthorization(request, origin) {
  const [, header, claims, signature, senderKey] =
    request.headers.authorization?.match(/^vapid t=([\w-]+)\.([\w-]+)\.([\w-]+), k=([\w-]+)$/) ?? [];
  const [x, y] = [1, 33].map((start) => decode(senderKey).toString("base64url", start, start + 32));
  const key = createPublicKey({ key: { kty: "EC", crv: "P-256", x, y }, format: "jwk" });
  assert.ok(
    verify("sha256", Buffer.from(`${header}.${claims}`), { key, dsaEncoding: "ieee-p1363" }, decode(signature)),
  );
  const [{ alg }, { aud, exp, sub }] = [header, claims].map((part) => JSON.parse(decode(part).toString()));
  assert.deepEqual([alg, aud, sub], ["ES256", origin, "mailto:operator@app.test"]);
  assert.ok(exp > Date.now() / 1000 && exp <= Date.now() / 1000 + 24 * 3600);
  return senderKey;
}

/** @type {(body: Buffer, browserKey: import("node:crypto").ECDH, secret: Buffer) => string} Follows RFC 8291 and RFC 8188. */
function decryptMessage(body, browserKey, secret) {
  const [salt, senderKey, record] = [body.subarray(0, 16), body.subarray(21, 86), body.subarray(86)];
  assert.ok(body[20] === 65 && body.readUInt32BE(16) >= record.length);
  const info = Buffer.concat([Buffer.from("WebPush: info\0"), browserKey.getPublicKey(), senderKey]);
  const material = Buffer.from(hkdfSync("sha256", browserKey.computeSecret(senderKey), secret, info, 32));
  /** @type {(name: string, length: number) => Buffer} */
  const derive = (name, length) =>
    Buffer.from(hkdfSync("sha256", material, salt, `Content-Encoding: ${name}\0`, length));
  const decipher = createDecipheriv("aes-128-gcm", derive("aes128gcm", 16), derive("nonce", 12));
  decipher.setAuthTag(record.subarray(-16));
  const plaintext = Buffer.concat([decipher.update(record.subarray(0, -16)), decipher.final()]);
  assert.equal(plaintext.at(-1), 2);
  return plaintext.toString("utf8", 0, plaintext.length - 1);
}

/** @param {TestContext} context */
export async function startPushService(context) {
  const [browserKey, secret] = [createECDH("prime256v1"), randomBytes(16)];
  const keys = { p256dh: browserKey.generateKeys("base64url"), auth: secret.toString("base64url") };
  /** @type {{senderKey: string, content: string}[]} */
  const messages = [];
  const server = createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    const { ttl, topic, "content-encoding": encoding } = request.headers;
    assert.deepEqual([request.method, ttl, topic, encoding], ["POST", "86400", "tangle", "aes128gcm"]);
    messages.push({
      senderKey: verifyAuthorization(request, origin),
      content: decryptMessage(body, browserKey, secret),
    });
    response.writeHead(201, { Connection: "close" }).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  // A browser subscribes only at its maker's service, so the page gets this one in its place.
  const subscriptionScript = `PushManager.prototype.subscribe = async ({ applicationServerKey }) => {
    globalThis.serverKey = [...new Uint8Array(applicationServerKey)];
    return { toJSON: () => (${JSON.stringify({ endpoint: `${origin}/subscription`, expirationTime: null, keys })}) };
  }`;
  return { origin, messages, subscriptionScript };
}
