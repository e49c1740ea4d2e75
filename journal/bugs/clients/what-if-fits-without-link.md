# A what-if took a missing link for missing consent

Found by a model.

**Symptom.** Just after a first document, a what-if left out a constraint that had standing consent, and answered `fits`. The save was unsatisfiable.

**Cause.** A member that named the newcomer earlier creates the link a second later, or when it returns. The newcomer cannot know of it.

**Fix.** If the document names an operator without a link, the agent asks the leader which members name it. It waits up to 3 s for their links, and is otherwise `undecided`. Answering `undecided` for every missing link would have ended previews of all first constraints. Cost: one more read, and a scan of the leader's neighbour lists.

**Test.** `tests/product/test_previews.py::test_missing_link_is_not_taken_for_missing_consent`
