/*
 * The clock round of one epoch, with speculative batches (src/storage/store/clock_gate.h and
 * src/cluster/replication/speculative_log.h), and the election that follows that epoch.
 *
 * Checked:
 *   - The next epoch has no write that used the time of a paused clock.
 *   - It has every acknowledged write, and no refused one.
 *   - All logs of the epoch have the same write at the same address.
 *
 * Abstractions:
 *   - A batch is one write that depends on the time, and an address counts batches.
 *   - A pause puts the primary's clocks behind. An acknowledgement that another host has sent since
 *     then reveals that, and the vote on it is immediate. A step only invalidates the stamps.
 *   - A replica may refuse any speculative batch, and the primary may give up any check.
 *   - A replica's disk is immediate. It may be saved once, and restored at any disconnection.
 *   - The election takes the longest log of any two copies whose disks were not restored, or of all.
 *
 * Parameters: the budgets WRITES, PAUSES, STEPS, DISCONNECTIONS and RESTORES, and the MESSAGES that
 * a link holds. With SHARED_HOST=1, replica 1 is paused together with the primary. Each WEAKEN_
 * macro removes one safeguard.
 */

#define NO_REFUSAL 255

typedef Log { byte end; byte writes[WRITES]; }
Log primary_log;  /* Its held batches follow `end`, up to pending_end. */
Log replica_logs[2];
Log snapshot;     /* Of replica 0. */

typedef Stream {
  /* On the primary. */
  byte next_address, sent_round, speculative_end, acknowledged_address;
  /* On the replica. */
  bool is_awaiting_rewind;
}
Stream streams[2];
/* Round, address, write or 0, whether it is speculative, whether the sender's time is behind. */
chan appends[2] = [MESSAGES] of { byte, byte, byte, bool, bool };
/* Round, durable address, refused address, pauses that precede it. */
chan acks[2] = [MESSAGES] of { byte, byte, byte, byte };

byte pending_end, unanswered_end;
byte check_rounds[WRITES];      /* By address. */
bool is_stamp_invalid[WRITES];  /* By address. */
byte requested_round, started_round, confirmed_round;
bool is_behind, is_restored, has_snapshot;

/* Sets of writes, which are numbered from 1. */
byte outdated_writes, acknowledged_writes, refused_writes;
byte write_count, pause_count;
byte steps = STEPS, disconnections = DISCONNECTIONS, restores = RESTORES;
hidden byte position, message_round, address, write_id, refused_address, ack_pause_count, speculative, behind;

#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define MIN(first, second) ((first) < (second) -> (first) : (second))
#define IS_REMOTE(replica) (!SHARED_HOST || replica == 0)
#define UNRESOLVED_END MAX(MAX(primary_log.end, unanswered_end), \
                           MAX(streams[0].speculative_end, streams[1].speculative_end))
#define HAS_HELD_BATCH (primary_log.end < pending_end)

#ifdef WEAKEN_SEND_TO_SAME_HOST
#define MAY_RECEIVE(replica) true
#else
#define MAY_RECEIVE(replica) IS_REMOTE(replica)
#endif
#ifdef WEAKEN_SEND_WITH_INVALID_STAMP
#define MAY_SPECULATE true
#else
#define MAY_SPECULATE (!is_stamp_invalid[primary_log.end])
#endif
#ifdef WEAKEN_ACCEPT_ANY_TIME
#define AGREES(replica, is_sender_behind) true
#else
#define AGREES(replica, is_sender_behind) (!is_sender_behind || !IS_REMOTE(replica))
#endif
#ifdef WEAKEN_DISCARD_UNRESOLVED_BATCHES
#define MAY_DISCARD true
#else
#define MAY_DISCARD (UNRESOLVED_END == primary_log.end)
#endif
#ifdef WEAKEN_REFUSE_UNRESOLVED_WRITES
#define GENERATION_END primary_log.end
#else
#define GENERATION_END UNRESOLVED_END
#endif
/* The design in which only replicas check a batch, which the primary logs at once. */
#ifdef WEAKEN_LOG_BEFORE_CHECK
#define HAS_CHECK_PASSED true
#else
#define HAS_CHECK_PASSED (check_rounds[primary_log.end] <= confirmed_round && \
                          !is_stamp_invalid[primary_log.end])
