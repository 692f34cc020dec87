/*
 * Migrations of one slot between shards whose primaries fail at any step (src/cluster/migration).
 *
 * Checked (P3):
 *   - At most one shard owns the slot, and it has every acknowledged write.
 *   - While none does, the target of the committed handoff still has its prepared import, so the
 *     migration can finish.
 *   - The routing map always has a claim for the slot.
 *
 * Abstractions:
 *   - A shard is one log, which reconfiguration.pml justifies. A failover keeps the committed records
 *     and any prefix of the others. A deposed primary commits nothing and confirms no round, but its
 *     messages and etcd writes may still arrive.
 *   - A log record is the shard's state after it. The slot's data is its number of writes.
 *   - Catch-up rounds are merged into the prepare round.
 *   - A target may choose any shard that has the slot's data as its source, which covers stale views.
 *
 * Parameters: SHARDS, STREAMS (concurrent tail streams), and the budgets IMPORTS, CONNECTIONS, WRITES,
 * FAILOVERS and HOLD_TIMEOUTS. Each WEAKEN_ macro removes one safeguard.
 */

#define MAX_UNCOMMITTED 2
#define NO_CLAIM 0
#define NO_SWAP 255
/* The write count of data that includes a write which a failover has truncated. */
#define DIVERGED 255

typedef Ownership {
  bool is_owner;
  byte generation;   /* The claim, from 1, while the slot is owned or handed off. */
  byte write_count;
  byte incoming_id;
  bool is_prepared;
  byte handoff_id    /* The handoff's generation is generation + 1. */
}

/* A request, whose reply waits for a commit barrier. */
mtype = { SENT, WAITING, ANSWERED };
typedef Call {
  mtype state;
  byte value;
  byte barrier  /* The number of records that must still commit. */
}

typedef Shard {
  Ownership log[MAX_UNCOMMITTED + 1];  /* log[0] is committed. */
  byte uncommitted_count;
  bool is_importing;  /* SlotImporter::Import runs. Otherwise ResolvePendingImport does. */
  Call decision;      /* Its HandoffOutcomeRequest. The value is the generation, or 0 for no handoff. */
  byte published_claim;
  byte late_claim = NO_SWAP
}
Shard shards[SHARDS];

typedef Stream {
  byte id;
  bool is_requested, is_source_open, is_target_open, is_authorized, is_holding;
  Call round;          /* The value is the write count that the round carries. */
  Call expired_round   /* The round of a hold that timed out. */
}
Stream streams[STREAMS];

byte import_sources[IMPORTS + 1], import_targets[IMPORTS + 1];
/* Set once FilterBatches or CheckRecordsSurvive rejects every further tail of the import. */
bool is_tail_rejected[IMPORTS + 1];
byte import_count, acknowledged_count, highest_published_claim = 1;
byte connections = CONNECTIONS, writes = WRITES, failovers = FAILOVERS;
byte hold_timeouts = HOLD_TIMEOUTS;
hidden byte cursor, owner_count, receiver_count, claim_count;

#define COMMITTED(index) shards[index].log[0]
#define PENDING(index) shards[index].log[shards[index].uncommitted_count]
#define MAY_APPEND(index) (shards[index].uncommitted_count < MAX_UNCOMMITTED)
#define SOURCE_OF(stream_index) import_sources[streams[stream_index].id]
#define TARGET_OF(stream_index) import_targets[streams[stream_index].id]
#define INCOMING_SOURCE(index) import_sources[PENDING(index).incoming_id]
#define HOLDS(stream_index) (streams[stream_index].is_holding && SOURCE_OF(stream_index) == shard)
#define RECEIVES(stream_index) \
    (streams[stream_index].is_target_open && TARGET_OF(stream_index) == target)
#define ANY_STREAM(predicate) (predicate(0) || predicate(STREAMS / 2) || predicate(STREAMS - 1))

inline copy_record(to, from) {
  to.is_owner = from.is_owner; to.generation = from.generation; to.write_count = from.write_count;
  to.incoming_id = from.incoming_id; to.is_prepared = from.is_prepared;
  to.handoff_id = from.handoff_id
}

inline clear_record(record) {
  record.is_owner = false; record.generation = NO_CLAIM; record.write_count = 0;
  record.incoming_id = 0; record.is_prepared = false; record.handoff_id = 0
}

inline clear_call(call) { call.state = 0; call.value = 0; call.barrier = 0 }

inline advance_barrier(call) { call.barrier = (call.barrier > 0 -> call.barrier - 1 : 0) }

inline append_record(index) {
  copy_record(shards[index].log[shards[index].uncommitted_count + 1], PENDING(index));
  shards[index].uncommitted_count++
}

