# A hung home and a new disk block currentness (a limit)

**With the [fleet log](../fleet-log.md).** The wait is now needed only if the disk is lost before the hung home is excluded, which takes 2 s. [relays.md](../../docs/relays.md#currentness) states the limit. The rest of this file describes the inference before the log.

Found by a model that tested the core. If one home hangs and a second is wiped within 3 s, the third does not vouch for them, and
their feeds are not current until the first returns or is removed.

The third home cannot tell this from a cut behind which the two saved a post. It could if a relay announced that it is about to
sign receipts.

`tests/cases/fleet/hung_home_and_new_disk_block_currentness.py` is the expected failure.

That announcement was not built: it would help only an idle fleet, since a busy
relay is always about to sign a receipt. A home that falls silent while another is absent has the same wait after a new disk
([why](unseen-return-claims-current.md)).
