/*
 * Two processes for one copy, and trust after an orderly stop (incarnation_table.h and
 * stopped_copy.h in src/cluster/membership).
 *
 * Checked: of any two committed logs, one is a prefix of the other (P1).
 *
 * Copy 2 has two machines, and may start from a snapshot of its disk while its other process runs.
 * The snapshot has the initial state, or that of the last orderly stop. That is the shard's one
 * rolled-back disk. A request to copy 2 reaches either process.
 * A process that has not read etcd knows any record that etcd has ever had, and a registration may
 * reach etcd at any later time, also after its process has ended.
 *
 * Abstractions, which reconfiguration.pml refines:
 *   - Epochs are unique, a promise is on the disk, and a stream copies the whole log in one step.
 *   - An election keeps the voters. A membership change is logged and swapped in one step.
 *   - There are always three roles: three voters, or two and copy 2 as the witness. With COPIES=4,
 *     copies 1 and 3 may exchange their role instead.
 *   - A replaced process does not exit. It only learns that from the messages that it receives.
 *
 * Parameters: COPIES (3 or 4), ELECTIONS (at most 3), and the budgets WRITES, STARTS (of copy 2),
 * RESTARTS (of the others), STOPS (the orderly ones) and CHANGES. STARTS + RESTARTS is at most 3.
 * Each WEAKEN_ macro removes one safeguard.
 */

#ifndef MACHINES
#define MACHINES 2  /* Of copy 2. */
#endif
#ifndef CANDIDATES
#define CANDIDATES 15  /* The set of copies that may stand. */
#endif

#ifndef RESTARTING_COPIES
#define RESTARTING_COPIES 11  /* The set of the other copies that may restart. */
#endif
#ifndef STARTS_WITH_ETCD
#define STARTS_WITH_ETCD 15  /* The set of starts that may register, counted from 1. */
#endif
#ifndef STARTS_WITHOUT_ETCD
#define STARTS_WITHOUT_ETCD 15  /* Those that may announce themselves before that. */
#endif
#ifndef RESTART_INDEXES
#define RESTART_INDEXES 0  /* If not 0, the set of starts that are those of the other copies. */
#endif
#ifndef EARLY_ELECTIONS
#define EARLY_ELECTIONS 1  /* 0 lets copies stand only after the last start. */
#endif
#ifndef RESUMING_STARTS
#define RESUMING_STARTS 0  /* The set of starts that must use the snapshot of a stop. */
#endif
#ifndef BOTH_ID_ORDERS
#define BOTH_ID_ORDERS 1  /* 0 gives each start a lower id than the earlier ones. */
#endif
#ifndef WRITE_EPOCHS
#define WRITE_EPOCHS 15  /* The set of epochs that may have a write. */
#endif

#define PROCESSES (COPIES + MACHINES - 1)
#define COPY(process) ((process) < COPIES -> (process) : 2)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_PREFIX(first, second) (((first) & ~(second)) == 0)
#define COUNT_COPIES(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
/* A log is a bit set, with an epoch record and at most one write for each epoch. */
#define EPOCH_RECORD(epoch) BIT(2 * (epoch))
#define WRITE_RECORD(epoch) BIT(2 * (epoch) + 1)
/* An incarnation is 8 * number + id. The nth start has the id n or 8 - n. */
#define START_INDEX(incarnation) \
    ((incarnation) % 8 > 4 -> 8 - (incarnation) % 8 : (incarnation) % 8)

typedef Record {
  unsigned voters : 4;
  unsigned roles : 4;
  byte incarnations[COPIES]
}

/* StoppedCopy. It is absent if `trusted_incarnation` is 0. */
typedef Stop {
  byte trusted_incarnation;
  byte last_incarnation;
  byte registered_incarnation;
  unsigned start_indexes : 4;
  unsigned vouching_copies : 4
}

typedef Disk {
  byte log;
  unsigned version : 2;  /* Of the newest membership in the log. */
  unsigned promise : 2;
  byte incarnations[COPIES];
  bit has_unregistered_members;
  byte unregistered[4];  /* Of copy 2, by start index. */
  Stop stop
}

