// The work that every peer does: 200-byte posts by many keys.
import { randomBytes } from "node:crypto";

export const POST_COUNT = 50_000;
export const KEY_COUNT = 200;

/** @returns {string} 200 bytes of text */
export function createText() {
  return randomBytes(150).toString("base64");
}

/**
 * @param {string} peer
 * @param {number} cpuMicroseconds
 * @param {number} wallMilliseconds
 */
export function printResult(peer, cpuMicroseconds, wallMilliseconds) {
  const result = {
    peer,
    post_count: POST_COUNT,
    cpu_us_per_post: Number((cpuMicroseconds / POST_COUNT).toFixed(1)),
    posts_per_s: Math.round((POST_COUNT * 1000) / wallMilliseconds),
  };
  console.log(JSON.stringify(result));
}
