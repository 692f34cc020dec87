/*
 * Elections, voter changes and commit in one shard (src/cluster/election).
 *
 * Checked:
 *   - Of any two committed logs, one is a prefix of the other (P1).
 *   - A counted voter confirms a primary's epoch only while no later epoch is active (P2).
 *
 * Abstractions:
 *   - An epoch has its epoch record and at most one write. A log is a bit set of these entries, so
 *     `&` is the common prefix, and `>` compares (last epoch, address).
 *   - A message takes effect when it is sent. Its receiver acts on it in a later step, or never,
 *     which covers delay and loss. A primary keeps the acknowledgements of a dead replica.
 *   - Pre-votes, timeouts and health checks only disable steps, so they are omitted. Every copy that
 *     is not a voter is a registered learner.
 *   - Copies from index 3 start empty. Each is a replacement node or a wiped node's new incarnation.
 *
 * Parameters: COPIES (3 or 4), EPOCHS (at most 4), and the budgets RESTARTS, DISK_FAULTS,
 * VOTER_CHANGES and UNKNOWN_SWAPS. Each WEAKEN_ macro removes one safeguard.
 */

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define IS_PREFIX(first, second) (((first) & ~(second)) == 0)
#define EPOCH_RECORD(epoch) BIT(2 * (epoch) - 2)
#define WRITE_RECORD(epoch) BIT(2 * (epoch) - 1)

/* The ShardRecord in etcd. */
byte active_epoch = 1, primary = 0, voters = 7;
byte reserved_epoch = 1, reserved_by = 0;
/* Bit v is set if a swap to the voter set v has an unknown outcome and may still be applied. */
int late_swaps;

typedef Copy {
  byte log;
  byte durable_log;
  byte truncated_log;  /* The last abandoned branch, which a rollback can restore. */
  byte promise;
  bool has_caught_up_since_restart;
  byte trust_log;      /* The primary's log when its stream opened. */

  /* As a candidate. */
  byte candidate_epoch, base_primary, base_voters;
  byte replies, trusted_replies, highest_log;

  /* As the primary of epoch `promise`. It serves if it counts a voter. */
  bool is_primary;
  /* Until it knows that the epoch is active: the voters that it may count meanwhile. */
  byte provisional_voters;
  byte counted_voters, epoch_record_holders, write_holders;
}
Copy copies[COPIES];
#define self copies[_pid]

byte committed_log = 1;
byte wiped_copies;
byte damaged_copies;  /* Rolled back and not caught up, or wiped and not removed. */
byte restarts = RESTARTS, disk_faults = DISK_FAULTS;
byte voter_changes = VOTER_CHANGES, unknown_swaps = UNKNOWN_SWAPS;
bool is_initialized;
hidden byte cursor, missing_entries;

/* CheckSealRule */
#ifdef WEAKEN_TRUST_WIPED_MEMBER
#define COVERS(member, other) (HAS(self.trusted_replies | wiped_copies, member))
#else
#define COVERS(member, other) (HAS(self.trusted_replies, member) || \
    (HAS(self.replies, member) && HAS(self.replies | wiped_copies, other)))
#endif
#define IS_PAIR_SEALED(voter) (!HAS(self.base_voters, voter) || voter == self.base_primary || \
    COVERS(voter, self.base_primary) || COVERS(self.base_primary, voter))
#ifdef WEAKEN_SEAL_ONE_VOTER
#define IS_SEALED (self.trusted_replies != 0)
#else
#define IS_SEALED (IS_PAIR_SEALED(0) && IS_PAIR_SEALED(1) && IS_PAIR_SEALED(2) && IS_PAIR_SEALED(3))
#endif

#define HOLDS_RESERVATION (self.is_primary && reserved_epoch == self.promise)
#define IS_ACTIVATED (self.counted_voters != 0 && self.provisional_voters == 0)
#define IS_PRIMARY (HOLDS_RESERVATION && IS_ACTIVATED)
#define REPLICA_VOTERS (voters & ~BIT(_pid))
#define MAY_CHANGE_VOTERS (IS_PRIMARY && voter_changes > 0 && self.counted_voters == REPLICA_VOTERS)
#define IS_WRITE_APPENDED ((self.log & WRITE_RECORD(self.promise)) != 0)
#define IS_WRITE_COMMITTED ((committed_log & WRITE_RECORD(self.promise)) != 0)