#endif

inline invalidate_stamps() {
  for (position : 0 .. WRITES - 1) {
    is_stamp_invalid[position] = position >= primary_log.end && position < pending_end
  }
}

inline record_acceptance(accepted_end) {
  if
  :: accepted_end > primary_log.end && accepted_end <= UNRESOLVED_END ->
     primary_log.end = accepted_end
  :: else
  fi
}

inline refuse_writes_from(first_address) {
  for (position : first_address .. pending_end - 1) {
    refused_writes = refused_writes | 1 << primary_log.writes[position];
    primary_log.writes[position] = 0;
    check_rounds[position] = 0;
    is_stamp_invalid[position] = false
  }
}

inline send_append(replica, sent_write, is_speculative) {
  appends[replica]!requested_round, streams[replica].next_address, sent_write, is_speculative,
                   is_behind;
  streams[replica].sent_round = requested_round;
  started_round = requested_round
}

inline receive_append(replica, is_refusing) {
  appends[replica]?message_round, address, write_id, speculative, behind;
  refused_address = NO_REFUSAL;
  if
  :: write_id == 0 || streams[replica].is_awaiting_rewind && address != replica_logs[replica].end
  :: else ->
     assert(address == replica_logs[replica].end);
     streams[replica].is_awaiting_rewind =
         speculative && (is_refusing || !AGREES(replica, behind));
     if
     :: streams[replica].is_awaiting_rewind -> refused_address = address
     :: else -> replica_logs[replica].writes[address] = write_id; replica_logs[replica].end++
     fi
  fi;
  acks[replica]!message_round, replica_logs[replica].end, refused_address, pause_count
}

inline receive_ack(replica) {
  acks[replica]?message_round, address, refused_address, ack_pause_count;
  record_acceptance(address);
  if
  :: refused_address != NO_REFUSAL ->
     streams[replica].speculative_end = MIN(streams[replica].speculative_end, refused_address);
#ifdef WEAKEN_ONE_REFUSAL_SUFFICES
     streams[1 - replica].speculative_end = 0;
#endif
     streams[replica].next_address = refused_address
  :: else
  fi;
  streams[replica].acknowledged_address = address;
  if
  :: IS_REMOTE(replica) ->
     confirmed_round = MAX(confirmed_round, message_round);
     if
     :: is_behind && ack_pause_count == pause_count -> is_behind = false; invalidate_stamps()
     :: else
     fi
  :: else
  fi
}

inline copy_log(target, source) {
  target.end = source.end;
  for (position : 0 .. WRITES - 1) { target.writes[position] = source.writes[position] }
}

/* The new stream starts at the end of the replica's log. */
inline reconnect(replica) {
  disconnections--;
  do :: appends[replica]?_, _, _, _, _ :: empty(appends[replica]) -> break od;
  do :: acks[replica]?_, _, _, _ :: empty(acks[replica]) -> break od;
#ifndef WEAKEN_DISCONNECTION_RESOLVES
  unanswered_end = MAX(unanswered_end, streams[replica].speculative_end);
#endif
  streams[replica].speculative_end = 0;
  record_acceptance(replica_logs[replica].end);
  replica_logs[replica].end = MIN(replica_logs[replica].end, primary_log.end);
  streams[replica].next_address = replica_logs[replica].end;
  streams[replica].sent_round = 0;
  streams[replica].acknowledged_address = 0;
  streams[replica].is_awaiting_rewind = false
}

inline check_recovered_log(log) {
  write_id = 0;
  for (position : 0 .. log.end - 1) { write_id = write_id | 1 << log.writes[position] }
  assert((write_id & outdated_writes) == 0);
  assert((write_id & refused_writes) == 0);
  assert((write_id & acknowledged_writes) == acknowledged_writes)
}

