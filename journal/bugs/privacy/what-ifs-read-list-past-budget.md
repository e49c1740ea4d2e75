# Repeated what-ifs read most of a list within the budget

Status: partly fixed.

Found by the `saves` tester (a model).

**Symptom.** With nested `forbidden` ranges, padded with unused channels, four what-ifs read 19 of 30 channels, and `get disclosure` said 8 or 9.

**Cause.** A constraint that shows one of several channels was charged for the lowest of them. That channel was then free in every later what-if.

**Fix.** Such an answer is charged for a channel that the budget does not have yet. The script now reads 5 channels, and 6 are counted.

**Open.** A constraint that also excludes the channel in force still costs only an answer, so nested ranges around that channel show one more channel for each answer. Charging it would make an ordinary what-if with a wide separation undecided beside any list of up to four channels.

**Test.** `test_each_answer_that_shows_an_unnamed_channel_is_charged_for_another`, and the expected failure after it.
