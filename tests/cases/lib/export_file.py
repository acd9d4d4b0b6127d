"""Splits and joins the records of export files, whose layout is in docs/specification/devices.md. Writing needs cc."""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path

HEADER_BYTES, CHECKSUM_BYTES = 15, 32
# The cases run with Python's standard library alone, which has no BLAKE3.
BLAKE3_SOURCE = r"""
#include <stdint.h>
#include <string.h>
static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const int PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
enum { CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8 };
static uint32_t stack[54][8], chaining_value[8], block[16];
static uint64_t chunk_count;
static int stack_size, block_count, block_bytes;
#define ROTATE(x, n) ((x) >> (n) | (x) << (32 - (n)))
#define MIX(a, b, c, d, i) s[a] += s[b] + m[i]; s[d] = ROTATE(s[d] ^ s[a], 16); s[c] += s[d]; s[b] = ROTATE(s[b] ^ s[c], 12); \
    s[a] += s[b] + m[i + 1]; s[d] = ROTATE(s[d] ^ s[a], 8); s[c] += s[d]; s[b] = ROTATE(s[b] ^ s[c], 7);
static void compress_block(const uint32_t *input, const uint32_t *words, uint64_t counter, int length, int flags, uint32_t *output) {
    uint32_t s[16], m[16], permuted[16];
    memcpy(s, input, 32); memcpy(s + 8, IV, 16); memcpy(m, words, 64);
    s[12] = counter; s[13] = counter >> 32; s[14] = length; s[15] = flags;
    for (int round = 0; round < 7; round++) {
        MIX(0, 4, 8, 12, 0) MIX(1, 5, 9, 13, 2) MIX(2, 6, 10, 14, 4) MIX(3, 7, 11, 15, 6)
        MIX(0, 5, 10, 15, 8) MIX(1, 6, 11, 12, 10) MIX(2, 7, 8, 13, 12) MIX(3, 4, 9, 14, 14)
        for (int i = 0; i < 16; i++) permuted[i] = m[PERMUTATION[i]];
        memcpy(m, permuted, 64);
    }
    for (int i = 0; i < 8; i++) output[i] = s[i] ^ s[i + 8];
}
static void merge_nodes(const uint32_t *left, uint32_t *right, int flags) {
    uint32_t words[16];
    memcpy(words, left, 32); memcpy(words + 8, right, 32);
    compress_block(IV, words, 0, 64, PARENT | flags, right);
}
void reset_hasher(void) { memcpy(chaining_value, IV, 32); memset(block, 0, 64); chunk_count = stack_size = block_count = block_bytes = 0; }
void update_hasher(const uint8_t *data, int length) {
    for (int i = 0; i < length; i++) {
        if (block_bytes == 64) {
            int flags = (block_count == 0 ? CHUNK_START : 0) | (block_count == 15 ? CHUNK_END : 0);
            compress_block(chaining_value, block, chunk_count, 64, flags, chaining_value);
            memset(block, 0, 64); block_bytes = 0;
            if (++block_count == 16) {
                for (uint64_t count = ++chunk_count; count % 2 == 0; count /= 2) merge_nodes(stack[--stack_size], chaining_value, 0);
                memcpy(stack[stack_size++], chaining_value, 32); memcpy(chaining_value, IV, 32); block_count = 0;
            }
        }
        ((uint8_t *)block)[block_bytes++] = data[i];
    }
}
void get_hash(uint32_t *output) {
    int flags = CHUNK_END | (block_count == 0 ? CHUNK_START : 0) | (stack_size == 0 ? ROOT : 0);
    compress_block(chaining_value, block, chunk_count, block_bytes, flags, output);
    for (int i = stack_size - 1; i >= 0; i--) merge_nodes(stack[i], output, i == 0 ? ROOT : 0);
}
"""


@functools.cache
def load_blake3() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as directory:
        command = ["cc", "-O2", "-shared", "-fPIC", "-o", f"{directory}/blake3.so", "-xc", "-"]
        subprocess.run(command, input=BLAKE3_SOURCE, text=True, check=True)
        return ctypes.CDLL(f"{directory}/blake3.so")


def read_records(content: bytes) -> list[bytes]:
    """Returns each record's length and payload, without the end mark."""
    records, offset = [], HEADER_BYTES
    while length := int.from_bytes(content[offset : offset + 4], "little"):
        records.append(content[offset : offset + 4 + length])
        offset += 4 + length + CHECKSUM_BYTES
    return records


def write_export(path: Path, header: bytes, records: list[bytes]) -> Path:
    blake3 = load_blake3()
    checksum = ctypes.create_string_buffer(CHECKSUM_BYTES)
    blake3.reset_hasher()
    blake3.update_hasher(header, len(header))
    with open(path, "wb") as file:
        file.write(header)
        for record in [*records, bytes(4)]:
            blake3.update_hasher(record, len(record))
            blake3.get_hash(checksum)
            file.write(record + checksum.raw)
    return path
