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

# Each weakening uses parameters with which the unweakened model passes above.
set(WEAKEN_SKIP_LEADER_SYNC
    COPIES=3 EPOCHS=2 RESTARTS=1 DISK_FAULTS=1 VOTER_CHANGES=2 UNKNOWN_SWAPS=1)
set(WEAKEN_ACTIVATE_WITHOUT_HOLDER
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=1 VOTER_CHANGES=0 UNKNOWN_SWAPS=0)
set(WEAKEN_SERVE_ON_RESERVATION
    COPIES=3 EPOCHS=3 RESTARTS=0 DISK_FAULTS=0 VOTER_CHANGES=1 UNKNOWN_SWAPS=1)
add_weakening_tests(reconfiguration ${successive_disk_faults})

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
