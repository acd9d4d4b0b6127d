# Encoding and verifying posts

**Problem.** A post has about 280 bytes of header and signature, and a backlog may spend 110. Decoding is the serial part
of ingest, and verification is its largest part. `tangle-lab bench format` gives the figures here, for 40,000 posts of
200 bytes from 2,000 keys.

## The stream

| Option | Outcome |
| --- | --- |
| General compression | Not built. A parent is the hash of an earlier post, whose bytes never appear in the stream, so 32 bytes a parent would remain. |
| Short ID prefixes that the receiver looks up | Not built. It would also shrink a key's first post in a stream, but decoding would need the graph, and a writer can grind colliding prefixes. |
| **Sliding windows of values and of authors** | 86 bytes a post; 0.4 µs to encode and 1.2 µs to decode on an idle machine. BLAKE3 is the largest part of decoding. |

The windows need no state beyond the stream, so a gateway passes chunks on unread. Their cost is each key's first post, at
about 210 bytes. `bench frontier` measures 76 to 100 bytes a post for 40,000 posts from up to 8,000 keys, up to 129 from
16,000 keys, and about 200 for a short backlog in which nearly every post has another key.

### References to shared posts

That missed 110 bytes, and the objections to short prefixes turned out to have answers:

- *Decoding needs the graph.* The references go at the start of a chunk, and the event loop resolves them into window
  entries. The decoder, and the stream on disk and in export files, stay as they were.
- *A writer can grind a collision.* Both ends know the same shared set once the difference is known. The sender checks
  that a prefix is unique in it, and otherwise sends the literal, so there is no fallback to get wrong.

| Option | Bytes for a key's first post | Outcome |
| --- | --- | --- |
| References to the proofs and the parent only | 104 to 112, by arithmetic | Kept for a key that has no shared post |
| **A reference to the key's previous post, for all five author fields** | 92 to 95 | 81 to 85 for 40,000 posts from 16,000 keys, from 129 |
| A message of its own for the references | The same | Not built: outside the window, it would let a peer pin memory without limit |

An opener's unconfirmed posts go out before there is a shared set. They now wait one round trip if they have more than 8
authors, which a device's own posts do not.

### Lists

Lists are never inherited from an earlier post, although that would save bytes on repeated links: 70 bytes could then expand to
4,096 links.

## Forgeries in a batch

A failed batch does not say which signature is bad. Bisection, which was not built, verifies a batch full of forgeries once
for each of its ten levels. Instead, one pseudorandom signature is verified first, and a failed batch is searched in
groups of at most half the current run of valid signatures.

| µs a post | AVX2 | AVX-512 IFMA |
| --- | --- | --- |
| single | 72–75 | 34–46 |
| batch of 1,024 | 25–26 | 13–19 |
| with 1 forgery | 68 | 35–49 |
| with every 24th forged, the worst pattern tried | 110–113 | 54–74 |
| with all forged | 73–75 | 34–44 |

These are two runs each on a loaded AMD EPYC VM. In each run, a batch of forgeries cost the same as single verification, and
the worst pattern 1.5 to 1.6 times that.

The batch coefficients come from a hash of the batch, not from the operating system, so that the core needs no source of randomness.

## The AVX-512 backend

curve25519-dalek 5.1.1 compiles its IFMA backend only if the target has that feature or a `--cfg` asks for it. With the
`--cfg` it still checks the CPU at run time. A dependent crate cannot set that flag, and `rustflags` in a profile is
unstable, so it lives in `.cargo/config.toml`, which `cargo install --git` does not read. Signing does not use that backend.

The only inputs of its build script are that flag and the target's features; it has no Cargo feature for it. A `[patch]`
with a copy of the crate would work for `--git`, but forks the signature library to change one line. Compiling for IFMA
would crash on other CPUs. So such a build stays at AVX2, its relay logs a warning, and the docs give a command with
`RUSTFLAGS`, whose binary was checked for the IFMA code.
