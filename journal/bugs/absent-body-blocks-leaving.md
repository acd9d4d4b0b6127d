# absent_body_blocks_leaving

**Found by** a model that tested texts, keys and permissions.

**Symptom.** One post whose file never reached a relay kept the whole feed on the disk of each member who left it.

**Cause.** A relay that lacks any body signs only for the named posts. The device cancelled the deletion at such a
receipt.

**Fix.** The device then asks for receipts for every entry, 1,024 at a time. After an upload, an entry that it holds
only in part needs none if it has a descendant, whose receipts cover its header.

**Cost.** Leaving such a feed takes a request of 64 bytes for each post. The bytes of an incomplete entry are confirmed
by one home, not three. An incomplete head still keeps the feed.

**Test.** `tests/cases/joins/absent_body_blocks_leaving.py`.
