// Encrypts each version of a record with a key of its own, so that dropping the key erases all copies of that version.
// The keys come from a one-way chain: its state at an index gives each later key without I/O, and no earlier one.

import { applyKeystream } from "./chacha20.js";

/** @typedef {{id: string, index: number, secret: string}} KeyChain `index` is that of the last derived key. */
/** @typedef {{chain: KeyChain, keys: Record<string, string>}} StoredKeys */

const KEY_BYTES = 32;
const NONCE_BYTES = 12;

/** @type {KeyChain | undefined} Undefined until a stored chain is imported. */
let chain;
/** @type {Map<string, string>} By key ID, which is `CHAIN.INDEX`. */
const keys = new Map();

/** @param {Uint8Array} bytes */
const encodeBase64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
/** @param {string} text */
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
/** @param {number} length */
const generateBytes = (length) => crypto.getRandomValues(new Uint8Array(length));
/** @param {string} value Release 7edd28b wrote plain JSON, and so does a tab that cannot store a chain. */
const isPlaintext = (value) => value.startsWith("{");
/** @param {string} value */
const getKeyId = (value) => value.split(":", 1)[0];

/** @param {number} index */
function advanceChain(index) {
  while (chain && chain.index < index) {
    const block = applyKeystream(
      decodeBase64(chain.secret),
      new Uint8Array(NONCE_BYTES),
      new Uint8Array(2 * KEY_BYTES),
    );
    chain = { id: chain.id, index: chain.index + 1, secret: encodeBase64(block.subarray(0, KEY_BYTES)) };
    keys.set(`${chain.id}.${chain.index}`, encodeBase64(block.subarray(KEY_BYTES)));
  }
}

/** @param {string} value An encrypted record. */
function findKey(value) {
  const [chainId, index] = getKeyId(value).split(".");
  if (chainId === chain?.id) advanceChain(Number(index));
  return keys.get(getKeyId(value));
}

export const getChainIndex = () => chain?.index ?? 0;
/** @param {string} value */
export const canDecrypt = (value) => isPlaintext(value) || Boolean(findKey(value));

/** @type {(json: string, index: number) => string} `index` must exceed `getChainIndex()`. */
export function encryptRecord(json, index) {
  const keyId = `${chain?.id}.${index}`;
  const [key, nonce] = [findKey(keyId), generateBytes(NONCE_BYTES)];
  if (!key) return json;
  const ciphertext = applyKeystream(decodeBase64(key), nonce, new TextEncoder().encode(json));
  return [keyId, encodeBase64(nonce), encodeBase64(ciphertext)].join(":");
}

/** @type {(value: string) => string | undefined} Returns undefined if this tab lacks the key. */
export function decryptRecord(value) {
  if (isPlaintext(value)) return value;
  const key = findKey(value);
  if (!key) return undefined;
  const [nonce, ciphertext] = value.split(":").slice(1).map(decodeBase64);
  return new TextDecoder().decode(applyKeystream(decodeBase64(key), nonce, ciphertext));
}

/** @param {StoredKeys} storedKeys */
export function importKeys(storedKeys) {
  for (const [keyId, key] of Object.entries(storedKeys.keys)) keys.set(keyId, key);
  if (chain?.id === storedKeys.chain.id) advanceChain(storedKeys.chain.index);
  else chain = storedKeys.chain;
}

/**
 * Returns what decrypts `values` and the records after `lastIndex`. A new chain is used only once it is imported.
 * @type {(values: string[], lastIndex: number) => StoredKeys}
 */
export function exportKeys(values, lastIndex) {
  advanceChain(lastIndex);
  const entries = values.map((value) => [getKeyId(value), findKey(value)]).filter(([, key]) => key);
  const [id, secret] = [NONCE_BYTES, KEY_BYTES].map(generateBytes).map(encodeBase64);
  return { chain: chain ?? { id, index: lastIndex, secret }, keys: Object.fromEntries(entries) };
}