typedef Process {
  Disk disk;
  bit is_running;
  bit is_final;  /* It takes part. */
  bit is_trusted;
  bit is_registered;
  bit is_primary;
  bit is_candidate;
  bit is_reserved;
  unsigned id : 3;
  byte own;
  byte known[COPIES];
  Stop stop;
  byte replaced_incarnation;  /* By its registration. */
  unsigned replaced_version : 2;
  unsigned version : 2;  /* Of the record of its survey, election or epoch. */
  unsigned replies : 4;
  unsigned trusted_replies : 4;
  unsigned repeated_replies : 4;
  bit has_unregistered_members;
  byte reply_incarnations[COPIES];
  byte highest_log;
  unsigned highest_version : 2
}

Process processes[PROCESSES];
#define self processes[_pid]
#define SELF_COPY COPY(_pid)
#define BASE history[self.version]

Record history[CHANGES + 1];  /* Each version as it was first written. */
byte etcd_incarnations[COPIES], etcd_version, reserved_epoch;
byte late_incarnation, late_copy;  /* A swap that applies unless the record changes first. */
Disk snapshot;
byte committed_log = 1;
byte epoch_count, start_count;
byte writes = WRITES, starts = STARTS, restarts = RESTARTS, stops = STOPS;
bool is_initialized;
hidden byte cursor, other_cursor, is_accepted, value;
hidden Stop no_stop;
hidden Disk no_disk;

#ifdef WEAKEN_IGNORE_INCARNATIONS
#define IS_OUTDATED(process, copy, incarnation) false
#else
#define IS_OUTDATED(process, copy, incarnation) (process.known[copy] > (incarnation))
#endif
#define IS_CURRENT(index) \
    (!IS_OUTDATED(processes[index], COPY(index), processes[index].own))
#define IS_PARTICIPATING(index) (processes[index].is_final && IS_CURRENT(index))
#define IS_SURVEYING (self.is_running && !self.is_final && self.own != 0 && IS_CURRENT(_pid) && \
    (self.is_registered || HAS(STARTS_WITHOUT_ETCD, START_INDEX(self.id))))

/* An inline cannot take an array. */
#define merge(target, source) \
  for (cursor : 0 .. COPIES - 1) { target[cursor] = MAX(target[cursor], source[cursor]) } skip

inline assign_stop(target, source) {
  target.trusted_incarnation = source.trusted_incarnation;
  target.last_incarnation = source.last_incarnation;
  target.registered_incarnation = source.registered_incarnation;
  target.start_indexes = source.start_indexes; target.vouching_copies = source.vouching_copies
}

inline assign_disk(target, source) {
  target.log = source.log; target.version = source.version; target.promise = source.promise;
  target.has_unregistered_members = source.has_unregistered_members;
  for (cursor : 0 .. COPIES - 1) { target.incarnations[cursor] = source.incarnations[cursor] }
  for (cursor : 0 .. 3) { target.unregistered[cursor] = source.unregistered[cursor] }
  assign_stop(target.stop, source.stop)
}

inline clear_replies(process) {
  process.replies = 0; process.trusted_replies = 0; process.repeated_replies = 0;
  process.highest_log = 0; process.highest_version = 0; process.is_reserved = false;
  process.has_unregistered_members = false;
  for (cursor : 0 .. COPIES - 1) { process.reply_incarnations[cursor] = 0 }
  skip
}

inline end_role(process) {
  process.is_primary = false; process.is_candidate = false; process.version = 0;
  clear_replies(process)
}

inline end_process() {
  end_role(self);
  self.is_running = false; self.is_final = false; self.is_trusted = false;
  self.is_registered = false; self.id = 0; self.own = 0;
  self.replaced_incarnation = 0; self.replaced_version = 0;
  for (cursor : 0 .. COPIES - 1) { self.known[cursor] = 0 }
  assign_stop(self.stop, no_stop)
}

inline start_process() {
  start_count++;
  if
  :: BOTH_ID_ORDERS && SELF_COPY == 2 && start_count > 1 -> self.id = start_count
  :: self.id = 8 - start_count
  fi;
  d_step {
    self.is_running = true;
    merge(self.known, self.disk.incarnations);
    assign_stop(self.stop, self.disk.stop);
    self.known[SELF_COPY] = MAX(self.known[SELF_COPY], self.stop.last_incarnation)
  }
}

/* ShardMetadata::UpdateOwnIncarnation. */
inline update_own(number_step) {
  if
  :: self.own == 0 || !IS_CURRENT(_pid) ->
    if
    :: self.own != 0 -> assign_stop(self.stop, no_stop)
    :: else
    fi;
    self.own = 8 * (self.known[SELF_COPY] / 8 + number_step) + self.id;
    self.known[SELF_COPY] = self.own; self.is_registered = false;
    clear_replies(self)
  :: else
  fi
}

