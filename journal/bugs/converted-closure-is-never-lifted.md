# converted_closure_is_never_lifted

**Found by** a model that tested the previous fixes.

**Symptom.** A converted conversation stayed shown as ended after its other person wrote again.

**Cause.** A message lifted the closures in its causal past, and a message of format 2 has no annotation there.

**Fix.** In format 2 the device signs a dismissal of its closures with the message. Comparing the display order instead would let
a concurrent message lift a closure without the follow, which loses later messages.

**Test.** The case of this name, and `a_closure_applies_to_both_tangles_of_a_converted_conversation`.
