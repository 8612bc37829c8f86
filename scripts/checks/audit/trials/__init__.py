"""The swarms, which run side by side. After each trial all faults end, and everybody must take part again."""

from settings import Settings

from trials import (
    admission,
    archive,
    changes,
    checkpoints,
    controls,
    coordinators,
    deaths,
    disks,
    door,
    drafts,
    early,
    guests,
    lost,
    network,
    noise,
    overlap,
    owners,
    plans,
    polls,
    recipe,
    resting,
    rot,
    stalls,
    takeover,
    ties,
    trainers,
    training,
    volunteers,
)

RESTARTS = [
    trainers.bad_habits,
    trainers.stragglers,
    trainers.another_gradient_after_a_restart,
    trainers.the_same_gradient_from_an_empty_disk,
    trainers.a_member_dies_holding_the_result,
]
BAD_DISKS = [
    coordinators.leader_keeps_its_peers,
    coordinators.minority,
    coordinators.old_disk_while_the_leader_is_down,
    coordinators.empty_disk_while_the_leader_is_down,
    coordinators.founder_on_its_first_disk,
    coordinators.founder_on_an_empty_disk,
    coordinators.founder_alone_on_its_first_disk,
    coordinators.bad_disks_under_a_leader,
    coordinators.all_coordinators_die,
]
LOST_GUESTS = [guests.guests_are_killed, guests.guests_are_paused, guests.guests_are_cut_off, guests.guests_are_revoked]
HASHING = [early.inputs_go_wrong_while_hashed, early.peers_die_while_they_hash, trainers.bad_habits]
FALSE_DEATHS = [drafts.the_presumed_dead_return, drafts.one_returns_and_another_goes, drafts.the_leader_dies_with_a_receipt_out]
OVERLAP = {"stateful": True, "stages": 3, "peers": 9, "microbatches": 24, "overlap": True, "repeats": True}
DEALING = OVERLAP | {"microbatches": 90, "task_s": 0.1}
TWO_FAST_PEERS = OVERLAP | {"stages": 2, "peers": 2, "noise": 0.001}
NOISE = {"noise": 0.05, "outputs": True}
# They have the end of one coded chunk, all of the next, and the short last one.
EXTRAS = {"stateful": True, "names_history": True, "recipe": True, "extra_from": 130_944}
EDITIONS = {"stateful": True, "names_history": True, "recipe": True, "editions": "own", "streams": True}
NEW_RECIPES = [changes.recipes_change_amid_faults, changes.one_sleeps_through_two_editions, changes.an_edition_never_runs]
SWARMS = {
    "editions": (Settings(**EDITIONS, peers=5), [*NEW_RECIPES, plans.mayhem]),
    "editions-overlap": (Settings(**EDITIONS | OVERLAP | {"stages": 2, "peers": 8}), NEW_RECIPES),
    "editions-archive": (
        Settings(**EDITIONS, stages=2, peers=6, microbatches=24, archive=True),
        [changes.a_bad_edition_is_rewound, changes.recipes_change_amid_faults],
    ),
    "published": (Settings(**EDITIONS | {"editions": "published"}, peers=4), [*NEW_RECIPES[:2], plans.mayhem]),
    "published-overlap": (Settings(**EDITIONS | OVERLAP | {"editions": "published", "stages": 2, "peers": 6}), NEW_RECIPES[:2]),
    "poll": (Settings(**EDITIONS | {"editions": "published"}, peers=7), [polls.other_settings_come_first]),
    "poll-pipeline": (
        Settings(**EDITIONS | {"editions": "published"}, stages=2, peers=10, microbatches=24),
        [polls.other_settings_come_first],
    ),
    "signatures": (Settings(**EDITIONS | {"editions": "published"}, peers=5, build="forger"), [volunteers.only_signed_code_runs]),
    "cap": (Settings(peers=5), [volunteers.the_monthly_cap_holds]),
    "dials": (Settings(**OVERLAP, **NOISE, link_share=0.25, streams=True), [changes.dials_turn_amid_faults, plans.mayhem]),
    "bans": (Settings(peers=4, production=True), [changes.a_person_is_banned]),
    "haste": (Settings(peers=5), [stalls.an_empty_hand_in_is_answered_in_time]),
    "holds": (Settings(peers=5), [stalls.an_empty_hand_in_stops_no_run]),
    "slow-joiners": (Settings(**TWO_FAST_PEERS, task_s=0.02), [stalls.slow_joiners_lose_nothing, plans.mayhem]),
    "spares": (Settings(**TWO_FAST_PEERS, values=450_001), [stalls.spares_stand_in, plans.mayhem]),
    "restarts": (Settings(**DEALING), [stalls.a_restarted_trainer_costs_no_step, stalls.everything_dies_while_dealing]),
    "overlap": (
        Settings(**OVERLAP, task_s=0.03),
        [training.a_calm_pipeline, overlap.aborts_void_the_next_step, overlap.deaths_in_two_steps, overlap.wrong_weights_go_ahead],
    ),
    "overlap-leaders": (Settings(**OVERLAP, task_s=0.03), [overlap.leaders_lost_in_two_steps, disks.everything_dies]),
    "overlap-plans": (Settings(**OVERLAP), [overlap.plans_change_in_two_steps, plans.plans_change, plans.mayhem]),
    "overlap-archive": (
        Settings(**OVERLAP, names_history=True, archive=True),
        [checkpoints.the_organiser_rewinds, controls.pause_set_and_stop, archive.wiped_ahead_of_the_archive],
    ),
    "overlap-coded": (
        Settings(**OVERLAP, **NOISE, coded_activations=True, link_share=0.25, build="heavy"),
        [training.a_calm_pipeline, overlap.deaths_in_two_steps, plans.mayhem],
    ),
    "repairs": (Settings(**OVERLAP | {"stages": 2, "peers": 8}, contributes=True, task_s=0.02), [overlap.the_lost_are_repaired]),
    "repairs-noise": (
        Settings(**OVERLAP | {"overlap": False}, noise=0.05, contributes=True, task_s=0.02),
        [overlap.the_lost_are_repaired, plans.mayhem],
    ),
    "repairs-overlap": (
        Settings(**OVERLAP, contributes=True, task_s=0.03),
        [overlap.aborts_void_the_next_step, overlap.deaths_in_two_steps, overlap.leaders_lost_in_two_steps, plans.mayhem],
    ),
    "repeats": (Settings(**DEALING | {"overlap": False}), [overlap.the_dead_are_dealt_again]),
    "repeats-anew": (Settings(**DEALING), [overlap.trainers_begin_anew, plans.mayhem]),
    "repeats-overlap": (Settings(**DEALING), [overlap.the_dead_are_dealt_again]),
    "resting": (
        Settings(**OVERLAP | {"stages": 2, "peers": 8}, archive=True),
        [resting.sleepers_hear_of_the_end, resting.only_sleepers_are_left, plans.mayhem],
    ),
    "owners": (Settings(build="spoiler", stateful=True), [owners.an_owner_weighs_wrongly]),
    "noise": (Settings(**NOISE, link_share=0.04, group_max=8), [noise.the_heavy_die_beside_the_coarse, noise.the_gradients_cancel_out, plans.mayhem]),
    "trainers": (Settings(), [*RESTARTS, trainers.a_peer_is_cloned]),
    "disks": (
        Settings(),
        [
            disks.missed_commit,
            disks.damaged_results,
            disks.full_disks,
            disks.stage_dies_after_a_commit,
            disks.everything_dies,
            disks.leaders_disk_fills,
        ],
    ),
    "admission": (
        Settings(coordinators=1),
        [admission.absurd_hand_ins, admission.most_of_the_stage_dies, admission.every_uplink_is_too_slow],
    ),
    "network": (Settings(), [network.cuts_cost_the_fewest, network.hiccups_cost_nobody, network.cuts_between_peers]),
    "downlink": (Settings(coordinators=1), [network.a_slow_download_costs_nobody]),
    "deaths": (Settings(peers=12, group_max=8, link_share=0.125), [deaths.attrition]),
    "slow-deaths": (Settings(peers=12, group_max=4, link_share=0.1), [deaths.attrition]),
    "plans": (Settings(stages=2, peers=6), [plans.plans_change, plans.a_stage_empties, plans.mayhem]),
    "three": (Settings(peers=5), [coordinators.leader_sleeps, *BAD_DISKS]),
    "three-copied": (Settings(peers=5, file_copies=True), BAD_DISKS),
    "five": (Settings(peers=5, coordinators=5), BAD_DISKS),
    "rot": (
        Settings(peers=5),
        [
            rot.flipped_digest_while_all_are_down,
            rot.flipped_digest_under_a_running_coordinator,
            rot.damaged_pages_and_logs,
            rot.pages_vanish_under_the_leader,
            rot.pages_vanish_under_a_paused_leader,
        ],
    ),
    "lone-rot": (Settings(peers=5, coordinators=1), [rot.the_only_ledger_is_damaged]),
    "operator": (
        Settings(peers=5, bounded=True),
        [
            door.over_the_bounds,
            door.bad_invites,
            door.revocation,
            coordinators.upgrade,
            coordinators.replacement,
            lost.backup_and_restore,
        ],
    ),
    "one-coordinator": (
        Settings(target_s=1.5, link_share=0.06, coordinators=1),
        [*RESTARTS, coordinators.the_only_coordinator_restarts],
    ),
    "coded": (
        Settings(target_s=1.5, link_share=0.06),
        [disks.missed_commit, disks.damaged_results, disks.everything_dies, plans.mayhem],
    ),
    "target": (Settings(target_s=1.5, link_share=0.06), [*RESTARTS, network.cuts_between_peers, coordinators.leader_sleeps]),
    "target-disks": (
        Settings(target_s=1.5, link_share=0.06, stateful=True, archive=True),
        [disks.missed_commit, disks.damaged_results, training.late_joiners, archive.every_volunteer_is_wiped, plans.mayhem],
    ),
    "target-deaths": (Settings(target_s=2.5, peers=12, group_max=8, link_share=0.04), [deaths.attrition]),
    "noise-deaths": (Settings(noise=0.05, peers=12, group_max=8, link_share=0.04), [deaths.attrition]),
    "target-bounds": (Settings(target_s=1.5, link_share=0.06, bounded=True), [door.over_the_bounds]),
    "target-pipeline": (
        Settings(target_s=1, stateful=True, stages=3, peers=12, microbatches=24, link_share=0.25, dialable=(1, 3, 4)),
        [guests.guests_are_killed, plans.mayhem],
    ),
    "target-admission": (Settings(target_s=1.5, link_share=0.06, coordinators=1), [admission.absurd_hand_ins]),
    "large": (
        Settings(large=True, peers=12),
        [*RESTARTS, disks.missed_commit, coordinators.leader_sleeps, plans.mayhem],
    ),
    "large-target": (
        Settings(large=True, peers=12, target_s=1.5, link_share=0.06, stateful=True),
        [training.late_joiners, disks.everything_dies, plans.mayhem],
    ),
    "idling": (Settings(stateful=True, archive=True, stages=2, peers=8, microbatches=24), [resting.slow_uplinks_rest, plans.mayhem]),
    "sleepless": (Settings(stateful=True, stages=2, peers=8, microbatches=24), [resting.nobody_rests_without_an_archive, plans.mayhem]),
    "unvouched": (Settings(stateful=True, peers=3, coordinators=1), [archive.only_a_wrong_state_is_left]),
    "state": (
        Settings(stateful=True),
        [
            training.late_joiners,
            training.old_and_empty_disks,
            training.a_trainer_skips_a_step,
            training.damaged_states,
            training.two_keepers_lose_their_disks,
            training.nobody_saves,
            plans.mayhem,
        ],
    ),
    "restore": (Settings(stateful=True, peers=6), [lost.states_after_a_restore]),
    "absent": (Settings(stateful=True, peers=9, names_history=True), [lost.away_through_two_restores]),
    "forced": (Settings(stateful=True, peers=9, names_history=True, target_s=1.5), [lost.away_through_a_forced_start]),
    "archive": (
        Settings(stateful=True, stages=3, peers=9, microbatches=24, names_history=True, archive=True),
        [
            archive.exports_while_the_run_goes_on,
            archive.every_volunteer_is_wiped,
            archive.wiped_ahead_of_the_archive,
            archive.the_archive_loses_its_files,
        ],
    ),
    "archive-coded": (
        Settings(stateful=True, target_s=1.5, link_share=0.06, archive=True),
        [
            archive.volunteers_are_only_away,
            archive.wiped_ahead_of_the_archive,
            plans.mayhem,
            archive.every_volunteer_is_wiped,
            archive.the_archive_loses_its_files,
        ],
    ),
    "archive-troubled": (Settings(stateful=True, peers=4, archive=True), [archive.the_archive_sleeps_fills_up_and_forgets]),
    "production": (
        Settings(stateful=True, stages=2, peers=5, microbatches=24, names_history=True, archive=True, production=True),
        [archive.exports_while_the_run_goes_on, plans.mayhem, archive.every_volunteer_is_wiped],
    ),
    "script": (
        Settings(stateful=True, peers=4, archive=True),
        [checkpoints.the_archive_computes, checkpoints.the_organiser_rewinds],
    ),
    "objection": (Settings(stateful=True, peers=1, coordinators=1, archive=True, disk_mb=300), [checkpoints.a_returning_archive_objects]),
    "rewind": (
        Settings(stateful=True, stages=2, peers=6, microbatches=24, archive=True, production=True),
        [checkpoints.the_organiser_rewinds],
    ),
    "false-states": (Settings(stateful=True, peers=3, archive=True, production=True), [checkpoints.one_key_saves_false_states]),
    "refused": (Settings(stateful=True, peers=4, coordinators=1), [checkpoints.a_refused_replica_restarts]),
    "ahead": (Settings(stateful=True, peers=4, coordinators=1), [checkpoints.only_a_running_trainer_is_ahead]),
    "guard": (Settings(stateful=True), [checkpoints.a_volunteer_goes_wild]),
    "recipe": (
        Settings(stateful=True, names_history=True, recipe=True),
        [recipe.another_learning_rate, training.late_joiners, disks.everything_dies],
    ),
    "recipe-pipeline": (
        Settings(stateful=True, stages=2, peers=8, microbatches=24, names_history=True, recipe=True),
        [recipe.another_learning_rate, plans.plans_change],
    ),
    "extras": (
        Settings(**NOISE, **EXTRAS, link_share=0.1, archive=True),
        [recipe.another_learning_rate, training.late_joiners, disks.everything_dies],
    ),
    "extras-pipeline": (
        Settings(**EXTRAS, target_s=0.3, link_share=0.1, stages=2, peers=8, microbatches=24),
        [recipe.another_learning_rate, plans.plans_change],
    ),
    "pipeline": (
        Settings(stateful=True, stages=3, peers=9, microbatches=24),
        [
            training.a_calm_pipeline,
            training.deaths_among_microbatches,
            coordinators.leader_sleeps,
            plans.plans_change,
            plans.mayhem,
            disks.everything_dies,
        ],
    ),
    "takeover": (Settings(), [takeover.the_leader_dies_after_the_close, takeover.nobody_reads_the_logs]),
    "liar": (Settings(peers=14, group_max=16), [takeover.one_liar_during_a_failover]),
    "guests": (Settings(stages=3, peers=12, link_share=0.25, in_step=True, dialable=(3, 4)), LOST_GUESTS),
    "guests-apart": (Settings(stages=3, peers=12, link_share=0.25, dialable=(3, 4)), LOST_GUESTS),
    "relays": (
        Settings(stateful=True, stages=3, peers=14, link_share=0.25, in_step=True, dialable=(3, 4), target_s=1.5),
        [
            guests.results_come_through_a_relay,
            guests.states_come_through_a_relay,
            guests.a_guest_is_no_disk,
            plans.mayhem,
            guests.a_moved_peer_fetches_through_a_relay,
        ],
    ),
    "guests-pipeline": (
        Settings(stateful=True, stages=3, peers=12, microbatches=24, link_share=0.25, dialable=(1, 3, 4)),
        LOST_GUESTS,
    ),
    "controls": (Settings(stages=2, peers=8, in_step=True), [controls.another_deadline, controls.pause_set_and_stop]),
    "all-or-none": (
        Settings(stateful=True, stages=3, peers=9, microbatches=24, names_history=True, archive=True),
        [
            training.one_stage_aborts,
            training.the_leader_dies_between_stages,
            controls.pause_set_and_stop,
            archive.the_run_just_ends,
        ],
    ),
    "previews": (Settings(build="heavy", link_share=0.25), HASHING),
    "previews-target": (Settings(build="heavy", link_share=0.06, target_s=1.5), HASHING),
    "drafts": (Settings(values=600_001, link_share=0.5, peers=8), FALSE_DEATHS),
    "drafts-target": (Settings(values=600_001, link_share=0.1, peers=8, group_max=8, target_s=2.5), FALSE_DEATHS),
    "drafts-guests": (
        Settings(build="spoiler", stages=3, peers=12, link_share=0.1, in_step=True, dialable=(3, 4)),
        [drafts.a_spoiler_is_revoked_in_a_hiccup],
    ),
    "released": (Settings(stateful=True, stages=2, peers=4, microbatches=32, task_s=0.12, contributes=True), [early.faults_after_a_release]),
    "thrift": (
        Settings(build="heavy", stateful=True, stages=2, peers=8, microbatches=24, names_history=True, archive=True),
        [training.late_joiners, disks.everything_dies, archive.wiped_ahead_of_the_archive, archive.the_run_just_ends],
    ),
    "thrift-alone": (
        Settings(build="heavy", stateful=True, target_s=1.5, link_share=0.25),
        [
            training.applied_results_are_asked_for_again,
            training.a_reader_is_slower_than_the_trainer,
            training.old_and_empty_disks,
            training.a_trainer_skips_a_step,
            training.damaged_states,
            training.two_keepers_lose_their_disks,
            plans.mayhem,
        ],
    ),
    "thrift-no-archive": (
        Settings(build="heavy", stateful=True, stages=2, peers=8, microbatches=24),
        [training.old_and_empty_disks, training.two_keepers_lose_their_disks, plans.plans_change, plans.mayhem],
    ),
    "sound-follower": (Settings(stateful=True, peers=2), [ties.a_follower_stops_a_faulty_member]),
    "prompt-follower": (Settings(stateful=True, peers=2), [ties.a_prompt_follower_stops_a_faulty_member]),
    "tie-copied": (Settings(stateful=True, peers=2), [ties.a_copy_wins_no_tie]),
    "follower": (Settings(stateful=True, peers=2), [ties.a_follower_goes_astray]),
    "follower-abreast": (Settings(stateful=True, peers=2), [ties.a_prompt_follower_goes_astray]),
    "tie": (Settings(stateful=True, peers=2), [ties.a_third_replica_ends_a_tie]),
    "tie-revoked": (Settings(stateful=True, peers=2), [ties.the_organiser_ends_a_tie]),
}
