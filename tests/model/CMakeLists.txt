# The models contain no C++, so a sanitizer build would only repeat them.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  return()
endif()

function(add_model_test model name)
  add_test(NAME Model.${model}.${name} COMMAND ./check-model ${model}.pml ${ARGN}
      WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

# Adds a test for each WEAKEN_ macro of the model. A variable of that name overrides the parameters.
function(add_weakening_tests model)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${model}.pml)
  file(READ ${model}.pml source)
  string(REGEX MATCHALL "WEAKEN_[A-Z_]+" weakenings "${source}")
  foreach(weakening IN LISTS weakenings)
    if(NOT DEFINED ${weakening})
      set(${weakening} ${ARGN})
    endif()
    add_model_test(${model} ${weakening} ${${weakening}} ${weakening})
  endforeach()
endfunction()

add_model_test(reconfiguration AllFaults
    COPIES=3 EPOCHS=2 RESTARTS=1 DISK_FAULTS=1 VOTER_CHANGES=2 UNKNOWN_SWAPS=1)
add_model_test(reconfiguration RivalCandidatesWithDiskFault
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
add_model_test(reconfiguration RivalCandidatesWithLateSwap
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)
add_model_test(reconfiguration NewCopyAfterDiskFault
    COPIES=4 EPOCHS=2 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
add_model_test(reconfiguration Replacement
    COPIES=4 EPOCHS=2 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=2 UNKNOWN_SWAPS=0)
set(successive_disk_faults
    COPIES=3 EPOCHS=2 RESTARTS=0 DISK_FAULTS=2 VOTER_CHANGES=2 UNKNOWN_SWAPS=1)
add_model_test(reconfiguration SuccessiveDiskFaults ${successive_disk_faults})
set(learner_and_rival LEARNER_CANDIDATES=1 WRITES=1
    COPIES=3 INITIAL_VOTERS=2 EPOCHS=3 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=1)
add_model_test(reconfiguration LearnerAsCandidate ${learner_and_rival})
add_model_test(reconfiguration LearnerBesideThreeVoters LEARNER_CANDIDATES=1 WRITES=1
    LOGS_MEMBERSHIP=1 COPIES=4 EPOCHS=2 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=1)
set(WEAKEN_LEARNER_SERVES_WITH_ONE_VOTER ${learner_and_rival})

# Format level 5. The searches with four copies take minutes; journal/logged-membership.md has them.
set(rollback WRITES=1 ETCD_ROLLBACKS=1)
set(no_faults RESTARTS=0 DISK_FAULTS=0 UNKNOWN_SWAPS=0)
set(rollback_and_change ${rollback} ${no_faults} COPIES=3 INITIAL_VOTERS=2 EPOCHS=2 VOTER_CHANGES=1)
set(rollback_and_rivals ${rollback} ${no_faults} COPIES=3 EPOCHS=3 VOTER_CHANGES=0)
set(rollback_and_restarts
    ${rollback} COPIES=3 EPOCHS=2 RESTARTS=2 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
set(rollback_and_lost_disk
    ${rollback} COPIES=3 EPOCHS=2 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=1 UNKNOWN_SWAPS=0)
add_model_test(reconfiguration EtcdRollbackAndVoterChange ${rollback_and_change})
add_model_test(reconfiguration EtcdRollbackAndRivalCandidates ${rollback_and_rivals})
add_model_test(reconfiguration EtcdRollbackAndRestarts ${rollback_and_restarts})
add_model_test(reconfiguration EtcdRollbackAndLostDisk ${rollback_and_lost_disk})
add_model_test(reconfiguration LoggedMembershipWithDiskFault LOGS_MEMBERSHIP=1
    WRITES=1 COPIES=3 EPOCHS=2 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)

# Each weakening uses parameters with which the unweakened model passes, above or in that journal.
set(WEAKEN_SKIP_MEMBERSHIP_LOG ${rollback_and_change})
set(WEAKEN_SEAL_WITHOUT_QUORUM ${rollback_and_change})
set(WEAKEN_FOLLOW_REUSED_EPOCH ${rollback_and_rivals})
set(WEAKEN_IGNORE_LOGGED_EPOCH ${rollback_and_restarts})
set(WEAKEN_TRUNCATE_WITHOUT_CONFIRMATION ${rollback_and_restarts})
set(WEAKEN_ALLOW_DISK_AND_ETCD_ROLLBACK ${rollback_and_lost_disk})
set(WEAKEN_IGNORE_UNKNOWN_ELECTION
    ${rollback} COPIES=3 EPOCHS=3 RESTARTS=1 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
set(WEAKEN_IGNORE_LATER_RECORD
    ${rollback} ${no_faults} COPIES=4 EPOCHS=2 EPOCHS_BEFORE_ROLLBACK=1 VOTER_CHANGES=2)
set(WEAKEN_IGNORE_PENDING_RECORD ${WEAKEN_IGNORE_LATER_RECORD})
set(WEAKEN_CHANGE_WITHOUT_QUORUM ${WEAKEN_IGNORE_LATER_RECORD})
set(WEAKEN_ACTIVATE_WITHOUT_QUORUM
    ${rollback} COPIES=4 EPOCHS=2 RESTARTS=1 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
set(WEAKEN_ACTIVATE_UNLOGGED_MEMBERS
    ${rollback} ${no_faults} COPIES=4 EPOCHS=3 EPOCHS_BEFORE_ROLLBACK=2 VOTER_CHANGES=0)
set(WEAKEN_SUCCEED_WITHOUT_READING ${rollback} SUCCESSIONS=1 COPIES=4 INITIAL_VOTERS=2
    EPOCHS=2 EPOCHS_BEFORE_ROLLBACK=1 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=1 UNKNOWN_SWAPS=0)
set(WEAKEN_REPLACE_UNCERTAIN_CHANGE ${rollback}
    COPIES=4 INITIAL_VOTERS=4 EPOCHS=2 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)
set(WEAKEN_SKIP_LEADER_SYNC
    COPIES=3 EPOCHS=2 RESTARTS=1 DISK_FAULTS=1 VOTER_CHANGES=2 UNKNOWN_SWAPS=1)
set(WEAKEN_ACTIVATE_WITHOUT_HOLDER
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
set(WEAKEN_SERVE_ON_RESERVATION
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)

# Elections and restarts without etcd. journal/failover-without-etcd.md has the larger searches.
# Each call sets `name` to the parameters, of which the arguments override these defaults.
function(set_outage_parameters name)
  set(parameters ${ARGN})
  foreach(default COPIES=3 EPOCHS=2 WRITES=1 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
    string(REGEX MATCH "^[A-Z_]+=" prefix ${default})
    if(NOT ";${ARGN}" MATCHES ";${prefix}")
      list(APPEND parameters ${default})
    endif()
  endforeach()
  set(${name} ETCD_OUTAGES=1 ${parameters} PARENT_SCOPE)
endfunction()

set_outage_parameters(outage_and_rivals EPOCHS=3)
set_outage_parameters(outage_and_restart RESTARTS=1)
set_outage_parameters(outage_and_disk_fault DISK_FAULTS=1)
set_outage_parameters(outage_and_four_voters COPIES=4 INITIAL_VOTERS=4 UNKNOWN_SWAPS=1)
set_outage_parameters(outage_and_rollback ETCD_ROLLBACKS=1 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)
set_outage_parameters(later_snapshot
    LATER_SNAPSHOTS=1 RESTARTS=1 DISK_FAULTS=1 CANDIDATES=2 FAILING_COPIES=6 STARTS_WITHOUT_ETCD=0)
add_model_test(reconfiguration DiskThatIsRestoredTwice ${later_snapshot})
add_model_test(reconfiguration EtcdOutageAndRivalCandidates ${outage_and_rivals})
add_model_test(reconfiguration EtcdOutageAndRestart ${outage_and_restart})
add_model_test(reconfiguration EtcdOutageAndDiskFault ${outage_and_disk_fault})
add_model_test(reconfiguration EtcdOutageAndFourVoters ${outage_and_four_voters})
add_model_test(reconfiguration EtcdOutageRollbackAndLateSwap ${outage_and_rollback})

set(WEAKEN_STORE_NO_VOTE ${later_snapshot})
set(WEAKEN_STORE_WITHOUT_PROMISE ${later_snapshot})
set(WEAKEN_VOTE_TWICE ${outage_and_rivals})
set(WEAKEN_RESTORE_FROM_PRIMARY ${outage_and_restart})
set(WEAKEN_RESTORE_VOTER_FROM_ETCD ${outage_and_restart})
set(WEAKEN_REPORT_NO_CANDIDACY ${outage_and_restart})
set(WEAKEN_ELECT_WITH_TWO_OF_FOUR ${outage_and_four_voters})
set_outage_parameters(WEAKEN_ELECT_WITH_ONE_OF_TWO INITIAL_VOTERS=2 VOTER_CHANGES=1)
set_outage_parameters(WEAKEN_ELECT_WITH_UNTRUSTED_VOTER
    DISK_FAULTS=1 VOTER_CHANGES=1 CANDIDATES=4 FAILING_COPIES=2)
set_outage_parameters(WEAKEN_ELECT_DESPITE_PENDING_CHANGE COPIES=4 VOTER_CHANGES=1)
set_outage_parameters(WEAKEN_ELECT_DESPITE_LATER_RECORD COPIES=4 WRITES=0 VOTER_CHANGES=2 CANDIDATES=4)
set_outage_parameters(WEAKEN_SEAL_ONLY_PAIRS_OF_THE_PRIMARY
    EPOCHS=3 WRITES=0 DISK_FAULTS=1 CANDIDATES=5 FAILING_COPIES=2)
set_outage_parameters(WEAKEN_RESTORE_WITHOUT_WITNESS INITIAL_VOTERS=2 DISK_FAULTS=1)
set_outage_parameters(WEAKEN_RESTORE_LEARNER_FROM_ETCD
    INITIAL_VOTERS=2 ETCD_ROLLBACKS=1 RESTARTS=1 VOTER_CHANGES=1 CANDIDATES=2 FAILING_COPIES=4)
set_outage_parameters(WEAKEN_RESTORE_FROM_OUTDATED_VOTERS
    COPIES=4 INITIAL_VOTERS=2 RESTARTS=1 VOTER_CHANGES=1 CANDIDATES=8 FAILING_COPIES=2)
set_outage_parameters(WEAKEN_LEARNER_SKIPS_PRIMARY
    COPIES=4 LEARNER_CANDIDATES=1 RESTARTS=2 CANDIDATES=8 FAILING_COPIES=6 MAX_DEPTH=44)
set_outage_parameters(WEAKEN_STREAM_TO_LEARNER_EARLY
    COPIES=4 EPOCHS=3 WRITES=0 RESTARTS=2 CANDIDATES=4 FAILING_COPIES=6 STARTS_WITHOUT_ETCD=0
    MAX_DEPTH=34)
set_outage_parameters(WEAKEN_SUCCEED_WITHOUT_ASKING
    COPIES=4 SUCCESSIONS=1 DISK_FAULTS=1 VOTER_CHANGES=1 CANDIDATES=4 FAILING_COPIES=2
    STARTS_WITHOUT_ETCD=0)
add_weakening_tests(reconfiguration ${successive_disk_faults})

# Two processes for one copy, and orderly stops.
set(one_election ELECTIONS=1 WRITES=1 CANDIDATES=4 WRITE_EPOCHS=1 EARLY_ELECTIONS=0)
set(second_process COPIES=3 STARTS=1 STOPS=0)
set(any_candidate ${second_process} ELECTIONS=1 WRITES=1 RESTARTS=0 CHANGES=0)
set(demotion_and_promotion ${one_election} ${second_process} RESTARTS=0 CHANGES=2)
set(two_restarts ${one_election} ${second_process} RESTARTS=2 CHANGES=0 RESTART_INDEXES=12)
set(member_restarts_twice ${two_restarts} RESTARTING_COPIES=2 STARTS_WITH_ETCD=6 STARTS_WITHOUT_ETCD=8)
set(both_members_restart ${two_restarts} STARTS_WITH_ETCD=12 STARTS_WITHOUT_ETCD=2)
set(stop_and_two_starts ${one_election} STOPS=1 STARTS=2)
set(reused_stop ${stop_and_two_starts} MACHINES=1 COPIES=3 RESTARTS=0 CHANGES=0)
set(stop_and_replacement ${stop_and_two_starts} MACHINES=1 COPIES=4 RESTARTS=0 CHANGES=1
    STARTS_WITHOUT_ETCD=2 STARTS_WITH_ETCD=4)
set(start_after_proof ${stop_and_two_starts} COPIES=3 RESTARTS=1 CHANGES=0 RESTART_INDEXES=4
    RESTARTING_COPIES=2 STARTS_WITH_ETCD=2 STARTS_WITHOUT_ETCD=12 RESUMING_STARTS=2 BOTH_ID_ORDERS=0)
add_model_test(incarnation SecondProcess ${any_candidate})
add_model_test(incarnation DemotionAndPromotion ${demotion_and_promotion})
add_model_test(incarnation MemberRestartsTwice ${member_restarts_twice})
add_model_test(incarnation BothMembersRestart ${both_members_restart})
add_model_test(incarnation ReusedStop ${reused_stop})
add_model_test(incarnation StopAndReplacement ${stop_and_replacement})
add_model_test(incarnation StartAfterProof ${start_after_proof})
set(WEAKEN_RESERVE_WITHOUT_INCARNATIONS ${demotion_and_promotion})
set(WEAKEN_ANNOUNCE_IN_ONE_ROUND ${member_restarts_twice})
set(WEAKEN_STORE_NO_INCARNATION ${both_members_restart})
set(WEAKEN_TRUST_STOP_WITHOUT_ETCD ${reused_stop})
set(WEAKEN_IGNORE_UNREGISTERED_STARTS ${reused_stop})
set(WEAKEN_FORMER_MEMBER_VOUCHES ${stop_and_replacement})
set(WEAKEN_CHANGE_WITHOUT_INCARNATIONS ${stop_and_replacement})
set(WEAKEN_VOUCH_WITHOUT_STORING ${start_after_proof})
add_weakening_tests(incarnation ${any_candidate})

set(delayed_feed WRITES=1 READS=2 FLUSHES=1 SWITCHES=1)
add_model_test(feed DelayedReplica ${delayed_feed})
add_weakening_tests(feed ${delayed_feed})

add_model_test(handoff FailoverOnBothSides
    SHARDS=2 STREAMS=2 IMPORTS=2 CONNECTIONS=2 WRITES=2 FAILOVERS=2 HOLD_TIMEOUTS=1)
set(WEAKEN_HAND_OFF_UNOWNED_SLOT
    SHARDS=3 STREAMS=2 IMPORTS=2 CONNECTIONS=2 WRITES=1 FAILOVERS=1 HOLD_TIMEOUTS=0)
add_model_test(handoff RivalTargets ${WEAKEN_HAND_OFF_UNOWNED_SLOT})
add_weakening_tests(handoff
    SHARDS=2 STREAMS=2 IMPORTS=2 CONNECTIONS=2 WRITES=2 FAILOVERS=2 HOLD_TIMEOUTS=1)

set(sync_faults SLOTS=2 RECORDS=2 FAILURES=1 RESTARTS=1 GAPS=1 DAMAGES=1)
add_model_test(sync AllFaults ${sync_faults})
add_model_test(sync ThreeSlots SLOTS=3 RECORDS=2 FAILURES=0 RESTARTS=0 GAPS=0 DAMAGES=0)
add_weakening_tests(sync ${sync_faults})

# journal/speculative-batches.md has the larger searches.
set(pause WRITES=2 PAUSES=1 STEPS=0 DISCONNECTIONS=0 RESTORES=0)
set(paused_primary ${pause} SHARED_HOST=0 MESSAGES=1)
set(WEAKEN_SEND_TO_SAME_HOST ${pause} SHARED_HOST=1 MESSAGES=2)
set(WEAKEN_DISCONNECTION_RESOLVES
    WRITES=2 PAUSES=0 STEPS=0 DISCONNECTIONS=2 RESTORES=1 SHARED_HOST=0 MESSAGES=1)
add_model_test(clock_round PausedPrimary ${paused_primary})
add_model_test(clock_round PausedHost ${WEAKEN_SEND_TO_SAME_HOST})
add_model_test(clock_round RestoredDisk ${WEAKEN_DISCONNECTION_RESOLVES})
add_model_test(clock_round RewoundStream
    WRITES=2 PAUSES=0 STEPS=0 DISCONNECTIONS=1 RESTORES=0 SHARED_HOST=0 MESSAGES=2)
add_model_test(clock_round AllFaults
    WRITES=1 PAUSES=1 STEPS=1 DISCONNECTIONS=2 RESTORES=1 SHARED_HOST=0 MESSAGES=2)
add_weakening_tests(clock_round ${paused_primary})