/* IncarnationTable::AcceptMessage for a reply. A sender describes itself by `own`. */
inline accept_reply(index) {
  for (cursor : 0 .. COPIES - 1) {
    value = (cursor == COPY(index) -> processes[index].own : processes[index].known[cursor]);
    self.known[cursor] = MAX(self.known[cursor], value)
  }
  is_accepted = IS_CURRENT(_pid) && !IS_OUTDATED(self, COPY(index), processes[index].own)
}

inline announce(index, must_store, is_unregistered) {
  merge(processes[index].known, self.known);
  if
  :: (must_store) && !IS_OUTDATED(processes[index], SELF_COPY, self.own) ->
    merge(processes[index].disk.incarnations, processes[index].known);
    processes[index].disk.has_unregistered_members =
        processes[index].disk.has_unregistered_members || (is_unregistered);
    if
    :: (is_unregistered) && SELF_COPY == 2 ->
      processes[index].disk.unregistered[START_INDEX(self.own)] = self.own
    :: else
    fi
  :: else
  fi
}

#ifdef WEAKEN_STORE_NO_INCARNATION
#define MUST_STORE false
#else
#define MUST_STORE (!self.is_registered)
#endif
inline ask_for_promise(index) {
  announce(index, MUST_STORE, true);
  accept_reply(index);
  if
  :: is_accepted && processes[index].disk.version <= self.version ->
    self.disk.promise = MAX(self.disk.promise, processes[index].disk.promise);
    self.replies = self.replies | BIT(COPY(index));
    self.has_unregistered_members = self.has_unregistered_members ||
        processes[index].disk.has_unregistered_members;
    self.repeated_replies = self.repeated_replies & ~BIT(COPY(index)) |
        ((self.reply_incarnations[COPY(index)] == processes[index].own + 1) << COPY(index));
    self.reply_incarnations[COPY(index)] = processes[index].own + 1
  :: else
  fi
}

/* CheckPromiseIsRestored. */
#define IS_ONE_OF_THREE_VOTERS (HAS(BASE.voters, SELF_COPY) && COUNT_COPIES(BASE.voters) == 3)
#ifdef WEAKEN_ANNOUNCE_TO_ONE_MEMBER
#define IS_SURVEY_COMPLETE (self.replies != 0)
#else
#define IS_SURVEY_COMPLETE (self.is_registered && !IS_ONE_OF_THREE_VOTERS -> \
    (self.replies & BASE.roles) != 0 : IS_PREFIX(BASE.roles & ~BIT(SELF_COPY), self.replies))
#endif
#ifdef WEAKEN_ANNOUNCE_IN_ONE_ROUND
#define NEEDS_ROUND false
#else
#define NEEDS_ROUND (self.is_registered && self.has_unregistered_members && \
    !IS_PREFIX(self.replies, self.repeated_replies))
#endif
#define IS_REPLY_CURRENT(copy) (!HAS(self.replies, copy) || \
    !IS_OUTDATED(self, copy, self.reply_incarnations[copy] - 1))
#define ARE_REPLIES_CURRENT (IS_REPLY_CURRENT(0) && IS_REPLY_CURRENT(1) && IS_REPLY_CURRENT(2) && \
    IS_REPLY_CURRENT(COPIES - 1))

/* ApplyRegistration. */
#ifdef WEAKEN_TRUST_STOP_WITHOUT_ETCD
#define HAS_REPLACED_STOP true
#else
#define HAS_REPLACED_STOP (self.replaced_incarnation != 0 && \
    (self.replaced_incarnation == self.stop.registered_incarnation || \
     self.replaced_incarnation == self.stop.trusted_incarnation))
#endif
#ifdef WEAKEN_FORMER_MEMBER_VOUCHES
#define VOUCHING_ROLES 15
#else
#define VOUCHING_ROLES history[self.replaced_version].roles
#endif

