# starved_home_prevents_substitute_copy

**Found by** a model that attacked the exclusion of starved relays, and by a run of 40 relays.

**Symptom.** One home was excluded for starvation, and the other two were killed 7 s apart. The feed was not current until the first was included again.

**Cause.** The excluded home counted as a copy, so the substitute waited 10 s. But an excluded store passes no completeness on. Under the city's load a starved
relay also answers nothing, and a substitute whose fetch from it hung asked no other source.

**Fix.** Only an included home counts as a copy. A relay that is excluded for starvation is the last source, and neither its channels nor its offers hold up
another source or a read. Substitutes fetch only the offers of its listings.

**Cost.** A read can be current without a post that only such a relay has. No save with its receipt counts.

**Tests.** The case. `a_starved_home_that_answers_nothing_holds_up_no_substitute` also passed without the fix, so the hanging fetch is known only from the code.

**Not covered.** Two homes that stop answering together block their tangles until one has adopted the view and sent its listing.
