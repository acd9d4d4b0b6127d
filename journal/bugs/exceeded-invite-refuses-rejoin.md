# exceeded_invite_refuses_rejoin

**Found by** a model that tested the fixes of invites.

**Symptom.** A partition has put an invite at 2 of 1 uses. Its remaining member leaves, and gets `invite_used_up` on each attempt to return.

**Causes.** The admin subtracted only the requester's own use, and still counted the revoked one of the other person. And the other side's
notice that the invite is used up stays at the relays, without the requester's exemption.

**Fix.** Against someone who returns, an admin counts only the uses that precede their first grant or still give a role. The check for excess uses
also goes by the first grant, or it would revoke the new one. A device that has joined with an invite ignores that invite's used-up notices.

**Cost.** Such a device gets that refusal only once an admin is online.

**Tests.** `tests/cases/joins/exceeded_invite_refuses_rejoin.py`, and `tests/device/invites/excess_uses.rs`.

For the person's other devices, see [stale_notice_refuses_other_device](stale-notice-refuses-other-device.md).