inline prove_stop(index) {
#ifdef WEAKEN_VOUCH_WITHOUT_STORING
  announce(index, false, false);
#else
  announce(index, true, false);
#endif
  accept_reply(index);
#ifndef WEAKEN_IGNORE_UNREGISTERED_STARTS
  for (cursor : 1 .. 3) {
    is_accepted = is_accepted &&
        (processes[index].disk.unregistered[cursor] <= self.stop.trusted_incarnation ||
         HAS(self.stop.start_indexes | BIT(START_INDEX(self.own)), cursor))
  }
#endif
  if
  :: is_accepted && !self.is_final -> end_role(self); self.is_final = true
  :: else
  fi;
  self.is_trusted = is_accepted;
  assign_stop(self.stop, no_stop)
}

inline seal(index) {
  if
  :: index != _pid -> end_role(processes[index]); accept_reply(index)
  :: else -> is_accepted = true
  fi;
  processes[index].disk.promise = self.disk.promise;
  if
  :: is_accepted && processes[index].disk.version <= self.version ->
    self.replies = self.replies | BIT(COPY(index));
    self.trusted_replies = self.trusted_replies | (processes[index].is_trusted << COPY(index));
    self.highest_log = MAX(self.highest_log, processes[index].disk.log);
    self.highest_version = MAX(self.highest_version, processes[index].disk.version)
  :: else -> end_role(self)
  fi
}

/* CheckUnreservedSealRule, or CheckSealRule and a quorum. */
#define IS_PAIR_SEALED(pair) (!IS_PREFIX(pair, BASE.voters) || IS_PREFIX(pair, self.replies) || \
    (self.trusted_replies & (pair)) != 0)
#define IS_SEAL_COMPLETE (self.is_reserved -> COUNT_COPIES(self.replies & BASE.roles) >= 2 && \
    IS_PAIR_SEALED(3) && IS_PAIR_SEALED(5) && IS_PAIR_SEALED(6) && IS_PAIR_SEALED(9) && \
    IS_PAIR_SEALED(12) : COUNT_COPIES(self.trusted_replies & BASE.voters) >= 2)

inline stream_log(index) {
  merge(processes[index].known, self.known);
  accept_reply(index);
  if
  :: is_accepted && IS_CURRENT(index) ->
    end_role(processes[index]);
    processes[index].disk.promise = self.disk.promise;
    processes[index].disk.log = self.disk.log; processes[index].disk.version = self.disk.version;
    processes[index].is_trusted = true;
    assign_stop(processes[index].stop, no_stop);
    if
    :: HAS(BASE.voters, COPY(index)) ->
      assert(IS_PREFIX(committed_log, self.disk.log) || IS_PREFIX(self.disk.log, committed_log));
      committed_log = committed_log | self.disk.log
    :: else
    fi
  :: else -> is_accepted = false
  fi
}

/* The process `index` completes the quorum, and has a role before and after the change. */
inline change_members(index) {
  merge(self.known, etcd_incarnations);
  stream_log(index);
  if
  :: is_accepted ->
    etcd_version++; reserved_epoch = self.disk.promise; late_incarnation = 0; late_copy = 0;
    history[etcd_version].voters = BASE.voters ^ (COPIES == 3 -> 4 : 10);
    history[etcd_version].roles = history[etcd_version].voters | 4;
#ifndef WEAKEN_CHANGE_WITHOUT_INCARNATIONS
    merge(etcd_incarnations, self.known);
#endif
    merge(history[etcd_version].incarnations, etcd_incarnations);
    self.version = etcd_version; self.disk.version = etcd_version;
    processes[index].disk.version = etcd_version
  :: else
  fi
}

#define IS_PEER(index) (index < PROCESSES && COPY(index) != SELF_COPY)
#define MAY_STREAM_TO(index) (IS_PEER(index) && self.is_primary && IS_CURRENT(_pid) && \
    processes[index].is_final && processes[index].disk.promise <= self.disk.promise)
/* A copy keeps its vote only if it stays a voter, and gains one only with the primary's log. */
#define CHANGED_COPIES (COPIES == 3 -> 4 : 10)
#define NEW_VOTER (COPIES == 3 -> 2 : (HAS(BASE.voters, 1) -> COPIES - 1 : 1))
#define MAY_CHANGE_WITH(index) (etcd_version < CHANGES && self.version == etcd_version && \
    reserved_epoch <= self.disk.promise && !HAS(CHANGED_COPIES, SELF_COPY) && \
    HAS(BASE.roles, COPY(index)) && !HAS(CHANGED_COPIES & BASE.voters, COPY(index)) && \
    (HAS(BASE.voters, NEW_VOTER) || COPY(index) == NEW_VOTER || \
     processes[NEW_VOTER].disk.log == self.disk.log))