/* Resets a stream that neither end uses. */
inline collect_stream(closed) {
  if
  :: !closed.is_requested && !closed.is_source_open && !closed.is_target_open ->
    closed.id = 0; clear_call(closed.round); clear_call(closed.expired_round)
  :: else
  fi
}

inline close_source(closed) {
  closed.is_source_open = false; closed.is_authorized = false; closed.is_holding = false;
  collect_stream(closed)
}

inline end_import(index) {
  shards[index].is_importing = false;
  clear_call(shards[index].decision);
  for (cursor : 0 .. STREAMS - 1) {
    if
    :: TARGET_OF(cursor) == index ->
      streams[cursor].is_target_open = false; collect_stream(streams[cursor])
    :: else
    fi
  }
  skip
}

inline activate_import(index, next_generation) {
  append_record(index);
  PENDING(index).is_owner = true; PENDING(index).generation = next_generation;
  PENDING(index).incoming_id = 0; PENDING(index).is_prepared = false;
  end_import(index)
}

inline check_invariants() {
  owner_count = 0; receiver_count = 0; claim_count = 0;
  for (cursor : 0 .. SHARDS - 1) {
    owner_count = owner_count + COMMITTED(cursor).is_owner;
    claim_count = claim_count + (shards[cursor].published_claim != NO_CLAIM);
    receiver_count = receiver_count + (COMMITTED(cursor).is_prepared &&
        COMMITTED(import_sources[COMMITTED(cursor).incoming_id]).handoff_id ==
        COMMITTED(cursor).incoming_id);
    assert(!COMMITTED(cursor).is_owner || COMMITTED(cursor).write_count == acknowledged_count)
  }
  assert(owner_count + receiver_count == 1);
  assert(claim_count > 0)
}

inline commit_record() {
  if
  :: COMMITTED(shard).is_owner && shards[shard].log[1].write_count > COMMITTED(shard).write_count ->
    acknowledged_count++
  :: COMMITTED(shard).is_owner && !shards[shard].log[1].is_owner ->
    for (cursor : 1 .. import_count) {
      is_tail_rejected[cursor] = is_tail_rejected[cursor] || import_sources[cursor] == shard
    }
  :: else
  fi;
  for (cursor : 1 .. shards[shard].uncommitted_count) {
    copy_record(shards[shard].log[cursor - 1], shards[shard].log[cursor])
  }
  clear_record(PENDING(shard));
  shards[shard].uncommitted_count--;
  for (cursor : 0 .. STREAMS - 1) {
    if
    :: TARGET_OF(cursor) == shard ->
      advance_barrier(streams[cursor].round); advance_barrier(streams[cursor].expired_round)
    :: else
    fi
  }
  for (cursor : 0 .. SHARDS - 1) {
    if
    :: INCOMING_SOURCE(cursor) == shard -> advance_barrier(shards[cursor].decision)
    :: else
    fi
  }
  check_invariants()
}

#ifdef WEAKEN_RESUME_TRUNCATED_TAIL
#define CHECKS_EPOCH false
#else
#define CHECKS_EPOCH true
#endif

inline mark_truncated_writes(count) {
  count = (count > COMMITTED(shard).write_count -> DIVERGED : count)
}

inline reject_diverged_tail(index) {
  is_tail_rejected[PENDING(index).incoming_id] = is_tail_rejected[PENDING(index).incoming_id] ||
      (CHECKS_EPOCH && PENDING(index).write_count == DIVERGED)
}

/* The uncommitted records that survive a failover are those committed just before this step. */
inline fail_over() {
  do
  :: shards[shard].uncommitted_count > 0 ->
    clear_record(PENDING(shard)); shards[shard].uncommitted_count--
  :: else -> break
  od;
  for (cursor : 0 .. STREAMS - 1) {
    if
    :: SOURCE_OF(cursor) == shard ->
      mark_truncated_writes(streams[cursor].round.value);
      mark_truncated_writes(streams[cursor].expired_round.value);
      close_source(streams[cursor])
    :: else
    fi
  }
  for (cursor : 0 .. SHARDS - 1) {
    if
    :: PENDING(cursor).incoming_id != 0 && INCOMING_SOURCE(cursor) == shard ->
      mark_truncated_writes(PENDING(cursor).write_count); reject_diverged_tail(cursor)
    :: else
    fi;
    if
    :: INCOMING_SOURCE(cursor) == shard && shards[cursor].decision.state == WAITING ->
      clear_call(shards[cursor].decision)
    :: else
    fi
  }
  end_import(shard)
}

inline publish_claim(claim) {
  shards[shard].published_claim = claim;
  highest_published_claim = (claim > highest_published_claim -> claim : highest_published_claim);
  shards[shard].late_claim = NO_SWAP;
  check_invariants()
}

