# carried_files_starve_other_receipts

**Found by** a model that tested b7b6e7b, which makes `sync` wait for carried receipts.

**Symptom.** The newest post of each of several carried feeds has a file that the carrier lacks. With two such feeds, every `sync` takes
15 s, where it took under 0.1 s. With six, three syncs brought back no receipt for the texts before the files.

**Cause.** Requests run one at a time, and such a head gets no answer for 3 s. Only then does the courier ask by name, and it forgets
that when the process ends. We kept b7b6e7b, since without it a slow link lost the receipts of any feed.

**Fix.** The courier knows which posts lack content on its own device. It also names the parents of such a head, and stops waiting once two
relays have confirmed all other posts. The repeated requests for the rest yield to other feeds. This needs no stored state.

**Tests.** `missing_files_delay_no_carried_receipt`, and `tests/cases/local-network/carried_files_starve_other_receipts.py`.