#define PEER_STEPS(index) \
  :: d_step { IS_PEER(index) && IS_SURVEYING && processes[index].is_running && \
              (!HAS(self.replies, COPY(index)) || !IS_REPLY_CURRENT(COPY(index))) -> \
              ask_for_promise(index) } \
  :: d_step { IS_PEER(index) && self.stop.trusted_incarnation != 0 && self.is_registered && \
              IS_CURRENT(_pid) && HAS(self.stop.vouching_copies, COPY(index)) && \
              processes[index].is_running -> prove_stop(index) } \
  :: d_step { IS_PEER(index) && self.is_candidate && IS_PARTICIPATING(index) && \
              HAS(BASE.roles & ~self.replies, COPY(index)) && \
              processes[index].disk.promise < self.disk.promise -> seal(index) } \
  :: d_step { MAY_STREAM_TO(index) -> stream_log(index) } \
  :: d_step { MAY_STREAM_TO(index) && MAY_CHANGE_WITH(index) -> change_members(index) }

#define MAY_STAND (IS_PARTICIPATING(_pid) && HAS(CANDIDATES, SELF_COPY) && epoch_count < ELECTIONS && \
    (EARLY_ELECTIONS || starts + restarts == 0))
inline stand(base_version, has_reservation) {
  end_role(self);
  if
  :: IS_CURRENT(_pid) ->
    epoch_count++; self.disk.promise = epoch_count;
    self.is_candidate = true; self.version = base_version; self.is_reserved = has_reservation;
    if
    :: has_reservation -> reserved_epoch = epoch_count; late_incarnation = 0; late_copy = 0
    :: else
    fi;
    seal(_pid)
  :: else
  fi
}
#define STAND_WITHOUT_ETCD(index) \
  :: d_step { index <= etcd_version && MAY_STAND && HAS(history[index].voters, SELF_COPY) && \
              COUNT_COPIES(history[index].voters) == 3 -> \
              merge(self.known, history[index].incarnations); stand(index, false) }
#define START_WITHOUT_ETCD(index) \
  :: d_step { index <= etcd_version && self.is_running && !self.is_final && \
              HAS(STARTS_WITHOUT_ETCD, START_INDEX(self.id)) && \
              (self.own == 0 || !IS_CURRENT(_pid) || \
               (!self.is_registered && self.version < index)) -> \
              merge(self.known, history[index].incarnations); self.version = index; update_own(1) }

