# recovery_notice_empties_feed_list

**Found by** a model that tested the clients.

**Symptom.** After a recovery without a network, the advised `device notify` removed all earlier feeds from the feed
list, on every later device too. So did an offline revocation with that command, for the follows that had not arrived.

**Cause.** The command also signed a notice in the feed list, of which the device had only the root. All of the old
keys' entries were concurrent with that notice, and were ignored.

**Fix.** A forced notice leaves out the feed lists, which get theirs once they are current. A person without relays and
with one list is the exception, since that list never becomes current. For lists that have such a notice already,
`doctor --repair` follows the stored feeds that only ignored entries name, if the person has a role there.

**Cost.** Until the device reaches a relay, a thief's entries that reach it through another device count. The feed
list's link to the revocation still goes out at once.

**Test.** `tests/cases/keys/recovery_notice_empties_feed_list.py`, and
`offline_key_notices_keep_the_saved_follows_of_the_revoked_key`.
