# After each change of leader, a blocked change showed its neighbours new channels

Found in the list of known bugs, and reproduced in process by a model.

**Symptom.** Eight operators had a change blocked by an offline member. Without a change of leader, the shown channels did not grow in six minutes, also not beside
unrelated saves. With one each minute, they grew in 12 of 12 random instances (in one from 94 to 363), and in 19 of 19 crowded ones.

**Cause.** A new leader lists every member as online until it has had time to reconnect. The owner took that for its blocker's return, and started an ordinary
search in which the blocker could move. The first guess, the repeated relaxed search, explains only a small part.

**Fix.** For 10 s after a reconnection, a blocker that goes from offline to online stays unreachable until it answers a ping. A first version did that
for every neighbour, so that an acceptance after an outage moved the acceptor, whose declarer seemed offline. That costs one round trip if it has
really returned. The channels now grow in 1 of the 12 instances, by one, and in 3 of the 19 crowded ones.

**Still open.** A new leader lacks the relaxed solution, so that search runs again, and a hard one takes other values. Two attempts to start it from the last solution
failed. In both, each agent kept its part, and ignored conflicts for a second. The first took it in every repetition, and changed none of the 12 results
noticeably. The second took it only if its neighbours' ends were as before, and the crowded instances grew in 4 of 19, against 2 without it: the
agents that only a nogood had reached were never drawn in again. Storing the solution's votes in the registry would end the repetition, and was not tried.

**Test.** `test_new_leader_that_presumes_a_blocker_online_starts_no_search` in `tests/core/test_inference_limits.py`, and beside it the expected failure
`test_hard_relaxed_search_shows_no_new_channels_after_a_change_of_leader`.