active [PROCESSES] proctype run_process() {
  is_initialized;
  do
  PEER_STEPS(0)
  PEER_STEPS(1)
  PEER_STEPS(2)
#if PROCESSES > 3
  PEER_STEPS(3)
#endif
#if PROCESSES > 4
  PEER_STEPS(4)
#endif
  STAND_WITHOUT_ETCD(0)
  START_WITHOUT_ETCD(0)
#if CHANGES > 0
  STAND_WITHOUT_ETCD(1)
  START_WITHOUT_ETCD(1)
#endif
#if CHANGES > 1
  STAND_WITHOUT_ETCD(2)
  START_WITHOUT_ETCD(2)
#endif

  :: d_step { MAY_STAND && HAS(history[etcd_version].voters, SELF_COPY) ->
#ifndef WEAKEN_RESERVE_WITHOUT_INCARNATIONS
      merge(self.known, etcd_incarnations);
#endif
      stand(etcd_version, true) }
  :: d_step { self.is_candidate && IS_SEAL_COMPLETE ->
      self.disk.log = self.highest_log | EPOCH_RECORD(self.disk.promise);
      self.disk.version = self.highest_version;
      self.is_candidate = false; self.is_primary = true; self.is_trusted = true;
      assign_stop(self.stop, no_stop); clear_replies(self) }
  :: d_step { self.is_primary && writes > 0 && HAS(WRITE_EPOCHS, self.disk.promise) &&
              !HAS(self.disk.log, 2 * self.disk.promise + 1) ->
      writes--; self.disk.log = self.disk.log | WRITE_RECORD(self.disk.promise) }

  /* RegisterCopy sends its swap, and later finds it applied. */
  :: d_step { self.is_running && !self.is_registered && HAS(STARTS_WITH_ETCD, START_INDEX(self.id)) &&
              (self.own != etcd_incarnations[SELF_COPY] || !IS_CURRENT(_pid)) ->
      merge(self.known, etcd_incarnations);
      if
      :: self.is_final
      :: else -> update_own(2)
      fi;
      if
      :: IS_CURRENT(_pid) && self.own > etcd_incarnations[SELF_COPY] ->
        self.replaced_incarnation = etcd_incarnations[SELF_COPY];
        self.replaced_version = etcd_version;
        late_incarnation = self.own; late_copy = SELF_COPY
      :: else
      fi }
  :: d_step { self.is_running && !self.is_registered && self.own == etcd_incarnations[SELF_COPY] ->
      merge(self.known, etcd_incarnations);
      self.is_registered = true;
      if
      :: self.is_final
      :: else ->
        self.version = etcd_version; self.disk.promise = MAX(self.disk.promise, reserved_epoch)
      fi;
      if
      :: self.stop.trusted_incarnation != 0 && HAS_REPLACED_STOP &&
         self.replaced_version == etcd_version ->
        self.stop.vouching_copies = self.stop.vouching_copies & VOUCHING_ROLES;
        self.stop.registered_incarnation = self.own
      :: else -> assign_stop(self.stop, no_stop)
      fi;
      self.replaced_incarnation = 0; self.replaced_version = 0 }

  :: d_step { IS_SURVEYING && IS_SURVEY_COMPLETE && ARE_REPLIES_CURRENT ->
      if
      :: NEEDS_ROUND -> self.replies = 0; self.has_unregistered_members = false
      :: else -> end_role(self); self.is_final = true
      fi }

  /* DescribeStoppedCopy. The process may have missed its registration's outcome. */
  :: d_step { SELF_COPY == 2 && stops > 0 && starts > 0 && self.own != 0 && IS_CURRENT(_pid) &&
              (self.is_trusted || self.stop.trusted_incarnation != 0) ->
      stops--;
      if
      :: self.is_trusted ->
        self.stop.trusted_incarnation = self.own; self.stop.vouching_copies = 15;
        self.stop.registered_incarnation =
            (self.is_registered -> self.own : history[etcd_version].incarnations[2]);
        self.stop.start_indexes = 0
      :: else
      fi;
      self.stop.last_incarnation = self.own;
      self.stop.start_indexes = self.stop.start_indexes | BIT(START_INDEX(self.own));
      assign_stop(self.disk.stop, self.stop); assign_disk(snapshot, self.disk);
      end_process() }

  :: atomic { HAS(RESTARTING_COPIES, SELF_COPY) && restarts > 0 &&
              (RESTART_INDEXES == 0 || HAS(RESTART_INDEXES, start_count + 1)) ->
      d_step { restarts--; end_process() }
      start_process() }

  /* The machines are alike, so the second one starts first. */
  :: atomic { SELF_COPY == 2 && starts > 0 && (starts < STARTS || _pid != 2 || MACHINES == 1) &&
              !HAS(RESTART_INDEXES, start_count + 1) &&
              (snapshot.log != 0 || !HAS(RESUMING_STARTS, start_count + 1)) ->
      d_step { starts--; end_process() }
      if
      :: d_step { !HAS(RESUMING_STARTS, start_count + 1) ->
                  assign_disk(self.disk, no_disk); self.disk.log = 1 }
      :: d_step { snapshot.log != 0 -> assign_disk(self.disk, snapshot) }
      fi;
      d_step {
        if
        :: starts == 0 -> assign_disk(snapshot, no_disk)
        :: else
        fi
      }
      start_process() }
  od
}

active proctype run_etcd() {
  d_step {
    history[0].voters = 7; history[0].roles = 7;
    for (other_cursor : 0 .. COPIES - 1) {
      etcd_incarnations[other_cursor] = 8; history[0].incarnations[other_cursor] = 8
    }
    for (other_cursor : 0 .. COPIES - 1) {
      merge(processes[other_cursor].known, etcd_incarnations);
      processes[other_cursor].own = 8; processes[other_cursor].disk.log = 1;
      processes[other_cursor].is_running = true; processes[other_cursor].is_final = true;
      processes[other_cursor].is_trusted = true; processes[other_cursor].is_registered = true
    }
    processes[0].is_primary = true;
    is_initialized = true
  }
  do
  :: d_step { late_incarnation != 0 ->
      etcd_incarnations[late_copy] = late_incarnation; late_incarnation = 0; late_copy = 0 }
  od
}
