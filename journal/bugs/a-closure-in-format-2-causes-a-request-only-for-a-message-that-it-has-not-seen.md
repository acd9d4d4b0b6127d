# a_closure_in_format_2_causes_a_request_only_for_a_message_that_it_has_not_seen

**Found by** a model that read the code of closures.

**Symptom.** In a converted conversation, a message that was written offline while its recipient unfollowed reached nobody.

**Cause.** An annotation of format 2 has no messages in its past, so the sender took the order of its own log for what the closure
had seen.

**Fix.** A closure comes with a dismissal of the last message of format 2 of each of the other person's keys. The display order
would not do: the offline message can be the earlier one. The predecessor's closure has them too. The first fix of
[conversion_drops_closure](conversion-drops-closure.md) caused a needless request whenever that closure arrived first.

**Test.** The Rust test of this name.

**Cost.** A closure of format 2 without those dismissals causes one request for messages that its signer had.
