# busy_tab_erases_next_draft

**Found by** a model that tested the page's drafts.

**Symptom.** A tab sends the shared draft, and the person types another. A tab that was busy then handles a Send for its outdated copy. No
post repeats, but the new draft is gone in all tabs.

**Cause**, by reading. `#queuePost` removes the draft's record before the tab has had the storage events that replace its copy.

**Fix.** The browser still sends the busy tab the events of the writes that it has replaced. If the last event differs from the stored value,
and that value is still the one that its Send wrote, the tab stores the event's value again. Any later change in that tab ends this.

**Limit.** The other tab shows an empty draft until the busy tab has handled those events. Text that is typed there meanwhile replaces the draft.

**Rejected.** Restoring in the tab that has the newer draft. It may have closed, and a frozen third tab would restore the draft again later.

**Test.** The case of this name. It failed 3 of 3 runs before the fix, and passed 6 of 6 after it.
