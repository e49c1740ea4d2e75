# Review of the tests that the recovery redesign deleted or rewrote

Status: done. The judgements are model-labelled. The reviewer wrote the checkers and no product code, and did not review its own changes to
`tests/simulator` and `tests/chaos`.

## Method

1. The test functions of c1e11ddb were compared with those of the redesign, by name and by assertion. Of 1,846, 303 names were gone, and 57 had lost or changed an assertion.
2. The 744 cases of the deleted functions that use the simulated cooperative were run against the new core. A shim mapped their faults to the new helpers, and their own assertions
   were only logged. Each run was then healed, and judged by the checkers. All ran twice: with the recovery key and failovers, and without the key and with cold starts.
3. The violations were read, and so were up to three failed assertions of each function, apart from those about removed fields and listings.

Of the 744, 152 cannot be judged in this way, because they patch removed code or edit stored rows. Another 22 stop at a removed name or at their own `pytest.fail`.

## Findings

| Finding | Outcome |
| --- | --- |
| A silently old store acknowledges a withdrawal before its first update, and is then frozen. An old file, or one without `accepted`, regains the consent without a prompt. | Fixed: such a draft is only advice. `simulator/test_sweep.py` has the script. |
| Numbers 41, 49, 50 and 61 had no test of their new outcome. | Added to `recovery/test_interleavings.py`. |
| Seven deleted tests asserted promises that no other test did: a paused process, a neighbour that stays `solved`, a restart after a replacement, a returning registry, a lock on an old store, no endless repair, and the delay of a failover. | Restored there. All pass. |
| Two deleted tests kept accepted terms through an upgrade. | Restored in `recovery/test_upgraded_terms.py`. Both pass. |
| No test had a local what-if name an unverified link. | Restored in `product/test_frozen_agent.py`. It passes. |
| A used token enrolled a second key after the coordinator's directory was copied back. The test of that had been weakened. | Found by the port of the reproduction scripts, and fixed. The strict test is back. |

## Where 0.7.0 promises less than 0.6.0's tests did

| Case | 0.6.0 | Now |
| --- | --- | --- |
| A store goes back silently with the registry, past the removal of a whole link. | The neighbour's date of the removal revealed it in some cases. | E2: the cell is shared again. `test_exclusions.py` asserts that. |
| Both ends lose their disks, and the registry goes back to before an acceptance. | The accepted terms of a constraint that was edited since kept binding. | X3: the constraint is unbound, and its result says so. |
| The coordinator's clock was wrong, and its disk is lost. | Epoch numbers grew. | E3 and X5: they grow from the first witness on. |
| A backup meets a restored registry, or a member has no key. | It often recovered without its operator. | It is frozen until its operator confirms a document. |
| An agent misses two cold starts. | It answered for the epochs between them. | They are 404. |

All five stay. The first three are inside the exclusions, and the fourth is rule R4. For the fifth, an answer that a registry has lost may have let another copy of the
store give a result for those epochs, so any reply but 404 could change an epoch's result (P2). A member that was only `outdated` now has its results.

## The 112 expected failures

The numbers are those of the classification that preceded the design. Names omit `test_`, and paths are below `tests/`.

| Numbers | Classified | Test | Outcome |
| --- | --- | --- | --- |
| 8, 10, 11, 20, 21, 34, 40, 42, 44, 46, 63, 99 | fixed | The same name | Passes. 21 lists the name after a cold start. |
| 16 | fixed | recovery: `record_has_the_decision_on_a_deferred_link` | As classified |
| 17, 65 | fixed | recovery: `store_from_before_the_first_epoch_undoes_no_decision` | As classified |
| 25 | fixed | core: `neighbour_gets_nothing_that_opens_the_record` | As classified |
| 26 | fixed | recovery: `record_has_the_acceptances_whatever_the_neighbour_has_lost` | As classified |
| 27, 66 | fixed | recovery: `decision_that_no_copy_has_is_confirmed_with_the_name_of_the_offline_neighbour` | The operator is asked. |
| 28 | fixed | recovery: `complete_backup_beside_a_restored_registry_gives_no_result_until_it_is_confirmed` | As classified |
| 29 | fixed | recovery: `failover_lists_no_offline_member`, `member_that_lists_an_offline_neighbour_has_the_first_epochs_of_the_last_leader` | Fixed for failovers. Epochs between two missed cold starts are 404. |
| 36-38 | fixed | recovery: `record_has_the_earlier_terms` | As classified. The old cases pass on the shim too. |
| 51-53 | fixed | recovery: `withdrawn_consent_moves_no_cell_behind_a_refuted_replacement` | As classified |
| 64 | fixed | recovery: `acceptance_that_was_saved_without_a_coordinator_does_not_return_after_its_withdrawal` | As classified |
| 68-71, 76, 77, 79, 81, 83, 85, 87, 89 | fixed | recovery: `intact_member_is_not_frozen_beside_a_neighbour_that_lost_their_link` | As classified. It has no upgraded neighbour, because no absence is evidence now. |
| 96, 97 | fixed | product: `withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` | As classified |
| 100 | fixed | product: `withdrawal_from_an_unreported_neighbour_needs_confirmation` | As classified |
| 12, 30, 54-58, 67 | removed | coordinator: `test_versions.py` | An earlier release gets no session. |
| 90, 91 | removed | recovery: `recovery_that_relied_on_copies_becomes_a_freeze` | As classified |
| 19 | by design | core: `end_of_standing_consent_beside_an_acceptance_waits_for_an_unverified_link` | As classified |
| 41 | by design | recovery: `link_stays_unverified_while_a_refuted_edit_hides_the_replacement` | Added |
| 49, 50 | by design | recovery: `confirmed_backup_is_solved_beside_a_restored_member_without_a_state` | Added |
| 73, 75, 78, 80, 82, 84, 86, 88 | by design | As 28, and `old_file_undoes_a_lost_decision_only_if_it_is_forced` | As classified |
| 94 | by design | product: `exact_export_on_an_old_disk_after_a_lost_registry_is_confirmed_once` | As classified |
| 1 | impossible | agent: `flipped_unused_channel_is_refused_unless_no_copy_shows_it` | Asserts what happens |
| 3-5, 7 | impossible | coordinator: `token_for_a_name_that_only_offline_disks_knew_ends...`, `only_a_copied_directory...`, `revoked_key_has_no_session_once...`, `first_witness_of_a_lost_fast_clock...` | Assert the correction by a witness |
| 18, 31-33, 35, 39, 59, 72, 74 | impossible | recovery: `test_exclusions.py` | Assert what happens |
| 61 | impossible | recovery: `private_cell_whose_withdrawn_channel_is_lost_blocks_a_neighbour...` | Added |
| 2, 6, 9, 15, 43, 60, 92, 95, 98 | separate | The same name | Passes |
| 93 | separate | model: `decimal_comma_below_the_vhf_band_is_refused_without_a_band_plan` | Passes |
| 112 | separate | simulator: `terms_outlast_two_losses_while_the_neighbour_is_offline` | Passes |
| 45 | separate | recovery: `contradiction_through_a_frozen_cell_is_refuted_and_stays_so_after_the_replacement` | Passes |
| 47 | separate | The same name | Passes since held saves were added. |
| 13 | unrelated | The same name | Passes |
| 14, 22-24, 48, 62, 101-111 | unrelated | The same name | Still expected failures |
