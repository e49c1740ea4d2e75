# The reproduction scripts against shared records and clearance

Status: done, with one script that has no replacement as strict. The judgements are model-labelled, by a tester that wrote neither redesign.

Two sets of scripts each showed one bug on real processes: 139 in a shared collection outside the repository, and 170 in `scripts/reproductions/history`. They were
run once against the redesigned code, up to nine at a time on three cores. A script that stopped before its check was copied, adapted just enough to reach
that check, and run again. The two scripts of `search/` that the stress test of 0.6.0 names, and those in `stress/`, were not run.
The shared scripts outside `search/` were run again after the fixes below, with held saves. The project's own were run only before held saves.

| Set | ok unchanged | Replaced | No replacement as strict |
| --- | ---: | ---: | ---: |
| The shared scripts, 137 run | 112 | 24 | 1 |

Of the project's own 170, 135 were ok at once, 2 showed regressions, and 13 were ok after an adaptation. The other 20 expect what the redesign
refuses or excludes. Only the shared function that starts `watch` and the one that upgrades were changed for that first run.

## Regressions

The whole suite passed with each of the first four. In 1 and 2, the script stopped at an earlier step, so only its adapted copy showed the bug.

1. A coordinator's directory that was restored from a file copy accepted a used token, and the real member was then told `revoked`. The redesign had dropped the
   detection of a copy. It is back, and only drops the open invitations. `cluster/used-token-after-directory-restore` is then ok unchanged.
2. After a disk was lost during an upgrade from 0.3.0, a confirmed file moved onto the channel of an offline neighbour, which no prompt named.
   [Its entry](../bugs/recovery/lost-disk-during-upgrade-wrong-solved.md) has the fix.
3. [A backup of 0.5.0 that resumed](../bugs/consent/resuming-backup-lacks-earlier-terms.md) unbound the terms that a neighbour had accepted.
4. Revision numbers restarted after a restore of the registry, although the replica's copy had the last one. A report keeps a revision's original date, and the leader
   ignored copies that were dated before its last epoch. It now compares them only with the revision that it knows.
5. `unenforced` listed a constraint twice if it was both unbound and excluded. The load script's events showed this, and 0.6.0 may have done the same.

6. The upgrade from 0.3.0 dropped the acceptances that a neighbour held for a member with a lost disk. `migration/returned_consent.py` now finishes that recovery, and
   `tools/upgrade-drops-lost-consent` is ok unchanged.

## Shared scripts without a replacement as strict

| Script | Outcome | Why it stays | Nearest test |
| --- | --- | --- | --- |
| `leads/epoch-repeats-after-clock-correction` | `BUG`. After a start with a clock that is an hour ahead, a lost disk and a restore, epoch numbers go back and repeat until a witness connects. Its checks of the channels pass. | Exclusion E3. 0.6.0 passed by a lead of 10^12 after each restore, but a later snapshot then took the epochs back without any wrong clock. | `coordinator/test_epoch_numbers.py::test_first_witness_of_a_lost_fast_clock_raises_the_epochs_for_good` |

## Replaced shared scripts

Each adapted copy was ok. The tests are below `tests/`.

