# One identity across apps

## The problem

A web app on another origin could sign in only as a full device, or with the 24 words. An app token got 403 `foreign_origin`, and needs a
daemon, which a phone lacks. A rota's entries showed as raw JSON under the person's own name.

The lower layers already had keys of level `app`, scopes, and epochs for a paired app. No interface reached them, and pairing starts on the wrong side:
the person would pick feeds first, and then carry a code to the app.

## Who starts

| Option | Result |
| --- | --- |
| The phone makes the app's key, and seals it to the app | One message, and the two never need to run together. But the key has then been on two machines |
| The app signs its consent in the request | The consent covers the identity, the issuing key and the scope, which the person has not chosen yet. Format 1's verdicts are final |
| An iframe of the community's app answers the app's calls | No key at all, but browsers partition an iframe's storage, and the app would not work on another machine |
| **The request names a mailbox, the approval puts a device invite there, and the app pairs** | Reuses pairing with its retries and tests, and needs nothing new of relays. Both must run at once, for three trips through a relay |

The relay sees the mailbox and, from the handshake, the app's key. So an offer must contain the request's secret, or a relay could sign the app in as someone else.

The request names no origin. A QR code cannot prove one, and showing an unproven origin would look like a check. The dialog says that the app "calls itself" so,
shows a code, and selects no feed.

## Typed data

| Option | A device of 90e0eba8 shows | Why not, or why |
| --- | --- | --- |
| JSON in the text | The JSON | The problem |
| An attachment of a special media type | The text, and a file | Files are fetched on demand: a round trip for each post, and none offline |
| An addressed part beside a text body | The text | Parts are for envelopes. Eviction, erasure and receipts would each need a new case |
| **A prefix of the body, as for attachments** | "cannot show this post" | Encryption, erasure and repair apply unchanged. Only the fallback is lost on that release |

Data may nest 32 times. A response has it a few levels down, and `serde_json` refuses 128, so one post of depth 127 would have broken `tangle log` for every reader.

## Found on the way

A device whose own key is an app key signed hidings and deletions of others' posts, which every peer then ignored. The check looked only for an app token.
