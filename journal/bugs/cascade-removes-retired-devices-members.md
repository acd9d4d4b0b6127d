# cascade_removes_retired_devices_members

**Found by** a model that tested the clients.

**Symptom.** A thief granted members the roles that they had, and `--cascade` removed them, because the device that had added them was
retired. After a recovery, that holds for every member whom the person has added.

**Cause.** The fix of [late_cascade_spares_doubly_added_member](late-cascade-spares-doubly-added-member.md) let no revoked issuer's grant
spare a member from the command.

**Fix.** Such a grant spares the member if it precedes the subject's, and none of the device's stored cascades covers it.

**Cost.** Only a device's own cascades are known to it. If a continued cascade on one device spares someone for a second thief's later grant,
a cascade against that thief on another device spares them too. Repeating either command on the first device removes them.

**Tests.** `tests/cases/cascades/cascade_removes_retired_devices_members.py`, which its finder saw fail before the fix, and
`a_retired_keys_earlier_grant_spares_a_member_unless_that_key_had_a_cascade`.
