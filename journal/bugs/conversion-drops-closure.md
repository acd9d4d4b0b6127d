# conversion_drops_closure

**Found by** a model that tested the previous fixes.

**Symptom.** After the conversion of a conversation that its recipient had unfollowed, messages reached nobody.

**Cause.** The sender looked for closures only in the successor.

**Fix.** Closures are read from both tangles. One that is only in the predecessor has seen no message of the successor, and its
request names the predecessor.

**Test.** The case of this name, and `a_closure_applies_to_both_tangles_of_a_converted_conversation`.
