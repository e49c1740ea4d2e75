# A save during an announced withdrawal blocked the event loop

Found by the design review of 0.7.0 (a model).

**Symptom.** With 50 cells, 30 channels and 913 rules, a save blocked its process for 4.3 s, and the coordinator disconnected every co-hosted operator.

**Cause.** `submit_edit` ran up to four whole SAT solves to see whether the save needs an announced channel.

**Fix.** `AnnouncementCheck` holds copies of its inputs. The writer solves it in a thread, and repeats that if a commit has changed the inputs.
`submit_edit` then only reads the answer. A smaller budget was no option: an unknown answer admits the save, whose refutation tells the coordinator
about an announced channel.

**Still open.** `model.restrictions` and `ObservationFollower` solve within a step when a withdrawal or a cut-over starts. `CommittedState.get_index`
needs that answer at once, from dozens of callers. `test_private_cells_are_moved_into_a_band_plan_in_slices` shows it.

**Test.** `tests/product/test_announcement_check.py`.
