# busy_tab_erases_next_draft (open)

**Found by** a model that tested the page's drafts.

**Symptom.** A tab sends the shared draft, and the person types another. A tab that was busy then handles a Send for its outdated copy. No
post repeats, but the new draft is gone in all tabs.

**Cause**, by reading. `#queuePost` removes the draft's record before the tab has had the storage events that replace its copy.

**Left to try.** The tab that has the newer draft could write it again when a removal names an earlier `draftId`.

**Test.** The case of this name, an expected failure.
