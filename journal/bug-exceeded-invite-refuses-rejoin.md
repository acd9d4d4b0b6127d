# exceeded_invite_refuses_rejoin (open)

**Found by** a model that tested the fixes of invites.

**Symptom.** A partition has put an invite at 2 of 1 uses. Its remaining member leaves, and gets `invite_used_up` on each attempt to return.

**Cause.** The admin subtracts only the requester's own use, and still counts the revoked one of the other person.

**Left to try.** Ignoring revoked excess uses both there and in `excess_uses.rs`, which would otherwise revoke the new grant.

**Test.** `tests/cases/exceeded_invite_refuses_rejoin.py`, which is expected to fail.