| Script | Why it stops | The adapted copy | Test |
| --- | --- | --- | --- |
| `clients/band-plan-stale-after-full-disk` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_plan_that_a_full_disk_refused_is_used_and_saved_later` |
| `clients/watch-catch-up-never-latest` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_restart_goes_straight_to_the_latest_channels` |
| `clients/watch-misses-enforcement-while-refuted` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_unbound_constraint_is_delivered_whatever_the_saved_revision` |
| `clients/watch-orphan-command-reorders` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_command_of_a_stopped_watch_ends_before_the_next_run` |
| `clients/watch-silent-after-revocation` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_leave_withdraws_the_channels` |
| `leads/watch-misses-new-origin` | `watch --exec` needs `--confirm`. | The option. | `product/test_watch.py::test_new_origin_is_delivered_to_a_running_and_to_a_restarted_watch` |
| `clients/watch-enforced-while-blocked` | `watch --exec` needs `--confirm`. Only one may confirm. | The second `watch` has `--no-confirm`. | `product/test_watch.py::test_blocked_save_ends_enforcement_without_an_epoch` |
| `clients/watch-first-change-not-repeated` | `watch --exec` needs `--confirm`. A failed command no longer ends it. | Kills `watch` after the failure, and expects the cell to be switched off. | `product/test_watch.py::test_failed_first_delivery_is_repeated_and_undone` |
| `clients/watch-goes-back-after-failure` | The same. | Kills `watch` after the failure. | `product/test_watch.py::test_cell_of_a_failed_run_is_listed_until_it_is_confirmed`, `product/test_watch.py::test_restart_goes_straight_to_the_latest_channels` |
| `clients/history-lost-by-others-refutations` | `watch --exec` needs `--confirm`. A command gets no catch-up. | Expects every change from `watch --after`, and only the latest at the command. | `core/test_verdict_history.py::test_every_epoch_keeps_its_result_through_many_refutations_and_a_restart`, `product/test_feeds.py::test_state_file_resumes_the_printed_changes_across_restarts` |
| `clients/withdrawal-not-in-force-exits-0` | It waits for the move that a withdrawal now blocks. | Expects the warning, and that the cell stays. | `product/test_write_guards.py::test_withdrawal_behind_a_refuted_revision_exits_with_4`, `core/test_pinned_withdrawals.py::test_change_that_needs_the_cell_is_blocked_until_the_withdrawal_commits` |
| `core/mirrored-withdrawal-not-reported` | The same, and an independent withdrawal now comes into force beside a refuted save. | The same, and the refuted save edits that constraint. | `product/test_write_guards.py::test_withdrawal_behind_a_refuted_revision_exits_with_4` |
| `core/listing-hides-binding-terms` | An independent acceptance now comes into force beside a refuted save. | The acceptance is part of the refuted save. | `product/test_binding_listings.py::test_both_ends_list_the_terms_that_bind_behind_a_refuted_acceptance` |
| `core/revert-saves-refuted-deferral` | `BUG`: it expects that an independent save stays out of force beside a refuted one. | Expects only that the refuted constraint is in neither document in force. | `core/test_completion.py::test_document_in_force_lacks_only_the_refuted_deferred_constraint` |
| `files/validate-false-contradiction` | A bare distance beside frequencies is refused. | The column is `distance (channels)`. | `product/test_validate_without_plan.py::test_assumed_unit_causes_no_contradiction` |
| `privacy/malformed-what-if-frame-crashes-core` | It announces protocol 5, and an old peer is refused. | Announces protocol 7. | `core/test_malformed_attempts.py::test_frame_with_impossible_initiators_does_not_stop_its_receiver` |
| `tools/copied-registry-accepts-used-token` | It waits for the deleted file `last-epoch`. Behind that was regression 1. | Does not wait for that file. | `coordinator/test_enrolment.py::test_copied_directory_refuses_a_used_token` |
| `tools/lost-disk-during-upgrade-wrong-solved` | A replacement without the key needs `--force`. Behind that was regression 2. | Passes `--force`, and repeats the refused write once the neighbour is back. | `recovery/test_conversion.py::test_lost_member_protects_an_offline_neighbour_that_the_registry_cannot_name` |
| `tools/lost-disk-retunes-shared-cell` | A replacement without the key needs `--force`. | The option. | `core/test_needless_retuning.py::test_shared_cell_regains_its_channel_after_a_lost_disk` |
| `tools/private-cell-blocked-after-registry-restore` | Removing a constraint on an unverified neighbour needs `--force`. | The option. | `core/test_offline_participants.py::test_constraint_on_an_offline_member_is_removed_from_an_unverified_link` |
| `tools/old-backup-changes-past-epoch` | The restored backup is frozen. | Checks the past epoch before and after the confirmation. | `recovery/test_conversion.py::test_backup_gives_its_channels_for_no_epoch_whose_vote_it_lacks` |
| `tools/old-backup-drops-consent` | The same. | Confirms a file without `accepted`. | `recovery/test_conversion.py::test_backup_from_before_the_upgrade_resumes_unless_its_conversion_derives_consent`, `recovery/test_lost_consent.py::test_file_without_the_section_takes_the_latest_acceptances` |
| `tools/solved-before-rolled-back-neighbour-answers` | A cold start pins a cell beside an offline member. | Confirms the first, plain restart. | `recovery/test_cold_starts.py::test_member_beside_an_offline_neighbour_stays_protected_until_it_answers_again`, `recovery/test_cold_starts.py::test_restarted_member_is_not_answered_before_its_restarted_neighbour` |
| `tools/incomplete-for-ever-after-restart` | `BUG`, as on 0.6.0. A cold start cannot tell a name that never joined from a lost admission (X4), so the result fails closed. | Runs `confirm-registry`. | `recovery/test_cold_starts.py::test_confirmation_ends_the_listing_of_a_name_that_never_joined`, `core/test_handover.py::test_member_that_shares_a_cell_with_a_non_member_is_solved_after_a_restart` |

## The project's own scripts

All are deleted, and commit 9229f1d0 has them. The test is the one that the bug's entry names, if that still exists. Otherwise it is the test of the same promise,
chosen mostly by its name. An `ok` of a recovery script can mean that the frozen member gave no result at all. The load script and its checker
moved to `scripts/promise_check`.

| Script | Outcome | Test |
| --- | --- | --- |
| `apply-after-detected-unlink-reshares` | ok | `recovery/test_lost_consent.py::test_old_file_shares_no_cell_again_on_a_link_that_was_removed` |
| `apply-after-restore-undoes-withdrawal` | ok with a confirmed replacement | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `apply-hides-refuted-cell-removal` | ok | `product/test_protections.py::test_refuted_replacement_that_removes_a_shared_cell_says_so_each_time` |
| `apply-unshare-after-lost-disk-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` |
| `backup-calls-restored-store-damaged` | ok | `agent/test_unchecked_backup.py::test_restored_store_can_be_backed_up` |
| `backup-of-0-2-0-accepts-later-request` | ok | `recovery/test_conversion.py::test_backup_from_before_the_upgrade_resumes_unless_its_conversion_derives_consent` |
| `backup-of-0-2-0-grants-standing-consent` | ok | `recovery/test_conversion.py::test_backup_from_before_the_upgrade_resumes_unless_its_conversion_derives_consent` |
| `backup-of-0-5-0-unbinds-accepted-terms` | regression 3, fixed | `recovery/test_conversion.py::test_backup_without_a_list_of_earlier_terms_takes_them_from_the_record` |
| `backup-terms-override-returned-acceptance` | ok | `recovery/test_lost_consent.py::test_file_without_the_section_takes_the_latest_acceptances` |
| `band-in-notes-refused` | ok | `model/test_misread_tables.py::test_band_beside_channel_numbers_is_ignored` |
| `band-plan-unconfirmed-after-registry-loss` | ok | `product/test_withdrawn_channels.py::test_withdrawal_is_confirmed_before_any_member_has_returned_to_an_empty_registry` |
| `band-title-refused-beside-wide-band` | a bare distance below a title is refused, by design | `model/test_table_units.py::test_bare_distance_below_any_title_is_refused_under_a_band_plan` |
| `blocked-cell-removal-reports-success` | ok once it expects the pinned cell to stay | `product/test_pending_withdrawals.py::test_withdrawal_behind_a_blocked_revision_says_that_the_consent_still_holds` |
| `bulk-edit-drops-accepted-terms` | ok | `core/test_bulk_edits.py::test_terms_in_force_bind_if_they_are_accepted_during_an_edit` |
| `chinese-title-above-notes-dropped` | ok | `model/test_table_units.py::test_unit_of_distances_is_refused_above_the_notes` |
| `clean-stop-loses-disclosure-counts` | ok | `product/test_disclosure_records.py::test_clean_stop_keeps_the_counts_of_an_open_attempt` |
| `concurrent-searches-exhaust-memory` | ok | `core/test_concurrent_search_memory.py::test_concurrent_searches_stay_within_the_memory_estimate_of_the_document` |
| `copied-new-cooperative-starts-at-level-5` | needs feature levels or mixed releases | `coordinator/test_versions.py::test_old_agent_is_listed_as_outdated_and_keeps_its_channels` |
| `copy-undoes-unshare-beside-own-constraint` | ok | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `cut-off-acceptor-moves` | ok | `core/test_changes_in_an_outage.py::test_acceptance_in_an_outage_moves_the_declarer` |
| `cut-off-apply-on-old-disk-reshares` | ok | `recovery/test_store_age.py::test_save_of_a_rolled_back_store_replaces_no_revision_with_the_same_number` |
| `cut-off-older-export-unbinds` | ok | `product/test_write_guards.py::test_other_accepted_terms_need_confirmation_without_a_coordinator` |
| `dangling-store-link-replaced-by-empty-store` | ok | `product/test_replaced_directory.py::test_link_to_a_missing_store_is_kept` |
| `decimal-comma-step-in-title-dropped` | ok | `model/test_table_units.py::test_bare_distance_below_any_title_is_refused_under_a_band_plan` |
| `delayed-renewal-overwrites-new-key` | ok | `product/test_replaced_directory.py::test_renewal_does_not_overwrite_the_key_of_a_new_enrolment` |
| `deleted-registry-acknowledges-commits` | ok | `coordinator/test_registry_identity.py::test_coordinator_stops_after_its_registry_is_deleted` |
| `edit-after-restore-names-false-loss` | ok with a confirmed replacement | `recovery/test_store_age.py::test_complete_backup_beside_a_restored_registry_gives_no_result_until_it_is_confirmed` |
| `epoch-falls-beside-later-member` | ok | `coordinator/test_epoch_numbers.py::test_epochs_grow_after_a_silent_rollback_to_before_a_lost_disk` |
| `exact-export-stops-after-retuning-accept` | ok | `recovery/test_lost_consent.py::test_latest_file_passes_unasked_only_beside_an_adopted_record` |
| `exact-export-stops-after-upgrade` | ok | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `feature-level-passes-rekeyed-member` | needs feature levels or mixed releases | `coordinator/test_versions.py::test_old_agent_is_listed_as_outdated_and_keeps_its_channels` |
| `forced-apply-stops-as-unconfirmed` | ok | `product/test_replacement_guards.py::test_forced_replacement_stays_confirmed_when_a_neighbour_returns` |
| `get-constraints-omits-constraint-while-cut-off` | ok | `product/test_failed_requests.py::test_listing_without_a_coordinator_is_unconfirmed` |
| `get-sections-hide-lost-revisions` | ok | `product/test_frozen_agent.py::test_every_section_of_an_outdated_document_says_so` |
| `gzip-members-refused` | ok | `product/test_malformed_bodies.py::test_agent_takes_gzip_members_and_raw_deflate` |
| `harmless-titles-refused` | a bare distance below a title is refused, by design | `model/test_table_units.py::test_name_in_a_title_is_no_unit` |
| `header-prefix-read-as-hertz` | ok | `model/test_misread_tables.py::test_header_whose_unit_would_be_lost_is_refused` |
| `host-overwrites-other-cooperatives-files` | ok | `agent/test_host_files.py::test_parent_of_two_cooperatives_is_refused` |
| `hung-disk-keeps-outdated-refutation` | ok | `product/test_hung_disk.py::test_wider_band_plan_ends_a_refutation_beside_a_hung_disk` |
| `idle-agent-forgets-epochs` | ok | `core/test_verdict_history.py::test_idle_agent_has_epochs_from_before_many_refutations` |
| `init-level-locks-out-older-members` | needs feature levels or mixed releases | `coordinator/test_versions.py::test_old_agent_is_listed_as_outdated_and_keeps_its_channels` |
| `init-overwrites-authority-key` | ok | `coordinator/test_used_directory.py::test_directory_without_a_file_of_its_authority_is_kept` |
| `intact-member-told-lost-after-two-registry-losses` | ok | `recovery/test_store_age.py::test_intact_member_is_not_frozen_beside_a_neighbour_that_lost_their_link` |
| `intact-member-told-lost-beside-readmitted-0-5-0` | ok | `recovery/test_store_age.py::test_intact_member_is_not_frozen_beside_a_neighbour_that_lost_their_link` |
| `intact-member-told-lost-beside-recovered-neighbour` | ok | `recovery/test_store_age.py::test_intact_member_is_not_frozen_beside_a_neighbour_that_lost_their_link` |
| `intact-member-unavailable-after-registry-restore` | ok | `coordinator/test_restore.py::test_member_without_a_document_is_available_after_a_restore` |
| `join-beside-replaced-key-refuses-new-key` | ok | `coordinator/test_refusals.py::test_new_key_does_not_inherit_the_refusal_of_a_dial_in_progress` |
| `join-during-dial-refuses-new-key` | ok | `coordinator/test_refusals.py::test_new_key_does_not_inherit_the_refusal_of_a_dial_in_progress` |
| `last-epoch-exported-with-new-unit` | ok | `product/test_past_frequencies.py::test_past_epoch_has_no_frequencies_of_a_later_origin` |
| `leader-that-missed-rotation-start-locks-out` | ok once it accepts the refusal of the second rotation | `coordinator/test_rotation.py::test_rotation_after_a_missed_start_keeps_the_first_successor` |
| `leave-ignores-configured-coordinator` | ok | `coordinator/test_replicas.py::test_agent_with_its_own_addresses_saves_the_published_ones_for_leave` |
| `leave-loses-working-coordinator-address` | ok | `coordinator/test_replicas.py::test_agent_with_its_own_addresses_saves_the_published_ones_for_leave` |
| `leave-revokes-another-operator` | ok | `product/test_operator_selection.py::test_command_refuses_the_directory_of_another_operator` |
| `level-marker-locks-out-after-registry-loss` | needs feature levels or mixed releases | `coordinator/test_versions.py::test_old_agent_is_listed_as_outdated_and_keeps_its_channels` |
| `listing-omits-constraint-while-cut-off` | ok | `product/test_failed_requests.py::test_listing_without_a_coordinator_is_unconfirmed` |
| `local-search-ignores-returned-member` | ok | `core/test_returned_member.py::test_endless_local_solve_restarts_when_a_fixed_member_returns` |
| `lock-at-recovering-0-5-0-agent-retunes` | needs feature levels or mixed releases | `coordinator/test_versions.py::test_old_agent_is_listed_as_outdated_and_keeps_its_channels` |
| `lock-fails-beside-pending-withdrawal` | ok | `product/test_failed_requests.py::test_lock_is_saved_without_a_coordinator_beside_a_pending_withdrawal` |
| `member-without-channels-outside-band-plan` | ok | `product/test_readmission.py::test_member_without_channels_is_not_outside_the_band_plan` |
| `merged-subheader-becomes-cell` | ok | `model/test_misread_tables.py::test_second_row_of_a_merged_header_is_refused` |
| `multiplier-above-header-dropped` | ok | `model/test_table_units.py::test_row_of_units_above_the_header_is_refused` |
| `neighbour-solved-beside-blocked-replacement` | ok with a confirmed replacement | `recovery/test_store_age.py::test_neighbour_reveals_a_store_that_went_back_with_the_registry` |
| `new-commands-fail-on-running-old-agent` | needs feature levels or mixed releases | `product/test_revert.py::test_revert_is_never_sent_without_its_precondition` |
| `new-cooperative-adopts-old-registry` | ok | `coordinator/test_registry_identity.py::test_new_cooperative_leaves_the_registry_of_another_unchanged` |
| `old-disk-copy-undoes-decline` | ok with a confirmed replacement | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `old-disk-gets-no-copies-after-registry-loss` | the replacement needs a confirmation, by design | `product/test_replacement_guards.py::test_exact_export_on_an_old_disk_after_a_lost_registry_is_confirmed_once` |
| `old-disk-reshares-beside-recovered-0-5-0` | exclusion E2 | `recovery/test_exclusions.py::test_e2_store_shares_a_cell_again_if_no_link_remains_to_show_the_withdrawal` |
| `old-disk-undetected-after-coordinator-restart` | ok | `recovery/test_store_age.py::test_registry_names_the_revision_that_a_store_lacks` |
| `old-disk-without-lost-revision-resets-budget` | ok | `core/test_old_disk_disclosure.py::test_old_disk_that_lacks_only_what_ifs_keeps_the_budget` |
| `old-unshare-reported-as-pending` | ok | `product/test_readmission.py::test_intact_store_lists_no_withdrawal_that_was_in_force_before_its_readmission` |
| `older-export-accepts-declined-terms` | ok | `product/test_replacement_guards.py::test_older_export_after_a_loss_accepts_no_declined_terms` |
| `older-export-drops-acceptance-after-both-losses` | ok | `recovery/test_lost_consent.py::test_record_has_the_acceptances_whatever_the_neighbour_has_lost` |
| `older-file-mirrors-again-after-loss` | ok | `product/test_replacement_guards.py::test_older_file_after_a_loss_repeats_no_withdrawn_consent` |
| `older-file-reshares-after-restore` | ok | `product/test_replacement_guards.py::test_older_file_after_a_loss_repeats_no_withdrawn_consent` |
| `older-refusal-drops-acceptance-after-both-losses` | ok | `recovery/test_lost_consent.py::test_old_file_undoes_a_lost_decision_only_if_it_is_forced` |
| `outdated-copy-returns-consent` | ok | `product/test_omitted_sections.py::test_export_after_a_withdrawal_takes_no_consent_from_an_outdated_neighbour` |
| `padded-list-read-as-one-channel` | ok | `model/test_misread_tables.py::test_padded_list_is_not_read_as_one_channel` |
| `past-epoch-exported-with-new-unit` | ok | `product/test_past_frequencies.py::test_past_epoch_has_no_frequencies_of_a_later_origin` |
| `preview-beside-blocked-revision-ignores-completion` | ok | `product/test_previews.py::test_preview_behind_a_blocked_revision_names_a_released_deferral` |
| `preview-forgets-blocked-change-after-outage` | ok | `core/test_resumed_blocked_attempt.py::test_blocked_change_outlasts_an_attempt_without_active_peers` |
| `preview-ignores-released-blocked-change` | ok | `product/test_released_revision.py::test_preview_names_the_neighbour_whose_change_it_may_unblock` |
| `preview-ignores-released-completion` | ok | `product/test_previews.py::test_preview_names_the_neighbour_whose_deferred_constraint_it_releases` |
| `preview-ignores-released-revision` | ok | `product/test_released_revision.py::test_preview_names_the_neighbour_whose_refutation_it_ends` |
| `preview-omits-unbound-constraint` | the preview is undecided, and names the constraint | `product/test_previews.py::test_searched_answer_beside_an_unverified_link_names_the_unbound_constraint` |
| `proof-from-0-5-0-ignores-added-channel` | needs feature levels or mixed releases | `core/test_upgraded_proofs.py::test_channel_added_before_the_upgrade_ends_a_proof` |
| `readmitted-member-gives-channels-from-before-revocation` | ok | `product/test_readmission.py::test_session_without_an_update_does_not_return_the_revoked_channels` |
| `readmitted-member-told-in-force` | ok | `coordinator/test_refusals.py::test_key_from_before_a_readmission_is_told_of_its_revocation` |
| `readmitted-running-agent-takes-online-neighbours-channel` | ok | `product/test_readmission.py::test_running_agent_does_not_take_an_online_neighbour_for_offline` |
| `readmitted-watch-keeps-channels-while-blocked` | ok | `product/test_readmission.py::test_missed_revocation_withdraws_the_channels` |
| `recovery-blocked-after-upgrade` | ok | `coordinator/test_registry_migration.py::test_record_keeps_its_state_and_asks_for_its_rows` |
| `recovery-blocked-without-recovery-key` | ok | `recovery/test_lost_store.py::test_hub_waits_for_an_offline_neighbour_only_without_its_key` |
| `recovery-dry-run-names-false-withdrawal` | ok with a confirmed replacement | `product/test_replacement_guards.py::test_preview_of_a_replacement_keeps_the_consent_that_its_save_keeps` |
| `refuted-deferral-blames-consent` | ok | `product/test_consent.py::test_refuted_deferred_constraint_does_not_blame_the_consent` |
| `relaxed-solution-outlasts-lock` | ok | `core/test_relaxed_solutions.py::test_lock_behind_a_refuted_revision_ends_a_relaxed_solution` |
| `removed-terms-bind-after-both-disks` | ok | `recovery/test_lost_terms.py::test_record_has_the_earlier_terms` |
| `removed-terms-bind-after-lost-disk` | ok | `recovery/test_lost_terms.py::test_neighbour_has_the_earlier_terms` |
| `renewal-not-retried-after-full-disk` | ok | `coordinator/test_rotation.py::test_renewal_is_repeated_once_the_disk_has_room` |
| `repair-binds-withdrawn-consent` | the member is frozen; not adapted | `recovery/test_lost_consent.py::test_withdrawn_consent_moves_no_cell_behind_a_refuted_replacement` |
| `repair-binds-withdrawn-mirror` | the member is frozen; not adapted | `recovery/test_lost_consent.py::test_withdrawn_consent_moves_no_cell_behind_a_refuted_replacement` |
| `repeated-lock-confirms-moved-cell` | ok | `product/test_write_races.py::test_repeated_lock_waits_for_a_vote_that_moves_the_cell` |
| `repeated-withdrawal-reports-success` | ok | `product/test_protections.py::test_repeated_withdrawal_says_that_the_consent_still_holds` |
| `replaced-key-acknowledges-lock` | ok with the state `replaced` | `coordinator/test_refusals.py::test_agent_with_a_replaced_key_confirms_no_lock` |
| `replaced-key-told-revoked` | ok | `coordinator/test_refusals.py::test_readmitted_key_without_a_store_is_told_of_its_replacement` |
| `replaced-key-told-revoked-on-full-disk` | ok | `coordinator/test_refusals.py::test_key_from_after_a_readmission_is_told_of_its_replacement` |
| `restarted-replaced-key-acknowledges-lock` | ok with the state `replaced` | `coordinator/test_refusals.py::test_restarted_agent_with_a_replaced_key_confirms_no_lock` |
| `restore-crashes-on-damaged-store` | ok | `product/test_restored_backups.py::test_restore_replaces_a_store_whose_index_has_a_text_key` |
| `restore-drops-late-reported-revision` | regression 4, fixed | `coordinator/test_revision_numbers.py::test_restore_keeps_a_revision_that_was_reported_after_the_backup` |
| `restore-forgets-revision-beyond-newer-backup` | ok | `coordinator/test_revision_numbers.py::test_store_between_the_backup_and_the_replaced_registry_lacks_a_revision` |
| `restore-ignores-selected-operator` | ok | `product/test_replaced_directory.py::test_restore_refuses_the_parent_of_operators_directories` |
| `restore-over-old-disk-gives-exact-disclosure` | ok | `product/test_disclosure_records.py::test_restore_over_an_old_disk_gives_a_lower_bound` |
| `restore-over-old-disk-hides-lost-vote` | ok | `core/test_old_disk_disclosure.py::test_restore_over_a_disk_that_lacks_a_vote_gives_a_lower_bound` |
| `restore-reports-renewed-member-as-expired` | ok | `coordinator/test_rotation.py::test_member_that_renewed_after_the_backup_is_not_expired` |
| `restored-member-incomplete-beside-refuted-non-neighbour` | ok | `recovery/test_store_age.py::test_complete_backup_beside_a_restored_registry_gives_no_result_until_it_is_confirmed` |
| `restored-member-stays-incomplete-after-restart` | ok | `recovery/test_store_age.py::test_complete_backup_beside_a_restored_registry_gives_no_result_until_it_is_confirmed` |
| `restored-member-waits-for-relay` | ok with a confirmed replacement | `coordinator/test_restore.py::test_nightly_run_after_a_restore_awaits_no_dedicated_relay` |
| `restored-member-waits-for-restored-empty-member` | the member is frozen; not adapted | `coordinator/test_restore.py::test_restored_member_gives_no_result_until_its_document_is_confirmed` |
| `restored-store-answers-as-current` | ok | `product/test_restored_backups.py::test_restored_agent_without_a_coordinator_confirms_nothing` |
| `restored-store-gives-exact-disclosure` | ok | `product/test_disclosure_records.py::test_restored_counts_are_lower_bounds_before_any_update` |
| `revert-command-undoes-revision-in-force` | ok | `product/test_write_races.py::test_revert_command_saves_no_document_that_left_force_before_its_write` |
| `revert-drops-satisfiable-constraint` | ok | `product/test_protections.py::test_revert_keeps_a_deferred_constraint_that_only_a_reverted_lock_contradicts` |
| `revert-never-ends-refutation` | ok | `product/test_protections.py::test_revert_drops_a_deferred_constraint_that_is_refuted_without_the_lock_too` |
| `revert-omits-dropped-refusal` | ok | `product/test_protections.py::test_write_names_the_dropped_refusal_of_an_edit` |
| `revert-unavailable-after-lost-disk` | ok | `product/test_revert.py::test_revert_on_a_store_that_lost_revisions_is_a_conflict` |
| `revert-undoes-revision-in-force` | ok | `product/test_revert.py::test_revert_saves_no_document_that_left_force_during_the_request` |
| `revoked-after-key-replacement-stays-unconfirmed` | ok | `coordinator/test_refusals.py::test_replaced_key_is_told_of_a_later_revocation` |
| `revoked-member-told-key-replaced` | ok | `coordinator/test_refusals.py::test_reason_does_not_depend_on_the_directory` |
| `revoked-offline-member-not-told-after-rotation` | ok | `product/test_watch.py::test_member_that_was_revoked_while_offline_is_told_after_a_rotation` |
| `rotation-blocked-beside-blocked-neighbour` | ok | `core/test_blocked_subgroups.py::test_rotation_commits_beside_changes_that_need_an_offline_hub` |
| `rotation-locks-out-member-after-registry-loss` | ok | `coordinator/test_rotation.py::test_rotation_waits_for_a_member_that_joined_after_the_backup` |
| `rotation-locks-out-rekeyed-member` | ok | `coordinator/test_rotation.py::test_offline_member_with_a_replaced_key_needs_the_authority` |
| `rotation-starved-by-changing-blocked-group` | ok | `core/test_blocked_subgroups.py::test_every_subgroup_gets_its_turn_while_a_member_comes_and_goes` |
| `running-agent-joins-another-cooperative` | ok | `product/test_replaced_directory.py::test_new_key_is_loaded_only_for_the_same_directory_and_cooperative` |
| `running-agent-joins-with-removed-store` | ok | `product/test_replaced_directory.py::test_deleted_store_acknowledges_no_write` |
| `second-recovery-file-refused-by-band-plan` | ok with a confirmed replacement | `product/test_frozen_agent.py::test_second_file_of_a_recovery_may_list_a_withdrawn_channel` |
| `status-omits-member-known-by-name` | ok | `coordinator/test_restore.py::test_status_and_runs_name_an_offline_member_that_joined_after_the_backup` |
| `symlinked-store-acknowledges-into-deleted-log` | ok | `product/test_replaced_directory.py::test_symlinked_store_without_its_wal_file_acknowledges_no_write` |
| `title-unit-spelling-dropped` | ok | `model/test_table_units.py::test_unit_in_a_title_is_refused_in_any_spelling_and_column` |
| `title-unit-still-dropped` | ok | `model/test_table_units.py::test_unit_in_a_title_is_refused_beside_an_ignored_column_with_a_unit` |
| `title-with-band-name-refused` | ok | `model/test_table_units.py::test_name_in_a_title_is_no_unit` |
| `title-with-distance-step-dropped` | ok | `model/test_table_units.py::test_bare_distance_below_any_title_is_refused_under_a_band_plan` |
| `title-with-street-name-refused` | ok | `model/test_table_units.py::test_name_or_band_in_a_title_is_ignored_without_a_band_plan` |
| `truncated-gzip-body-saved` | ok | `product/test_malformed_bodies.py::test_agent_refuses_a_truncated_gzip_body` |
| `undone-change-beside-other-edit-retunes` | ok | `core/test_changes_in_an_outage.py::test_change_that_is_undone_beside_another_edit_retunes_nothing` |
| `undone-change-retunes-after-hung-coordinator` | ok | `core/test_changes_in_an_outage.py::test_change_from_before_the_session_timed_out_is_undone_too` |
| `undone-change-retunes-after-outage` | ok | `core/test_changes_in_an_outage.py::test_change_that_is_undone_in_an_outage_retunes_nothing` |
| `undone-removal-loses-channel` | ok | `core/test_changes_in_an_outage.py::test_change_that_is_undone_in_an_outage_retunes_nothing` |
| `unheard-link-mirror-unbound` | ok | `product/test_write_guards.py::test_constraint_on_a_link_that_is_only_voted_may_be_mirrored` |
| `unit-above-header-dropped` | ok | `model/test_table_units.py::test_row_of_units_above_the_header_is_refused` |
| `unreadable-store-counts-as-online` | ok | `product/test_hung_disk.py::test_agent_with_an_unreadable_store_is_unavailable` |
| `unrelated-write-refused-after-lock` | ok | `product/test_write_races.py::test_only_a_write_that_states_a_lock_waits_for_an_earlier_one` |
| `unshare-after-lost-disk-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_behind_a_blocked_replacement_says_that_the_consent_still_holds` |
| `unshare-after-partial-copy-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` |
| `unshare-after-readmission-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` |
| `unshare-after-restore-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` |
| `unshare-from-offline-neighbour-reports-success` | ok | `product/test_pending_withdrawals.py::test_withdrawal_from_an_offline_neighbour_after_a_loss_says_that_the_consent_still_holds` |
| `unsigned-offset-keeps-below` | ok | `model/test_misread_tables.py::test_unsigned_offset_over_a_saved_negative_one_is_refused` |
| `upgrade-after-apply-keeps-backup-terms` | the member is frozen; not adapted | `recovery/test_conversion.py::test_recovery_that_relied_on_copies_becomes_a_freeze` |
| `upgrade-after-edit-keeps-backup-terms` | the member is frozen; not adapted | `recovery/test_conversion.py::test_recovery_that_relied_on_copies_becomes_a_freeze` |
| `upgrade-after-registry-loss-drops-acceptance` | the member is frozen; not adapted | `recovery/test_conversion.py::test_recovery_that_relied_on_copies_becomes_a_freeze` |
| `upgrade-drops-acceptance-from-later-edit` | ok | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `upgrade-drops-acceptance-of-intact-store` | ok | `recovery/test_conversion.py::test_flags_of_a_finished_recovery_freeze_nobody` |
| `upgrade-drops-stated-acceptance` | ok | `recovery/test_lost_consent.py::test_confirmed_file_is_final` |
| `upgrade-keeps-backup-terms` | the member is frozen; not adapted | `recovery/test_conversion.py::test_recovery_that_relied_on_copies_becomes_a_freeze` |
| `upgrade-keeps-outdated-proof` | needs feature levels or mixed releases | `core/test_upgraded_proofs.py::test_channel_added_before_the_upgrade_ends_a_proof` |
| `watch-misses-changes-in-new-cooperative` | ok with `--confirm`, and a confirmation of the waiting cells | `product/test_watch.py::test_state_file_ahead_of_the_store_makes_the_cells_unknown` |
| `watch-silent-after-start-on-full-disk` | ok with `--confirm`, and a confirmation of the waiting cells | `agent/test_host_files.py::test_endpoints_are_written_once_the_disk_has_room` |
| `wide-step-in-title-dropped` | ok | `model/test_table_units.py::test_bare_distance_below_any_title_is_refused_under_a_band_plan` |
| `withdrawal-drops-another-acceptance` | ok | `product/test_omitted_sections.py::test_only_unshare_withdraws_an_acceptance_that_the_backup_lacks` |
| `withdrawn-mirror-binds-beside-other-constraint` | ok | `recovery/test_lost_consent.py::test_withdrawn_consent_moves_no_cell_behind_a_refuted_replacement` |
| `write-acknowledged-to-detached-store` | ok | `product/test_replaced_directory.py::test_store_without_its_wal_file_acknowledges_no_write` |
