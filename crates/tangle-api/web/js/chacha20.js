// The stream cipher of RFC 8439. Web Crypto is asynchronous, so a closing tab could not finish an encryption with it.

const BLOCK_BYTES = 64;
const CONSTANT = new TextEncoder().encode("expand 32-byte k");

/** @type {(word: number, bitCount: number) => number} */
const rotateLeft = (word, bitCount) => (word << bitCount) | (word >>> (32 - bitCount));

/** @type {(words: Uint32Array, a: number, b: number, c: number, d: number) => void} */
function applyQuarterRound(words, a, b, c, d) {
  words[d] = rotateLeft(words[d] ^ (words[a] += words[b]), 16);
  words[b] = rotateLeft(words[b] ^ (words[c] += words[d]), 12);
  words[d] = rotateLeft(words[d] ^ (words[a] += words[b]), 8);
  words[b] = rotateLeft(words[b] ^ (words[c] += words[d]), 7);
}

/**
 * Encrypts or decrypts `bytes` in place, and returns them. `key` has 32 bytes, and `nonce` 12.
 * @type {(key: Uint8Array, nonce: Uint8Array, bytes: Uint8Array) => Uint8Array}
 */
export function applyKeystream(key, nonce, bytes) {
  const input = new DataView(Uint8Array.of(...CONSTANT, ...key, 0, 0, 0, 0, ...nonce).buffer);
  const state = Uint32Array.from({ length: 16 }, (_, index) => input.getUint32(4 * index, true));
  const words = new Uint32Array(16);
  for (let offset = 0; offset < bytes.length; offset += BLOCK_BYTES, state[12]++) {
    words.set(state);
    for (let round = 0; round < 20; round++) {
      // Even rounds mix the columns, and odd rounds the diagonals.
      const shift = round % 2;
      for (let a = 0; a < 4; a++)
        applyQuarterRound(words, a, 4 + ((a + shift) % 4), 8 + ((a + 2 * shift) % 4), 12 + ((a + 3 * shift) % 4));
    }
    for (let index = 0; index < Math.min(BLOCK_BYTES, bytes.length - offset); index++)
      bytes[offset + index] ^= (words[index >> 2] + state[index >> 2]) >>> (8 * (index % 4));
  }
  return bytes;
}
