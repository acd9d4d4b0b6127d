# The first page of a long encrypted feed, in format 1

## The problem

A new member of a feed with a million posts and 4,226 epochs received 265 to 272 MB before its first page, of which 122 MB were headers. One page
request took 14 to 35 s. The aged benchmarks showed neither, because their histories were plaintext and had no epochs.

## The benchmarks

`bench pairing` and `bench aged-device` now generate encrypted feeds. Members are replaced, and replace keys, which gives about 4,400 epochs for a million
posts. The real devices get real envelopes, and the other members random bytes of that size. With `--new-member`, only the last epoch is sealed
to the device. The generated identity logs have keys and revocations, but no identity epochs or profiles, so they are smaller than real ones.

## The changes

| Change | Cause | What it affects |
| --- | --- | --- |
| An opened page fetches only its own bodies until the peer's `Synced` | While any fetch existed, each new commit joined it, and so kept it alive | The bytes before the page |
| A scan of key posts yields the node's thread after 128 posts, gaps or links, and continues where it stopped | It opened the whole chain in one call. After a parked read it also tried every gap again from the start | The longest request |

Both were measured in one build. The scan transfers nothing, so the bytes are the first change's gain alone. The second one's gain is not isolated.

`bench pairing --new-member`, in the dev profile on a machine with a load of about 100 on 32 cores. Both builds ran at the same time. Trust the bytes, and
take the times as indications.

| Link, posts | Build | Before the page, MB | Page, s | Longest page request, ms | Current, s |
| --- | --- | --- | --- | --- | --- |
| good, 100,000 | Before | 22.8, 20.8, 22.3 | 9.7, 10.2, 12.6 | 179, 357, 207 | 12.2, 12.7, 14.8 |
| | After | 12.6, 12.2, 12.2 | 4.9, 6.3, 9.0 | 104, 163, 230 | 9.2, 12.1, 13.9 |
| good, 400,000 | Before | 95.9 | 31.3 | 875 | 42.9 |
| | After | 48.6 | 20.4 | 334 | 43.7 |
| busy, 100,000, opened after 10 s | Before | 15.0 | 40.8, of which pairing took 12.4 | 103 | 75.1 |
| | After | 13.0 | 29.6, of which pairing took 4.2 | 122 | 71.5 |

## What is open

- On the busy link the page followed the small feeds after 24.5 s, about 1.25 times the headers' transfer time. The target is 1.2.
- An own post was saved in 347 ms in the median meanwhile, and 425 ms before. The target is 150 ms.
- A request includes its waits for other steps, so the table does not show how long the node's thread is held. The 35 s did not occur at these sizes.
  A page still waits until the whole chain is open, and a rotation for 2,000 members still holds the thread for about 276 ms.
- The open feed gets no priority over other feeds' headers, and the bytes that the device writes were not reduced.
