# The rules beside Secure Scuttlebutt, PZP, UCAN and Matrix

**Question.** Four systems already authorize writes without a central order. Does one of them keep our promises: equal
verdicts on all peers, no shown post ever hidden, and a revoked key that cannot follow the feed?

Each column comes from the documents under [Sources](#sources). "Not specified" means not in those documents.

| | SSB tangles | PZP | UCAN | Matrix | tangle |
| --- | --- | --- | --- | --- | --- |
| Several keys for one person | Not specified | An account tangle adds and deletes keys, each with powers | Chains of delegations | Not in the room rules, which name users | An identity log with four key levels |
| Who may write to a shared graph | Each application defines its candidates and recipe | A feed belongs to one account | The holder of an unbroken chain | Membership and power levels | Roles, granted in the feed |
| A write is judged against | The recipe | The account as of the `accountTips` that the message names | The revocations that the validator has seen | Its auth events, the state before it, and the present state | Its causal past |
| Concurrent changes of authority | Not specified | Not specified; the code applies adds and deletes in sequence | Revocations form a grow-only set | State resolution sorts the conflicting events and checks them again | Revocations form a grow-only set; R1 to R4 |
| A revoked key writes on old history | Not specified | Judged by the old tips that it names | Refused once the revocation is known | Valid, but "soft failed": kept from clients by the servers that already know the ban | Valid, shown and labelled |
| Parents | Should be all known tips | All tips, and a lipmaa link | No graph | Should be all events without a child | About 8 heads; all for a revocation |

## What we took, and where we differ

**SSB** gives the shape: one root, hashes of earlier messages, and a topological order for display. It leaves
authorization and the linear order to each application. Naming every tip would make a post 64 kB at 2,000 heads, so only
our revocations do that.

**PZP** is the closest: an account tangle, a consent signature from each added key, and messages that name account
tips. In pzp-db 1.0.4, `getSigkeysInAccount` replays the account up to the tips that the message itself names, for every
message. As we read it, a deleted key can name tips from before its deletion and still take new feed messages as
parents. We close that by making links part of the causal past: once any ancestor links the revocation, the key is
rejected. We also add a key that cannot be revoked, so that a contest between two devices has an end.

**UCAN** has the proof chain, irreversible revocations, and the rule that an issuer anywhere along a chain may revoke.
That rule is our seniority. A UCAN validator ignores a delegation once its revocation is in the local store, so the
answer for one write depends on when it is checked. That suits a server which acts once, but two replicas would
disagree for good. Revoking a delegation also breaks every chain through it; R3 keeps the grants that the revocation had
seen, so that retiring a phone does not remove the laptop that it linked.

**Matrix** meets the same limit and says so: an event that evades a ban cannot be told from one that was delayed. It
hides such events on the servers that saw the ban first, so users of different servers can see different timelines. We
show them everywhere, with a label that is a function of the valid posts, and bound them with the relays' drain window.
State resolution can drop a state event that had been in effect, and it runs at merges with conflicts. Our rules never
void a revocation, which makes a merge a set union ([authorization.md](authorization.md)). The price is in the known
limits: Matrix's ordering lets a higher power level beat a backdated removal, while here a removed admin can still
cancel older grants, and the owner must restore them.

## Sources

- SSB: [SIP 009, Tangles](https://github.com/ssbc/sips/blob/1979f2b19cccc90b423f6d25723e388a55f4d543/009.md).
- PZP, under its earlier name: [protospec.md, Msg V3](https://github.com/staltz/ppppp-db/blob/153e75da8ec58285b5167e68252f646ccf852535/protospec.md);
  and `README.md` and `lib/index.js` of the package `pzp-db` 1.0.4. We read this code and did not run it.
- UCAN: [Revocation Specification 1.0.0-rc.1](https://github.com/ucan-wg/revocation/blob/79ab4beaf67808075d6d009b65eb735e5f5038f7/README.md), sections 2 and 3.
- Matrix: [Server-Server API](https://github.com/matrix-org/matrix-spec/blob/0200657422dc5edcddd9cabcfa14b37b097fb452/content/server-server-api.md),
  "PDUs" to "Soft failure"; and [state resolution version 2](https://github.com/matrix-org/matrix-spec/blob/00e225b662c51ba563ec6d776772d82f4cf0be91/content/rooms/fragments/v2-state-res.md).
