# An absent home, a new disk and a restart block currentness (open)

Found by a model that tested the core. One home is absent, and a second is wiped while the third restarts. Their feeds are not
current until the first is suspended, returns or is removed.

The restarted home needs a second complete one, and the empty one needs a current voucher. A relay that ran throughout could
attest that the absent home has not run meanwhile. That was not built.

`tests/cases/absent_wiped_added_block_currentness.py` is the expected failure.