#define query shards[shard].decision
#define is_settling (PENDING(shard).incoming_id != 0 && !shards[shard].is_importing)

#ifdef WEAKEN_WRITE_DURING_HOLD
#define IS_HELD false
#else
#define IS_HELD ANY_STREAM(HOLDS)
#endif
#ifdef WEAKEN_ABORT_WITHOUT_DECISION
#define MAY_ABORT true
#else
#define MAY_ABORT (!PENDING(shard).is_prepared || (query.state == ANSWERED && query.value == 0))
#endif
#ifdef WEAKEN_DECIDE_BEFORE_COMMIT
#define IS_DECISION_COMMITTED true
#else
#define IS_DECISION_COMMITTED (query.barrier == 0)
#endif
#ifdef WEAKEN_CONFIRM_BY_OLD_GENERATION
#define IS_HANDOFF_CONFIRMED (highest_published_claim >= PENDING(shard).generation)
#else
#define IS_HANDOFF_CONFIRMED (highest_published_claim > PENDING(shard).generation)
#endif
#if defined(WEAKEN_PUBLISH_UNCOMMITTED_CLAIM)
#define CLAIM PENDING(shard).generation
#elif defined(WEAKEN_WITHDRAW_CLAIM_AT_HANDOFF)
#define CLAIM (COMMITTED(shard).is_owner * COMMITTED(shard).generation)
#else
#define CLAIM COMMITTED(shard).generation
#endif

/* A checkpoint taken after a handoff is followed by the record that drops the slot. */
#define BEGIN_IMPORT(from) \
  :: d_step { import_count < IMPORTS && MAY_APPEND(shard) && from != shard && \
              COMMITTED(from).generation != NO_CLAIM && \
              PENDING(shard).generation == NO_CLAIM && PENDING(shard).incoming_id == 0 -> \
      import_count++; import_sources[import_count] = from; import_targets[import_count] = shard; \
      is_tail_rejected[import_count] = !COMMITTED(from).is_owner; \
      append_record(shard); \
      PENDING(shard).incoming_id = import_count; \
      PENDING(shard).write_count = COMMITTED(from).write_count; \
      shards[shard].is_importing = true }

proctype run_shard(byte shard) {
  do
  :: d_step { writes > 0 && MAY_APPEND(shard) && PENDING(shard).is_owner && !IS_HELD ->
      writes--; append_record(shard); PENDING(shard).write_count++ }
  :: d_step { shards[shard].uncommitted_count > 0 -> commit_record() }
  :: d_step { failovers > 0 -> failovers--; fail_over() }

  BEGIN_IMPORT(0)
  BEGIN_IMPORT(1)
#if SHARDS > 2
  BEGIN_IMPORT(2)
#endif
  /* The import fails or is cancelled. */
  :: d_step { shards[shard].is_importing -> end_import(shard) }

  /* Ask for the decision. The next two steps are SlotExporter::Decide. */
  :: d_step { PENDING(shard).is_prepared && query.state == 0 -> query.state = SENT }
  :: d_step { query.state == SENT ->
#ifndef WEAKEN_KEEP_STREAM_AUTHORIZED
      for (cursor : 0 .. STREAMS - 1) {
        streams[cursor].is_authorized =
            streams[cursor].is_authorized && streams[cursor].id != PENDING(shard).incoming_id
      }
#endif
      cursor = INCOMING_SOURCE(shard);
      query.value = (PENDING(cursor).handoff_id == PENDING(shard).incoming_id ->
                     PENDING(cursor).generation + 1 : 0);
      query.barrier = shards[cursor].uncommitted_count;
      query.state = WAITING }
  :: d_step { query.state == WAITING && IS_DECISION_COMMITTED -> query.state = ANSWERED }
#ifdef WEAKEN_DECIDE_WITHOUT_ROUND
  /* A deposed primary, which never saw a handoff, answers. */
  :: d_step { query.state == SENT && failovers < FAILOVERS -> query.state = ANSWERED }
#endif
  :: d_step { query.state == ANSWERED && query.value != 0 && MAY_APPEND(shard) ->
      activate_import(shard, query.value) }
  :: d_step { query.state != 0 -> clear_call(query) }
  :: d_step { is_settling && MAY_ABORT && MAY_APPEND(shard) ->
      append_record(shard); clear_record(PENDING(shard)); end_import(shard) }

  /* RoutePublisher. A late swap is a delayed request, or one from a deposed primary. */
  :: d_step { CLAIM != shards[shard].published_claim -> publish_claim(CLAIM) }
  :: d_step { CLAIM != shards[shard].published_claim -> shards[shard].late_claim = CLAIM }
  :: d_step { shards[shard].late_claim != NO_SWAP -> publish_claim(shards[shard].late_claim) }
  :: d_step { PENDING(shard).handoff_id != 0 && IS_HANDOFF_CONFIRMED && MAY_APPEND(shard) ->
      append_record(shard); clear_record(PENDING(shard)) }
  od
}