#ifdef WEAKEN_DEMOTE_WITHOUT_WAITING
#define COMMIT_HOLDERS 255
#else
#define COMMIT_HOLDERS (IS_WRITE_COMMITTED -> self.write_holders : self.epoch_record_holders)
#endif
#ifdef WEAKEN_SKIP_LEADER_SYNC
#define IS_LOG_DURABLE true
#else
#define IS_LOG_DURABLE (self.durable_log == self.log)
#endif
#ifdef WEAKEN_ACTIVATE_WITHOUT_HOLDER
#define ACTIVATION_HOLDERS REPLICA_VOTERS
#else
#define ACTIVATION_HOLDERS self.epoch_record_holders
#endif
/* Every write is then on a pair that the seal rule of the previous configuration covers. */
#ifdef WEAKEN_SERVE_ON_RESERVATION
#define PROVISIONAL_VOTERS (self.base_voters & ~BIT(_pid))
#else
#define PROVISIONAL_VOTERS (self.base_primary == _pid -> self.base_voters & ~BIT(_pid) : \
    BIT(self.base_primary))
#endif
#ifdef WEAKEN_ALLOW_TWO_DAMAGED_DISKS
#define MAY_DAMAGE_DISK (disk_faults > 0)
#else
#define MAY_DAMAGE_DISK (disk_faults > 0 && (damaged_copies & ~BIT(_pid)) == 0)
#endif

inline end_election(copy) {
  copy.candidate_epoch = 0; copy.base_primary = 0; copy.base_voters = 0;
  copy.replies = 0; copy.trusted_replies = 0; copy.highest_log = 0
}

inline end_role(copy) {
  copy.is_primary = false; copy.counted_voters = 0; copy.provisional_voters = 0;
  copy.epoch_record_holders = 0; copy.write_holders = 0; copy.trust_log = 0
}

inline raise_promise(copy, epoch) {
  if
  :: copy.promise < epoch ->
    copy.promise = epoch;
    end_role(copy);
    if
    :: copy.candidate_epoch < epoch -> end_election(copy)
    :: else
    fi
  :: else
  fi
}

inline truncate_log(copy, source_log) {
  if
  :: disk_faults > 0 && !IS_PREFIX(copy.durable_log, source_log) ->
    copy.truncated_log = copy.durable_log
  :: else
  fi;
  copy.log = copy.log & source_log;
  copy.durable_log = copy.durable_log & source_log
}

inline append_next_entry(copy, source_log) {
  missing_entries = source_log & ~copy.log;
  copy.log = copy.log | (missing_entries & -missing_entries)
}

inline commit_log() {
  assert(IS_PREFIX(committed_log, self.log) || IS_PREFIX(self.log, committed_log));
  committed_log = committed_log | self.log
}

/* Only the holder of the newest reservation can have read the revision that a swap compares. */
inline apply_swap(next_voters) {
  voters = next_voters; active_epoch = reserved_epoch; primary = reserved_by; late_swaps = 0
}

inline swap_voters(next_voters) {
  if
  :: apply_swap(next_voters);
    if
    :: IS_ACTIVATED -> self.counted_voters = REPLICA_VOTERS
    :: else
    fi
  :: unknown_swaps > 0 ->
    unknown_swaps--;
    late_swaps = late_swaps | BIT(next_voters);
#if defined(WEAKEN_COUNT_AFTER_UNKNOWN_DEMOTION)
    self.counted_voters = (IS_ACTIVATED -> REPLICA_VOTERS : self.counted_voters)
#elif defined(WEAKEN_COUNT_AFTER_UNKNOWN_PROMOTION)
    self.counted_voters = (IS_ACTIVATED -> (next_voters) & ~BIT(_pid) : self.counted_voters)
#endif
  fi
}

inline seal_voter(index) {
  raise_promise(copies[index], self.candidate_epoch);
  self.replies = self.replies | BIT(index);
  self.trusted_replies = self.trusted_replies | (copies[index].has_caught_up_since_restart << index);
  self.highest_log = (copies[index].log > self.highest_log -> copies[index].log : self.highest_log)
}

