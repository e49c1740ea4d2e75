# An outdated refutation keeps a swap refuted

- **Found by:** a model.
- **Symptom:** Both halves of a swap are refuted, one because of the band plan. That owner goes offline, and the plan gains the channel. The other stays `unsatisfiable`, and not `blocked`, until the owner returns.
- **Cause:** The unchecked proof of an offline owner stays, and `find_refuted` lets the other proof stand on it.
- **Fix:** No new refutation rests on an unchecked proof, directly or through a pending relaxation. If the member that has to check it is offline, such a refutation stays only for owners that are offline too. The other half is `blocked`, and names the offline owner.
- **Test:** `tests/core/test_outdated_proofs.py::test_added_channel_ends_the_refutation_of_a_swap_with_an_offline_owner`