#define stream streams[stream_number]
#define source SOURCE_OF(stream_number)

#if defined(WEAKEN_HAND_OFF_BEFORE_TARGET_COMMITS)
#define IS_TARGET_PREPARED (stream.round.state == WAITING)
#elif defined(WEAKEN_IGNORE_ROUND_SEQUENCE)
#define IS_TARGET_PREPARED (stream.expired_round.state == ANSWERED)
#else
#define IS_TARGET_PREPARED (stream.round.state == ANSWERED)
#endif
#ifdef WEAKEN_HAND_OFF_UNOWNED_SLOT
#define IS_STILL_OWNER true
#else
#define IS_STILL_OWNER (PENDING(source).is_owner && PENDING(source).generation == held_generation)
#endif

/* The target appends a round's records with a prepare record, and answers once they commit. */
#define TARGET_STEPS(call, is_next) \
  :: d_step { stream.is_target_open && call.state == SENT && is_next && \
              MAY_APPEND(TARGET_OF(stream_number)) -> \
      target = TARGET_OF(stream_number); \
      append_record(target); \
      PENDING(target).write_count = \
          (PENDING(target).write_count == DIVERGED -> DIVERGED : call.value); \
      PENDING(target).is_prepared = true; reject_diverged_tail(target); \
      call.state = WAITING; call.value = 0; call.barrier = shards[target].uncommitted_count; \
      target = 0 } \
  :: d_step { stream.is_target_open && call.state == WAITING && call.barrier == 0 -> \
      call.state = ANSWERED }

proctype run_stream(byte stream_number) {
  byte target, held_generation;
  do
  :: atomic { connections > 0 && stream.id == 0 &&
              (stream_number == 0 || streams[stream_number - 1].id != 0) ->
      select (target : 0 .. SHARDS - 1);
      if
      :: shards[target].is_importing && COMMITTED(target).incoming_id == PENDING(target).incoming_id &&
         !ANY_STREAM(RECEIVES) ->
        connections--;
        stream.id = PENDING(target).incoming_id;
        stream.is_requested = true; stream.is_target_open = true; held_generation = 0
      :: else
      fi;
      target = 0 }
  :: d_step { stream.is_requested ->
      for (cursor : 0 .. STREAMS - 1) {
        streams[cursor].is_authorized = streams[cursor].is_authorized && streams[cursor].id != stream.id
      }
      stream.is_requested = false; stream.is_source_open = true; stream.is_authorized = true }

  /* Hold the slot, and send its writes, committed or not, with the prepare request. */
  :: d_step { stream.is_source_open && stream.round.state == 0 && !is_tail_rejected[stream.id] &&
              PENDING(source).is_owner == COMMITTED(source).is_owner ->
      stream.is_holding = true; held_generation = PENDING(source).generation;
      stream.round.state = SENT; stream.round.value = PENDING(source).write_count }
  :: d_step { stream.is_holding && hold_timeouts > 0 ->
      hold_timeouts--;
      stream.is_holding = false;
      stream.expired_round.state = stream.round.state;
      stream.expired_round.value = stream.round.value;
      stream.expired_round.barrier = stream.round.barrier;
      clear_call(stream.round) }
  TARGET_STEPS(stream.expired_round, true)
  TARGET_STEPS(stream.round, stream.expired_round.state != SENT)

  :: d_step { stream.is_holding && IS_TARGET_PREPARED && stream.is_authorized && IS_STILL_OWNER &&
              MAY_APPEND(source) ->
      append_record(source);
      PENDING(source).is_owner = false; PENDING(source).handoff_id = stream.id;
      held_generation = 0;
      close_source(stream) }
  /* The stream's last message carries the committed decision. */
  :: d_step { stream.is_target_open && COMMITTED(source).handoff_id == stream.id &&
              MAY_APPEND(TARGET_OF(stream_number)) ->
      target = TARGET_OF(stream_number);
      activate_import(target, COMMITTED(source).generation + 1);
      target = 0 }

  /* Each end notices a broken connection by itself. */
  :: d_step { stream.is_source_open -> held_generation = 0; close_source(stream) }
  :: d_step { stream.is_target_open -> stream.is_target_open = false; collect_stream(stream) }
  od
}

init {
  byte index;
  atomic {
    COMMITTED(0).is_owner = true; COMMITTED(0).generation = 1; shards[0].published_claim = 1;
    for (index : 0 .. SHARDS - 1) { run run_shard(index) }
    for (index : 0 .. STREAMS - 1) { run run_stream(index) }
  }
}