/* Opens the stream to a replica, or sends it one entry, and records its acknowledgement. */
inline stream_log(replica, index) {
  if
  :: replica.promise < self.promise || !IS_PREFIX(replica.log, self.log) ||
     (!replica.has_caught_up_since_restart && replica.trust_log == 0) ->
    raise_promise(replica, self.promise);
    truncate_log(replica, self.log);
#ifdef WEAKEN_TRUST_BEFORE_CATCHING_UP
    replica.trust_log = 0
#else
    replica.trust_log = self.log
#endif
  :: else -> append_next_entry(replica, self.log)
  fi;
  replica.durable_log = replica.log;
  if
  :: replica.has_caught_up_since_restart || IS_PREFIX(replica.trust_log, replica.log) ->
    replica.has_caught_up_since_restart = true;
    replica.trust_log = 0;
    damaged_copies = damaged_copies & ~BIT(index)
  :: else
  fi;
  self.epoch_record_holders = self.epoch_record_holders & ~BIT(index) |
                              (((replica.log & EPOCH_RECORD(self.promise)) != 0) << index);
  self.write_holders = self.write_holders & ~BIT(index) |
                       (((replica.log & WRITE_RECORD(self.promise)) != 0) << index);
  assert(!HAS(self.counted_voters, index) || active_epoch <= self.promise)
}

inline restart_copy() {
  end_election(self);
  end_role(self);
  self.log = self.durable_log;
#ifndef WEAKEN_TRUST_RESTARTED_DISK
  self.has_caught_up_since_restart = false;
#endif
#ifdef WEAKEN_ADOPT_ACTIVE_EPOCH
  self.promise = active_epoch
#else
  self.promise = reserved_epoch
#endif
}

inline damage_disk() {
  disk_faults--;
  damaged_copies = damaged_copies | BIT(_pid);
  restart_copy();
  for (cursor : 0 .. COPIES - 1) {
    copies[cursor].truncated_log = (disk_faults > 0 -> copies[cursor].truncated_log : 0)
  }
  skip
}

#define IS_RUNNING(index) (index < COPIES && !HAS(wiped_copies, index))

/* The steps that involve a second copy. */
#define PEER_STEPS(index) \
  :: d_step { IS_RUNNING(index) && HAS(self.base_voters & ~self.replies, index) && \
              copies[index].promise <= self.candidate_epoch -> seal_voter(index) } \
  :: d_step { IS_RUNNING(index) && index != _pid && self.is_primary && \
              copies[index].promise <= self.promise -> stream_log(copies[index], index) } \
  :: atomic { IS_RUNNING(index) && MAY_CHANGE_VOTERS && !HAS(voters, index) -> \
              voter_changes--; swap_voters(voters | BIT(index)) } \
  :: atomic { MAY_CHANGE_VOTERS && HAS(self.counted_voters, index) && \
              (self.counted_voters & ~BIT(index) & COMMIT_HOLDERS) != 0 -> \
              voter_changes--; self.counted_voters = self.counted_voters & ~BIT(index); \
              swap_voters(voters & ~BIT(index)) }