inline check_same_prefix(first, second) {
  for (position : 0 .. MIN(first.end, second.end) - 1) {
    assert(first.writes[position] == second.writes[position])
  }
}

#define STREAM_STEPS(replica) \
  :: d_step { nfull(appends[replica]) && streams[replica].sent_round < requested_round -> \
       send_append(replica, 0, false) } \
  :: d_step { nfull(appends[replica]) && streams[replica].next_address < primary_log.end -> \
       send_append(replica, primary_log.writes[streams[replica].next_address], false); \
       streams[replica].next_address++ } \
  :: d_step { nfull(appends[replica]) && streams[replica].next_address >= primary_log.end && \
              streams[replica].next_address < pending_end && MAY_RECEIVE(replica) && \
              MAY_SPECULATE -> \
       send_append(replica, primary_log.writes[streams[replica].next_address], true); \
       streams[replica].next_address++; \
       streams[replica].speculative_end = streams[replica].next_address } \
  :: d_step { nempty(appends[replica]) && nfull(acks[replica]) -> receive_append(replica, false) } \
  :: d_step { nempty(appends[replica]) && nfull(acks[replica]) -> receive_append(replica, true) } \
  :: d_step { nempty(acks[replica]) -> receive_ack(replica) } \
  :: d_step { disconnections > 0 -> reconnect(replica); skip } \
  :: d_step { IS_REMOTE(replica) && \
              MIN(streams[replica].acknowledged_address, primary_log.end) > 0 -> \
       for (position : 0 .. MIN(streams[replica].acknowledged_address, primary_log.end) - 1) { \
         acknowledged_writes = acknowledged_writes | 1 << primary_log.writes[position] \
       }; skip }

active proctype Epoch() {
  do
  :: d_step { write_count < WRITES ->
       write_count++;
       if :: is_behind -> outdated_writes = outdated_writes | 1 << write_count :: else fi;
       requested_round = started_round + 1;
       primary_log.writes[pending_end] = write_count;
       check_rounds[pending_end] = requested_round;
       is_stamp_invalid[pending_end] = false;
       pending_end++ }
  :: d_step { pause_count < PAUSES -> pause_count++; is_behind = true }
  :: d_step { steps > 0 -> steps--; invalidate_stamps(); skip }
  :: d_step { HAS_HELD_BATCH && HAS_CHECK_PASSED -> primary_log.end++ }
  :: d_step { HAS_HELD_BATCH && MAY_DISCARD ->
       refuse_writes_from(primary_log.end); pending_end = primary_log.end }
  STREAM_STEPS(0)
  STREAM_STEPS(1)
  :: d_step { restores > 0 && !has_snapshot ->
       has_snapshot = true; copy_log(snapshot, replica_logs[0]); skip }
  :: d_step { restores > 0 && has_snapshot && disconnections > 0 ->
       restores--; is_restored = true; copy_log(replica_logs[0], snapshot); reconnect(0); skip }
  :: d_step {
       check_same_prefix(primary_log, replica_logs[0]);
       check_same_prefix(primary_log, replica_logs[1]);
       check_same_prefix(replica_logs[0], replica_logs[1]);
       skip };
     break
  od;
  skip;

  /* A log can win if it is as long as that of another trusted copy, or is the longest. */
  d_step {
    address = GENERATION_END;
    refuse_writes_from(address);
    if
    :: primary_log.end >= replica_logs[1].end ||
       !is_restored && primary_log.end >= replica_logs[0].end -> check_recovered_log(primary_log)
    :: else
    fi;
    if
    :: replica_logs[1].end >= primary_log.end ||
       !is_restored && replica_logs[1].end >= replica_logs[0].end ->
       check_recovered_log(replica_logs[1])
    :: else
    fi;
    if
    :: replica_logs[0].end >= (is_restored -> MAX(primary_log.end, replica_logs[1].end)
                                           : MIN(primary_log.end, replica_logs[1].end)) ->
       check_recovered_log(replica_logs[0])
    :: else
    fi;
    skip
  }
}
