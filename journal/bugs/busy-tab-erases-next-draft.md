# busy_tab_erases_next_draft

**Found by** a model that tested the page's drafts.

**Symptom.** A tab sends the shared draft, and the person types another. A tab that was busy then handles a Send for its outdated copy. No
post repeats, but the new draft is gone in all tabs.

**Cause**, by reading. `#queuePost` removes the draft's record before the tab has had the storage events that replace its copy.

**Tried and undone.** The busy tab still gets the events of the writes that it has replaced. It stored the last event's value again, if
the stored value was still the one that its Send wrote. That passed the test. But every Send stores the same value, so a busy tab took
another's Send for its own, and erased the characters typed next: "113 kg" was published as "3 kg". That is worse, and
`tests/cases/page/busy_tab_overwrites_typed_draft.py` guards against it. Another attempt must identify a write by a unique token.

**Rejected.** Restoring in the tab that has the newer draft. It may have closed, and a frozen third tab would restore the draft again later.

**Fix.** [Each draft ID has its own record](../draft-storage.md), and a removal covers only the version that its tab has seen.

**Test.** The case of this name.