active [COPIES] proctype run_copy() {
  byte choice;
  is_initialized;
  do
  PEER_STEPS(0)
  PEER_STEPS(1)
  PEER_STEPS(2)
#if COPIES > 3
  PEER_STEPS(3)
#endif

  /* Reserve. A late reservation is one whose candidate takes no further step. */
  :: d_step { HAS(voters, _pid) && reserved_epoch < EPOCHS ->
      reserved_epoch++; reserved_by = _pid; late_swaps = 0;
      end_election(self);
      self.candidate_epoch = reserved_epoch; self.base_primary = primary; self.base_voters = voters }

  /* Recover the highest log entry by entry, then append the epoch record. */
  :: d_step { HAS(self.replies, _pid) && IS_SEALED ->
#ifdef WEAKEN_SKIP_RECOVERY
      self.highest_log = self.log;
#endif
      if
      :: self.log == self.highest_log ->
        self.provisional_voters = PROVISIONAL_VOTERS;
        end_election(self);
        self.is_primary = true; self.has_caught_up_since_restart = true;
        self.log = self.log | EPOCH_RECORD(self.promise)
      :: !IS_PREFIX(self.log, self.highest_log) -> truncate_log(self, self.highest_log)
      :: else -> append_next_entry(self, self.highest_log)
      fi }

  /* Swap in MakeActivatedRecord, which may demote the old primary and superseded members. */
  :: atomic { HOLDS_RESERVATION && active_epoch < self.promise && IS_LOG_DURABLE &&
              ACTIVATION_HOLDERS != 0 ->
      if
      :: choice = voters
      :: choice = voters & ~BIT(primary)
      fi;
      if
      :: wiped_copies != 0 -> choice = choice & ~wiped_copies
      :: true
      fi;
      choice = choice | BIT(_pid) | ACTIVATION_HOLDERS | self.counted_voters;
      if
      :: self.counted_voters == 0 -> self.provisional_voters = self.provisional_voters & choice
      :: else
      fi;
      swap_voters(choice);
      choice = 0 }

  /* Learn that the epoch is active. */
  :: d_step { self.is_primary && !IS_ACTIVATED && active_epoch == self.promise ->
      self.provisional_voters = 0;
      self.counted_voters = REPLICA_VOTERS;
      if
      :: IS_WRITE_APPENDED
      :: else -> commit_log()
      fi }

  /* Serve while etcd does not answer, whatever has become of the reservation. */
  :: d_step { self.counted_voters == 0 && IS_LOG_DURABLE &&
              (self.provisional_voters & self.epoch_record_holders) != 0 ->
      self.provisional_voters = self.provisional_voters & self.epoch_record_holders;
      self.counted_voters = self.provisional_voters;
      commit_log() }

  /* After an unknown outcome, rewrite the record unchanged. */
  :: atomic { IS_PRIMARY && self.counted_voters != REPLICA_VOTERS -> swap_voters(voters) }

  /* Remove a wiped learner. */
  :: d_step { IS_PRIMARY && (damaged_copies & wiped_copies & ~voters) != 0 ->
      damaged_copies = damaged_copies & ~(wiped_copies & ~voters); late_swaps = 0 }

  /* Append, sync and commit a client's write. */
  :: d_step { self.counted_voters != 0 -> self.log = self.log | WRITE_RECORD(self.promise) }
  :: d_step { self.durable_log != self.log ->
      self.durable_log = self.log;
      damaged_copies = damaged_copies & ~(self.has_caught_up_since_restart << _pid) }
  :: d_step { (self.counted_voters & self.write_holders) != 0 && IS_LOG_DURABLE -> commit_log() }

  /* Power loss. */
  :: d_step { restarts > 0 -> restarts--; restart_copy() }

  /* Restart on an older disk. */
  :: atomic { MAY_DAMAGE_DISK ->
      if
      :: self.truncated_log != 0 -> self.durable_log = self.truncated_log
      :: true
      fi;
      select (choice : 0 .. 2 * reserved_epoch);
      d_step { self.durable_log = self.durable_log & (BIT(choice) - 1); choice = 0; damage_disk() } }

  /* Lose the disk. This incarnation never runs again. */
  :: atomic { MAY_DAMAGE_DISK ->
      d_step {
        self.durable_log = 0; self.truncated_log = 0;
        damage_disk();
        self.promise = 0; wiped_copies = wiped_copies | BIT(_pid)
      }
      break }
  od
}

active proctype run_etcd() {
  byte late_voters;
  d_step {
    for (cursor : 0 .. COPIES - 1) {
      copies[cursor].promise = 1;
      copies[cursor].has_caught_up_since_restart = HAS(voters, cursor);
      copies[cursor].log = HAS(voters, cursor);
      copies[cursor].durable_log = HAS(voters, cursor)
    }
    copies[0].is_primary = true; copies[0].counted_voters = 6; copies[0].epoch_record_holders = 6;
    is_initialized = true
  }
  do
  :: atomic { late_swaps != 0 ->
      select (late_voters : 3 .. 15);
      if
      :: HAS(late_swaps, late_voters) -> apply_swap(late_voters)
      :: else
      fi;
      late_voters = 0 }
  od
}
