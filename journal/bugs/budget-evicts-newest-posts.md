# budget_evicts_newest_posts

**Found by** a model that tested clients and apps.

**Promise.** ATT-4.

**Symptom.** After 100 reactions, a budget evicted a feed's newest post, and its unread mention left the notifications.

**Cause.** The budget kept the newest 100 log entries of any kind, and ignored notifications.

**Fix.** It keeps the newest 100 messages, and the text of each unread notification in a feed that is not muted.

**Test.** `tests/cases/clients/budget_evicts_newest_posts.py`, and `a_budget_keeps_the_newest_messages_despite_later_edits_and_older_unread_mentions`.

**Cost.** A budget renders each unread message once before it evicts it. A spared text stays after it is read, until the budget is set again.
