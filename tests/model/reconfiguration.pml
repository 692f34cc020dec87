/*
 * Elections, voter changes and commit in one shard (src/cluster/election).
 *
 * Checked:
 *   - Of any two committed logs, one is a prefix of the other (P1).
 *   - A counted voter confirms a primary's epoch only while that primary has every committed entry
 *     and, unless etcd was rolled back, no later epoch is active (P2).
 *   - A candidate finds evidence of an etcd rollback only after one.
 *   - Unless etcd was rolled back, no two logs have one epoch from different elections.
 *   - With LATER_SNAPSHOTS, a log that a rollback has erased could truncate no later commit.
 *
 * Abstractions:
 *   - Elections are numbered in real time, which stands for their random ids. Their epochs are the
 *     same numbers until a rollback makes etcd reuse some.
 *   - An election has its epoch record, at most one write, and further membership records. A log is
 *     a bit set of these entries, so `&` is the common prefix.
 *   - A message takes effect when it is sent. Its receiver acts on it in a later step, or never,
 *     which covers delay and loss. A primary keeps the acknowledgements of a dead replica.
 *   - Pre-votes, timeouts and health checks only disable steps, so they are omitted. Every copy that
 *     is not a voter is a registered learner.
 *   - The copies that are not initial voters start empty. Each is a replacement node or a wiped
 *     node's new incarnation.
 *   - Only the seal detects a rollback, and it stops only that election. A swap that was prepared
 *     on a record which the rollback has erased fails.
 *   - With ETCD_OUTAGES, a copy that does not use etcd knows any record that etcd has ever had. An
 *     outage or a slow etcd only disables or delays steps. The serving lease is omitted.
 *
 * Parameters: COPIES (3 or 4), EPOCHS (at most 4), the budgets RESTARTS, DISK_FAULTS, VOTER_CHANGES
 * and UNKNOWN_SWAPS, and those with a default below. Each WEAKEN_ macro removes one safeguard.
 */

#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS 3
#endif
#ifndef WRITES
#define WRITES EPOCHS
#endif
#ifndef ETCD_ROLLBACKS
#define ETCD_ROLLBACKS 0  /* At most 1. */
#endif
#ifndef SUCCESSIONS
#define SUCCESSIONS 0  /* 1 lets a closed copy keep its log, for copy 3 to take its place. */
#endif
#ifndef LEARNER_CANDIDATES
#define LEARNER_CANDIDATES 0  /* 1 lets any learner stand, as the replacement of a primary does. */
#endif
#ifndef EPOCHS_BEFORE_ROLLBACK
#define EPOCHS_BEFORE_ROLLBACK EPOCHS
#endif
#ifndef CANDIDATES
#define CANDIDATES 15  /* The set of copies that may stand. */
#endif
#ifndef FAILING_COPIES
#define FAILING_COPIES 15  /* The set of copies that may restart or lose their disk. */
#endif
#ifndef STARTS_WITHOUT_ETCD
#define STARTS_WITHOUT_ETCD 1  /* 0 makes every restarted copy read etcd, even with ETCD_OUTAGES. */
#endif
#ifndef ETCD_OUTAGES
#define ETCD_OUTAGES 0  /* 1 adds unreserved elections, and promises restored from other copies. */
#endif
#ifndef LATER_SNAPSHOTS
#define LATER_SNAPSHOTS 0  /* 1 adds the stored votes, and the check of an erased log. */
#endif
#if ETCD_OUTAGES
#define LOGS_MEMBERSHIP 1
#elif !defined(LOGS_MEMBERSHIP)
#define LOGS_MEMBERSHIP ETCD_ROLLBACKS  /* 0 is the protocol below format level 5. */
#endif
#ifdef WEAKEN_SKIP_MEMBERSHIP_LOG
#undef LOGS_MEMBERSHIP
#define LOGS_MEMBERSHIP 0
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_PREFIX(first, second) (((first) & ~(second)) == 0)
#define LOWEST_BIT(set) ((set) & -(set))
#define HAS_ONE_BIT(set) ((set) != 0 && (set) == LOWEST_BIT(set))
#define COUNT_COPIES(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

#define ELECTION_ENTRIES (2 + LOGS_MEMBERSHIP * (1 + VOTER_CHANGES))
#define ENTRIES (EPOCHS * ELECTION_ENTRIES)
#if ENTRIES > 15
#error "a log has more entries than a short has bits"
#endif
#define EPOCH_RECORD(election) BIT(((election) - 1) * ELECTION_ENTRIES)
#define LAST_ELECTION(log) (((log) >= EPOCH_RECORD(1)) + ((log) >= EPOCH_RECORD(2)) + \
    ((log) >= EPOCH_RECORD(3)) + ((log) >= EPOCH_RECORD(4)))
#define LAST_EPOCH(log) epochs[LAST_ELECTION(log)]
/* Compares (last epoch, address). */
#define IS_HIGHER(first, second) (LAST_EPOCH(first) > LAST_EPOCH(second) || \
    (LAST_EPOCH(first) == LAST_EPOCH(second) && (first) > (second)))

/* Each is a set of copies. `voters` is empty in an absent configuration. */
typedef Configuration {
  unsigned primary : 4;
  unsigned voters : 4;
  unsigned witness : 4
}

/* The ShardRecord. */
typedef Record {
  Configuration members;
  unsigned epoch : 4;
  unsigned change_count : 3;
  unsigned reserved_epoch : 4;
  unsigned last_election : 3;  /* The holder of the newest reservation. */
  unsigned elections : 5;      /* The active one and the later ones. */
  unsigned predecessor : 4     /* The closed copy in whose place copy 3 counts. */
}

/* A LoggedMembership. Its epoch and election follow from its index. */
typedef Membership {
  Configuration members;
  unsigned base_epoch : 4;
  unsigned base_change_count : 3
}

typedef Copy {
  short log;
  short durable_log;
  short truncated_log;  /* The last abandoned branch, which a rollback can restore. */
  short trust_log;      /* The primary's log when its stream opened. */
  unsigned promise : 4;
  unsigned stored_vote : 4;
  bit has_caught_up_since_restart;

  /* Until it has restored its promise. It uses `base`, `replies` and `pending_entries` for that. */
  bit is_restoring;
  bit is_base_confirmed;

  /* As a candidate or a primary. `base` is the record as it has last read or written it. */
  unsigned election : 3;
  bit lacks_reservation;
  Record base;

  /* As a candidate. */
  unsigned replies : 4;
  unsigned trusted_replies : 4;
  unsigned stored_votes : 4;
  short highest_log;
  short pending_entries;  /* Reported records that etcd may have held and lost. */

  /* As the primary of epoch `promise`. It serves if it counts a voter. */
  bit is_primary;
  bit is_activated;
  /* Until it knows that the epoch is active: the voters that it may count meanwhile. */
  unsigned provisional_voters : 4;
  unsigned counted_voters : 4;
  unsigned epoch_record_holders : 4;
  short write_entry;
  unsigned write_holders : 4;
  short membership_entry;  /* Its newest. */
  unsigned membership_holders : 4;
  Configuration next;  /* The activation or the voter change that is under way. */
  bit is_next_uncertain
}

Copy copies[COPIES];
#define self copies[_pid]

Record etcd, backup;
/* A swap with an unknown outcome, which etcd may still apply. */
Configuration late_swap, backup_late_swap;
byte epochs[5];  /* By election. */
byte election_count = 1;
#if LOGS_MEMBERSHIP
Membership memberships[ENTRIES];
#endif
#if ETCD_OUTAGES
Membership past_records[EPOCHS + VOTER_CHANGES + ETCD_ROLLBACKS];  /* With their own versions. */
byte past_record_count;
#endif
byte unreserved_elections;

int committed_log = 1;
short closed_log;
short erased_log;  /* The log before a rollback, which a second one may bring back. */
byte wiped_copies;
byte damaged_copies;  /* Rolled back and not caught up, or wiped and not removed. */
byte writes = WRITES, restarts = RESTARTS, disk_faults = DISK_FAULTS;
byte voter_changes = VOTER_CHANGES, unknown_swaps = UNKNOWN_SWAPS;
bool is_initialized, is_etcd_rolled_back, has_successor_started;
hidden byte cursor, entry_index, entry_election;
hidden int entries;
hidden Configuration no_configuration;
hidden Record no_record;

#define REPLICA_VOTERS(members) (members.voters & ~members.primary)
/* IsMembershipQuorum: the primary and one other elector, or all the other electors. */
#define ELECTORS(members) (REPLICA_VOTERS(members) | members.witness)
#define IS_QUORUM(members, set) \
    HAS_QUORUM(members, (set) | (HAS(set, 3) -> self.base.predecessor : 0))
#define HAS_QUORUM(members, set) (IS_PREFIX(ELECTORS(members), set) || \
    ((members.primary & (set)) != 0 && (ELECTORS(members) & (set)) != 0))

/* CheckSealRule. Each of `member` and `other` is a set of one copy. */
#ifdef WEAKEN_TRUST_WIPED_MEMBER
#define COVERS(member, other) (((self.trusted_replies | wiped_copies) & (member)) != 0)
#else
#define COVERS(member, other) ((self.trusted_replies & (member)) != 0 || \
    ((self.replies & (member)) != 0 && ((self.replies | wiped_copies) & (other)) != 0))
#endif
#define IS_PAIR_SEALED(members, voter) (!HAS(REPLICA_VOTERS(members), voter) || \
    COVERS(BIT(voter), members.primary) || COVERS(members.primary, BIT(voter)))
#if LOGS_MEMBERSHIP && !defined(WEAKEN_SEAL_WITHOUT_QUORUM)
#define HAS_QUORUM_REPLIED(members) IS_QUORUM(members, self.replies)
#else
#define HAS_QUORUM_REPLIED(members) true
#endif
/* An unreserved election may have made any voter the primary. */
#if ETCD_OUTAGES && !defined(WEAKEN_SEAL_ONLY_PAIRS_OF_THE_PRIMARY)
#define ARE_SEALED(members, first, second) (!IS_PREFIX(BIT(first) | BIT(second), members.voters) || \
    COVERS(BIT(first), BIT(second)) || COVERS(BIT(second), BIT(first)))
#define ARE_ALL_PAIRS_SEALED(members) (ARE_SEALED(members, 0, 1) && ARE_SEALED(members, 0, 2) && \
    ARE_SEALED(members, 0, 3) && ARE_SEALED(members, 1, 2) && ARE_SEALED(members, 1, 3) && \
    ARE_SEALED(members, 2, 3))
#else
#define ARE_ALL_PAIRS_SEALED(members) true
#endif
/* CheckUnreservedSealRule. */
#if defined(WEAKEN_ELECT_WITH_UNTRUSTED_VOTER)
#define IS_SEALED_WITHOUT_ETCD (COUNT_COPIES(self.base.members.voters & ~self.replies) <= 1)
#elif defined(WEAKEN_ELECT_WITH_TWO_OF_FOUR)
#define IS_SEALED_WITHOUT_ETCD (COUNT_COPIES(self.base.members.voters & self.trusted_replies) >= 2)
#else
#define IS_SEALED_WITHOUT_ETCD (COUNT_COPIES(self.base.members.voters & ~self.trusted_replies) <= 1)
#endif
#ifdef WEAKEN_ELECT_WITH_ONE_OF_TWO
#define MIN_VOTERS_WITHOUT_ETCD 2
#else
#define MIN_VOTERS_WITHOUT_ETCD 3
#endif
/* No restarted copy asks a learner for its promise, so no primary may outlast the learner's seal. */
#if ETCD_OUTAGES && !defined(WEAKEN_LEARNER_SKIPS_PRIMARY)
#define HAS_LEARNER_SEALED_PRIMARY (!IS_LEARNER || (self.replies & self.base.members.primary) != 0)
#else
#define HAS_LEARNER_SEALED_PRIMARY true
#endif
#define IS_SEAL_COMPLETE (self.lacks_reservation -> IS_SEALED_WITHOUT_ETCD : \
    IS_SEALED(self.base.members) && HAS_LEARNER_SEALED_PRIMARY)
/* NeedsStoredVotes and AreStoredVotesSufficient. */
#if !LATER_SNAPSHOTS || defined(WEAKEN_STORE_NO_VOTE)
#define LACKS_STORED_VOTES false
#else
#define LACKS_STORED_VOTES \
    ((COUNT_COPIES(self.stored_votes & ALL_ROLES(self.base.members)) < 2 || \
      COUNT_COPIES(self.base.members.voters & ~self.stored_votes & ~wiped_copies) > 1) && \
     (self.lacks_reservation || epochs[self.election] != self.base.epoch + 1 || \
      (self.replies & self.base.members.primary) == 0))
#endif
#ifdef WEAKEN_STORE_WITHOUT_PROMISE
#define MAY_STORE_VOTE(index) true
#else
#define MAY_STORE_VOTE(index) \
    (HAS(self.replies, index) && copies[index].promise == epochs[self.election])
#endif
/* A copy votes once in an epoch. Only a candidate can take back its vote, which is for itself. */
#if ETCD_OUTAGES && !defined(WEAKEN_VOTE_TWICE)
#define MAY_VOTE(index) (copies[index].promise < epochs[self.election] || \
    (IS_RIVAL(copies[index]) && HAS(copies[index].replies, index)))
#else
#define MAY_VOTE(index) (copies[index].promise <= epochs[self.election])
#endif
#define IS_RIVAL(copy) (ETCD_OUTAGES && copy.election != 0 && copy.election != self.election && \
    !copy.is_primary && epochs[copy.election] == epochs[self.election])
#ifdef WEAKEN_SEAL_ONE_VOTER
#define IS_SEALED(members) (self.trusted_replies != 0)
#else
#define IS_SEALED(members) (HAS_QUORUM_REPLIED(members) && ARE_ALL_PAIRS_SEALED(members) && \
    IS_PAIR_SEALED(members, 0) && IS_PAIR_SEALED(members, 1) && \
    IS_PAIR_SEALED(members, 2) && IS_PAIR_SEALED(members, 3))
#endif

/* A successor starts after its node has closed the previous copy, and then restores its promise. */
#define AWAITS_START(index) (ETCD_OUTAGES && SUCCESSIONS && index == 3 && !has_successor_started)
#define IS_RUNNING(index) (index < COPIES && !HAS(wiped_copies, index) && !AWAITS_START(index))
#define IS_PARTICIPATING(index) (IS_RUNNING(index) && !copies[index].is_restoring)
#define IS_CANDIDATE (self.election != 0 && !self.is_primary)
#define IS_BASE_CURRENT (etcd.last_election == self.election && etcd.epoch == self.base.epoch && \
    etcd.change_count == self.base.change_count)
#define IS_NEXT_APPLIED (etcd.epoch == self.promise && HAS(etcd.elections, self.election) && \
    (self.base.epoch < self.promise || etcd.change_count > self.base.change_count))
#define MAY_CHANGE_VOTERS (self.is_activated && IS_BASE_CURRENT && voter_changes > 0 && \
    self.next.voters == 0)
#define IS_WRITE_COMMITTED ((committed_log & self.write_entry) != 0)

#ifdef WEAKEN_DEMOTE_WITHOUT_WAITING
#define COMMIT_HOLDERS 15
#else
#define COMMIT_HOLDERS (IS_WRITE_COMMITTED -> self.write_holders : self.epoch_record_holders)
#endif
#ifdef WEAKEN_SKIP_LEADER_SYNC
#define IS_LOG_DURABLE true
#else
#define IS_LOG_DURABLE (self.durable_log == self.log)
#endif
#ifdef WEAKEN_ACTIVATE_WITHOUT_HOLDER
#define ACTIVATION_HOLDERS (self.base.members.voters & ~BIT(_pid))
#else
#define ACTIVATION_HOLDERS self.epoch_record_holders
#endif

#define IS_ON_QUORUM \
    (IS_LOG_DURABLE && IS_QUORUM(self.base.members, BIT(_pid) | self.membership_holders))
#if !LOGS_MEMBERSHIP
#define MAY_SWAP true
#elif defined(WEAKEN_CHANGE_WITHOUT_QUORUM)
#define MAY_SWAP (self.is_activated || IS_ON_QUORUM)
#elif defined(WEAKEN_ACTIVATE_WITHOUT_QUORUM)
#define MAY_SWAP (!self.is_activated || IS_ON_QUORUM)
#else
#define MAY_SWAP IS_ON_QUORUM
#endif
#ifdef WEAKEN_REPLACE_UNCERTAIN_CHANGE
#define MAY_ABANDON_CHANGE (!self.is_next_uncertain || IS_BASE_CURRENT && late_swap.voters == 0)
#else
#define MAY_ABANDON_CHANGE (!self.is_next_uncertain)
#endif

/* Every write is then on a pair that the seal rule of the previous configuration covers. */
#ifdef WEAKEN_SERVE_ON_RESERVATION
#define PROVISIONAL_VOTERS (self.base.members.voters & ~BIT(_pid))
#else
#define PROVISIONAL_VOTERS (HAS(self.base.members.primary, _pid) || IS_LEARNER -> \
    REPLICA_VOTERS(self.base.members) : self.base.members.primary)
#endif
#define IS_LEARNER (!HAS(self.base.members.voters, _pid))
/* A learner is in no such pair, so its commits and rounds also wait for the previous primary. */
#ifdef WEAKEN_LEARNER_SERVES_WITH_ONE_VOTER
#define REQUIRED_COPY 0
#else
#define REQUIRED_COPY (IS_LEARNER -> self.base.members.primary : 0)
#endif
#define FOLLOWS_IF_REQUIRED(index) \
    (!HAS(REQUIRED_COPY, index) || (IS_RUNNING(index) && copies[index].promise <= self.promise))
#define CONFIRMS_ROUND(index) (HAS(self.counted_voters, index) && FOLLOWS_IF_REQUIRED(0) && \
    FOLLOWS_IF_REQUIRED(1) && FOLLOWS_IF_REQUIRED(2) && FOLLOWS_IF_REQUIRED(COPIES - 1))
#define PROVISIONAL_HOLDERS (self.provisional_voters & self.epoch_record_holders)
#ifdef WEAKEN_ALLOW_TWO_DAMAGED_DISKS
#define MAY_DAMAGE_DISK (disk_faults > 0)
#else
#define MAY_DAMAGE_DISK \
    (disk_faults > 0 && HAS(FAILING_COPIES, _pid) && (damaged_copies & ~BIT(_pid)) == 0)
#endif

/* A copy follows only the election from which its log has an epoch. */
#if LOGS_MEMBERSHIP && !defined(WEAKEN_FOLLOW_REUSED_EPOCH)
#define FOLLOWS(replica) (replica.promise <= self.promise && \
    (LAST_EPOCH(replica.log) != self.promise || LAST_ELECTION(replica.log) == self.election))
#else
#define FOLLOWS(replica) (replica.promise <= self.promise)
#endif
/* Entries may have been committed through a voter that has forgotten its promise. */
#if LOGS_MEMBERSHIP && !defined(WEAKEN_TRUNCATE_WITHOUT_CONFIRMATION)
#define MAY_TRUNCATE \
    (self.counted_voters != 0 || HAS(etcd.elections | unreserved_elections, self.election))
#else
#define MAY_TRUNCATE true
#endif
/* An epoch that only a learner has could be used again. */
#ifdef WEAKEN_STREAM_TO_LEARNER_EARLY
#define MAY_STREAM_TO(index) true
#else
#define MAY_STREAM_TO(index) \
    (!self.lacks_reservation || self.is_activated || HAS(self.base.members.voters, index))
#endif
/* Together, the two rollbacks can erase every trace of a promise. */
#ifdef WEAKEN_ALLOW_DISK_AND_ETCD_ROLLBACK
#define MAY_ROLL_BACK_DISK MAY_DAMAGE_DISK
#else
#define MAY_ROLL_BACK_DISK (MAY_DAMAGE_DISK && ETCD_ROLLBACKS == 0)
#endif

inline assign_configuration(target, source) {
  target.primary = source.primary; target.voters = source.voters; target.witness = source.witness
}

inline assign_record(target, source) {
  assign_configuration(target.members, source.members);
  target.epoch = source.epoch; target.change_count = source.change_count;
  target.reserved_epoch = source.reserved_epoch; target.last_election = source.last_election;
  target.elections = source.elections; target.predecessor = source.predecessor
}

inline clear_replies(copy) {
  copy.replies = 0; copy.trusted_replies = 0; copy.highest_log = 0; copy.pending_entries = 0;
  copy.stored_votes = 0
}

inline end_election(copy) {
  copy.election = 0; assign_record(copy.base, no_record); clear_replies(copy);
  copy.lacks_reservation = false; copy.is_restoring = false; copy.is_base_confirmed = false;
  copy.is_primary = false; copy.is_activated = false;
  copy.counted_voters = 0; copy.provisional_voters = 0;
  copy.epoch_record_holders = 0; copy.write_entry = 0; copy.write_holders = 0;
  copy.membership_entry = 0; copy.membership_holders = 0;
  assign_configuration(copy.next, no_configuration); copy.is_next_uncertain = false
}

inline raise_promise(copy, epoch) {
  if
  :: copy.promise < epoch ->
    copy.promise = epoch; copy.trust_log = 0;
    if
    :: epochs[copy.election] < epoch -> end_election(copy)
    :: else
    fi
  :: else
  fi
}

inline truncate_log(copy, source_log) {
  if
  :: disk_faults > 0 && ETCD_ROLLBACKS == 0 && !IS_PREFIX(copy.durable_log, source_log) ->
    copy.truncated_log = copy.durable_log
  :: else
  fi;
  copy.log = copy.log & source_log;
  copy.durable_log = copy.durable_log & source_log
}

/* Without a further restart, an unsynced entry would only add states. */
inline append_to_log(entry) {
  self.log = self.log | entry;
  self.durable_log = (restarts + disk_faults == 0 -> self.log : self.durable_log)
}

/* Leaves the index of the new entry in entry_index. */
inline append_entry() {
  entry_index = (self.election - 1) * ELECTION_ENTRIES;
  do
  :: HAS(self.log, entry_index) -> entry_index++
  :: else -> break
  od;
  append_to_log(BIT(entry_index))
}

#if LOGS_MEMBERSHIP
/* Leaves its index in entry_index. Entry 0 is a membership record, and stands for none. */
inline find_newest_membership(source_log) {
  entry_index = ENTRIES - 1;
  do
  :: entry_index > 0 &&
     (!HAS(source_log, entry_index) || memberships[entry_index].members.voters == 0) ->
    entry_index--
  :: else -> break
  od;
  entry_election = entry_index / ELECTION_ENTRIES + 1
}

/* Logs `next`, unless the newest record has it already. */
inline log_membership() {
  find_newest_membership(self.log);
  if
  :: entry_election == self.election &&
     memberships[entry_index].base_epoch == self.base.epoch &&
     memberships[entry_index].base_change_count == self.base.change_count &&
     memberships[entry_index].members.voters == self.next.voters &&
     memberships[entry_index].members.witness == self.next.witness
  :: else ->
    append_entry();
    assign_configuration(memberships[entry_index].members, self.next);
    memberships[entry_index].base_epoch = self.base.epoch;
    memberships[entry_index].base_change_count = self.base.change_count;
    self.membership_entry = BIT(entry_index); self.membership_holders = 0
  fi
}

#ifdef WEAKEN_IGNORE_LATER_RECORD
#define IS_BASE_LATER(record) false
#else
#define IS_BASE_LATER(record) (memberships[entry_index].base_epoch > record.epoch || \
    (memberships[entry_index].base_epoch == record.epoch && \
     memberships[entry_index].base_change_count > record.change_count))
#endif
#ifdef WEAKEN_IGNORE_UNKNOWN_ELECTION
#define IS_ELECTION_UNKNOWN(record) false
#else
#define IS_ELECTION_UNKNOWN(record) \
    (epochs[entry_election] >= record.epoch && \
     !HAS(record.elections | unreserved_elections, entry_election))
#endif
/* FindRollbackEvidence and IsPending, for the entry that find_newest_membership has found. */
#define IS_EVIDENCE(record) (IS_BASE_LATER(record) || IS_ELECTION_UNKNOWN(record))
#define IS_PENDING(record) (memberships[entry_index].base_epoch == record.epoch && \
    memberships[entry_index].base_change_count == record.change_count)
#ifdef WEAKEN_SUCCEED_WITHOUT_READING
#define IS_OBSOLETE true
#else
#define IS_OBSOLETE (!IS_EVIDENCE(etcd) && (!IS_PENDING(etcd) || (ETCD_OUTAGES && \
    COUNT_COPIES(etcd.members.voters) >= 3 && !CHANGES_VOTERS(etcd))))
#endif

/* CheckVotersAreCurrent. */
#define IS_AHEAD(record) (IS_PENDING(record) || epochs[entry_election] > record.epoch)
#define CHANGES_VOTERS(record) \
    (IS_AHEAD(record) && memberships[entry_index].members.voters != record.members.voters)
#if defined(WEAKEN_ELECT_DESPITE_PENDING_CHANGE)
#define MAY_BE_OUTDATED(record) IS_BASE_LATER(record)
#elif defined(WEAKEN_ELECT_DESPITE_LATER_RECORD)
#define MAY_BE_OUTDATED(record) (!IS_BASE_LATER(record) && CHANGES_VOTERS(record))
#else
#define MAY_BE_OUTDATED(record) (IS_BASE_LATER(record) || CHANGES_VOTERS(record))
#endif

inline inspect_membership(source_log) {
  find_newest_membership(source_log);
  if
  :: self.lacks_reservation && MAY_BE_OUTDATED(self.base) -> end_election(self)
  :: !self.lacks_reservation && IS_EVIDENCE(self.base) ->
    assert(is_etcd_rolled_back); end_election(self)
#ifndef WEAKEN_IGNORE_PENDING_RECORD
  :: !self.lacks_reservation && !IS_EVIDENCE(self.base) && IS_PENDING(self.base) ->
    self.pending_entries = self.pending_entries | BIT(entry_index)
#endif
  :: else
  fi
}

/* Leaves in `entries` the pending records whose configuration is not sealed. */
inline find_unsealed_entries() {
  entries = 0;
  for (cursor : 0 .. ENTRIES - 1) {
    entries = entries |
        ((HAS(self.pending_entries, cursor) && !IS_SEALED(memberships[cursor].members)) << cursor)
  }
  skip
}
#else
#define log_membership() skip
#define inspect_membership(source_log) skip
#define find_unsealed_entries() entries = 0
#endif

/* Commits the log through `entry`. */
inline commit_log(entry) {
  entries = self.log & (2 * entry - 1);
  assert(IS_PREFIX(committed_log, entries) || IS_PREFIX(entries, committed_log));
  assert(IS_PREFIX(entries, erased_log) || LAST_EPOCH(erased_log) < LAST_EPOCH(entries) ||
         LAST_ELECTION(erased_log) == LAST_ELECTION(entries));
  committed_log = committed_log | entries
}

/* With two voters, any other copy may be the witness. */
inline choose_next(next_voters) {
  self.next.primary = BIT(_pid); self.next.voters = next_voters;
#if LOGS_MEMBERSHIP
  if
  :: HAS_ONE_BIT(REPLICA_VOTERS(self.next)) ->
    self.next.witness = (BIT(COPIES) - 1) & ~self.next.voters;
    if
    :: self.next.witness = LOWEST_BIT(self.next.witness)
    :: COPIES > 3 -> self.next.witness = self.next.witness & (self.next.witness - 1)
    fi
  :: else
  fi
#endif
}

inline change_voters(next_voters) {
  voter_changes--;
  choose_next(next_voters);
  d_step { self.counted_voters = self.counted_voters & self.next.voters; log_membership() }
}

#if ETCD_OUTAGES
inline remember_record() {
  assign_configuration(past_records[past_record_count].members, etcd.members);
  past_records[past_record_count].base_epoch = etcd.epoch;
  past_records[past_record_count].base_change_count = etcd.change_count;
  past_record_count++
}

inline load_past_record(index) {
  assign_configuration(self.base.members, past_records[index].members);
  self.base.epoch = past_records[index].base_epoch;
  self.base.change_count = past_records[index].base_change_count
}

/* CheckPromiseIsRestored, for one configuration. */
#define ALL_ROLES(members) (members.voters | members.witness)
#if defined(WEAKEN_RESTORE_FROM_PRIMARY)
#define HAVE_ALL_REPLIED(members, set) ((self.replies & members.primary) != 0)
#else
#define HAVE_ALL_REPLIED(members, set) IS_PREFIX(set, self.replies | wiped_copies)
#endif
#ifdef WEAKEN_RESTORE_WITHOUT_WITNESS
#define IS_RESTORED_WITHOUT_ETCD(members) HAVE_ALL_REPLIED(members, members.voters)
#else
#define IS_RESTORED_WITHOUT_ETCD(members) HAVE_ALL_REPLIED(members, ALL_ROLES(members))
#endif
#ifdef WEAKEN_RESTORE_LEARNER_FROM_ETCD
#define HAS_ASKED_FOR_LATER_RECORDS(members) true
#else
#define HAS_ASKED_FOR_LATER_RECORDS(members) \
    ((self.replies & members.primary) != 0 || IS_QUORUM(members, self.replies))
#endif
#ifdef WEAKEN_SUCCEED_WITHOUT_ASKING
#define COPIES_ON_NODE BIT(_pid)
#else
#define COPIES_ON_NODE (BIT(_pid) | (SUCCESSIONS && _pid == 3 -> wiped_copies : 0))
#endif
#ifdef WEAKEN_RESTORE_VOTER_FROM_ETCD
#define IS_RESTORED_WITH_ETCD(members) HAS_ASKED_FOR_LATER_RECORDS(members)
#else
#define IS_RESTORED_WITH_ETCD(members) \
    ((members.voters & COPIES_ON_NODE) != 0 && COUNT_COPIES(members.voters) >= 3 -> \
     HAVE_ALL_REPLIED(members, members.voters) : HAS_ASKED_FOR_LATER_RECORDS(members))
#endif
#define IS_RESTORED(members) \
    (self.is_base_confirmed -> IS_RESTORED_WITH_ETCD(members) : IS_RESTORED_WITHOUT_ETCD(members))
/* In `pending_entries`: a log shows a record whose voters the copy does not know. */
#define LATER_RECORD 1

inline ask_for_promise(index) {
  self.promise = MAX(self.promise, copies[index].promise);
  self.promise = MAX(self.promise, copies[index].stored_vote);
#ifndef WEAKEN_REPORT_NO_CANDIDACY
  /* In a handover, the candidate seals itself after the primary. */
  self.promise = MAX(self.promise, epochs[copies[index].election]);
#endif
  self.replies = self.replies | BIT(index);
  find_newest_membership(copies[index].log);
#ifndef WEAKEN_RESTORE_FROM_OUTDATED_VOTERS
  if
  :: IS_BASE_LATER(self.base) -> self.pending_entries = self.pending_entries | LATER_RECORD
  :: !IS_BASE_LATER(self.base) && IS_AHEAD(self.base) ->
    self.pending_entries = self.pending_entries | BIT(entry_index)
  :: else
  fi
#endif
}

inline finish_restoring() {
  entries = self.pending_entries & LATER_RECORD;
  for (cursor : 1 .. ENTRIES - 1) {
    entries = entries |
        (HAS(self.pending_entries, cursor) && !IS_RESTORED(memberships[cursor].members))
  }
  if
  :: entries == 0 -> end_election(self)
  :: else
  fi
}

/* Ends a restart. The copy reads etcd, or starts from a saved record. */
inline begin_restoring() {
  choice = (STARTS_WITHOUT_ETCD -> 0 : past_record_count);
  select (choice : choice .. past_record_count);
  self.is_restoring = true;
  d_step {
    if
    :: choice == past_record_count ->
      assign_record(self.base, etcd);
      self.base.reserved_epoch = 0; self.base.last_election = 0; self.base.elections = 0;
      self.is_base_confirmed = true
    :: else -> load_past_record(choice); self.promise = MAX(self.base.epoch, LAST_EPOCH(self.log))
    fi;
    choice = 0;
    ask_for_promise(_pid)
  }
}
#else
#define remember_record() skip
#define begin_restoring() skip
#define ask_for_promise(index) skip
#endif

/* Only the holder of the newest reservation can have read the revision that a swap compares. */
inline apply_swap(configuration) {
  assign_configuration(etcd.members, configuration);
  if
  :: etcd.epoch < etcd.reserved_epoch ->
    etcd.epoch = etcd.reserved_epoch; etcd.change_count = 0;
    etcd.elections = BIT(etcd.last_election)
  :: else -> etcd.change_count++
  fi;
  remember_record();
  assign_configuration(late_swap, no_configuration)
}

inline finish_swap() {
  assign_configuration(self.base.members, self.next);
  if
  :: self.base.epoch < self.promise ->
    self.base.change_count = 0; commit_log(EPOCH_RECORD(self.election))
  :: else -> self.base.change_count++
  fi;
  self.base.epoch = self.promise;
  self.is_activated = true; self.provisional_voters = 0;
  self.counted_voters = REPLICA_VOTERS(self.next);
  self.membership_entry = 0; self.membership_holders = 0;
  assign_configuration(self.next, no_configuration); self.is_next_uncertain = false
}

inline end_rival_election(copy) {
  if
  :: IS_RIVAL(copy) -> end_election(copy)
  :: else
  fi
}

inline seal_voter(index) {
  end_rival_election(copies[index]);
  raise_promise(copies[index], epochs[self.election]);
  self.replies = self.replies | BIT(index);
  self.trusted_replies = self.trusted_replies | (copies[index].has_caught_up_since_restart << index);
  if
  :: IS_HIGHER(copies[index].log, self.highest_log) -> self.highest_log = copies[index].log
  :: else
  fi;
  inspect_membership(copies[index].log);
  if
  :: LAST_EPOCH(copies[index].log) >= epochs[self.election] -> end_election(self)
  /* The order of the bits requires that. The same election could have begun later. */
  :: ETCD_OUTAGES && LAST_ELECTION(copies[index].log) > self.election -> end_election(self)
  :: else
  fi
}

#define UPDATE_HOLDERS(holders, entry, replica, index) \
  holders = holders & ~BIT(index) | (((replica.log & (entry)) != 0) << index)

/* Opens the stream to a replica, or sends it one entry, and records its acknowledgement. */
inline stream_log(replica, index) {
  end_rival_election(replica);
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
  :: else -> replica.log = replica.log | LOWEST_BIT(self.log & ~replica.log)
  fi;
  replica.durable_log = replica.log;
  if
  :: replica.has_caught_up_since_restart || IS_PREFIX(replica.trust_log, replica.log) ->
    replica.has_caught_up_since_restart = true;
    replica.trust_log = 0;
    damaged_copies = damaged_copies & ~BIT(index)
  :: else
  fi;
  UPDATE_HOLDERS(self.epoch_record_holders, EPOCH_RECORD(self.election), replica, index);
  UPDATE_HOLDERS(self.write_holders, self.write_entry, replica, index);
  UPDATE_HOLDERS(self.membership_holders, self.membership_entry, replica, index);
  assert(!CONFIRMS_ROUND(index) || IS_PREFIX(committed_log, self.log));
  assert(!CONFIRMS_ROUND(index) || is_etcd_rolled_back || etcd.epoch <= self.promise)
}

inline restart_copy() {
  end_election(self);
  self.trust_log = 0;
  self.log = self.durable_log;
#ifndef WEAKEN_TRUST_RESTARTED_DISK
  self.has_caught_up_since_restart = false;
#endif
#if defined(WEAKEN_ADOPT_ACTIVE_EPOCH)
  self.promise = MAX(etcd.epoch, LAST_EPOCH(self.log))
#elif defined(WEAKEN_IGNORE_LOGGED_EPOCH)
  self.promise = etcd.reserved_epoch
#else
  self.promise = MAX(etcd.reserved_epoch, LAST_EPOCH(self.log))
#endif
}

inline damage_disk() {
  disk_faults--;
  self.stored_vote = 0;
  damaged_copies = damaged_copies | BIT(_pid);
  restart_copy();
  for (cursor : 0 .. COPIES - 1) {
    copies[cursor].truncated_log = (disk_faults > 0 -> copies[cursor].truncated_log : 0)
  }
  skip
}

/* A pending record may name any member. */
#define SEALED_MEMBERS (self.pending_entries != 0 -> 15 : BIT(_pid) | \
    self.base.members.voters | self.base.members.witness | (self.base.predecessor != 0) << 3)

/* The steps that involve a second copy. A primary follows no rival in its own epoch. */
#define PEER_STEPS(index) \
  :: d_step { IS_RUNNING(index) && self.is_restoring && !HAS(self.replies, index) -> \
              ask_for_promise(index) } \
  :: d_step { IS_PARTICIPATING(index) && IS_CANDIDATE && MAY_VOTE(index) && \
              HAS(SEALED_MEMBERS & ~self.replies, index) -> seal_voter(index) } \
  :: d_step { IS_PARTICIPATING(index) && IS_CANDIDATE && LACKS_STORED_VOTES && IS_SEAL_COMPLETE && \
              !HAS(self.stored_votes, index) && MAY_STORE_VOTE(index) -> \
              self.stored_votes = self.stored_votes | BIT(index); \
              copies[index].stored_vote = MAX(copies[index].stored_vote, epochs[self.election]) } \
  :: d_step { IS_PARTICIPATING(index) && index != _pid && self.is_primary && \
              FOLLOWS(copies[index]) && MAY_STREAM_TO(index) && \
              (epochs[copies[index].election] != self.promise || IS_RIVAL(copies[index])) -> \
              if \
              :: !IS_PREFIX(copies[index].log, self.log) && !MAY_TRUNCATE -> \
                raise_promise(copies[index], self.promise) \
              :: else -> stream_log(copies[index], index) \
              fi } \
  :: atomic { IS_RUNNING(index) && MAY_CHANGE_VOTERS && !HAS(etcd.members.voters, index) -> \
              change_voters(etcd.members.voters | BIT(index)) } \
  :: atomic { MAY_CHANGE_VOTERS && HAS(self.counted_voters, index) && \
              (self.counted_voters & ~BIT(index) & COMMIT_HOLDERS) != 0 -> \
              change_voters(etcd.members.voters & ~BIT(index)) }

#define HAS_EPOCH(index) (IS_RUNNING(index) && LAST_EPOCH(copies[index].log) == self.promise)
#define IS_EPOCH_UNUSED (!HAS_EPOCH(0) && !HAS_EPOCH(1) && !HAS_EPOCH(2) && !HAS_EPOCH(COPIES - 1))
#define MAY_STAND (HAS(CANDIDATES, _pid) && !self.is_restoring && \
    election_count < (is_etcd_rolled_back -> EPOCHS : EPOCHS_BEFORE_ROLLBACK))
/* CheckTakeover gives a learner only the epoch after the active one. */
#define MAY_STAND_AS_LEARNER (LEARNER_CANDIDATES && \
    (!ETCD_OUTAGES || MAX(etcd.reserved_epoch, self.promise) == etcd.epoch))
/* MakeLateReservation. */
#define MAY_RESERVE_LATE (etcd.epoch < self.promise && etcd.reserved_epoch <= self.promise && \
    etcd.members.voters == self.base.members.voters && \
    (etcd.epoch > self.base.epoch || \
     (etcd.epoch == self.base.epoch && etcd.change_count >= self.base.change_count)))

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

#if ETCD_OUTAGES
  /* Stand without a reservation. The poll may have shown a higher promise. */
  :: atomic { MAY_STAND ->
      select (choice : 0 .. past_record_count - 1);
      if
      :: HAS(past_records[choice].members.voters, _pid) &&
         COUNT_COPIES(past_records[choice].members.voters) >= MIN_VOTERS_WITHOUT_ETCD ->
        d_step {
          end_election(self); load_past_record(choice);
          election_count++; self.election = election_count; self.lacks_reservation = true;
          unreserved_elections = unreserved_elections | BIT(self.election)
        }
        if
        :: epochs[self.election] = MAX(self.base.epoch, self.promise) + 1
        :: epochs[self.election - 1] > MAX(self.base.epoch, self.promise) ->
          epochs[self.election] = epochs[self.election - 1] + 1
        fi;
        d_step { seal_voter(_pid) }
      :: else
      fi;
      choice = 0 }

  /* Serve with the same voters, reserve the epoch when etcd answers, and publish it. */
  :: d_step { self.lacks_reservation && self.is_primary && !self.is_activated && IS_LOG_DURABLE &&
              (self.epoch_record_holders & self.base.members.voters) != 0 ->
      self.is_activated = true; self.provisional_voters = 0;
      self.counted_voters = self.base.members.voters & ~BIT(_pid);
      commit_log(EPOCH_RECORD(self.election)) }
  :: d_step { self.lacks_reservation && self.is_primary && MAY_RESERVE_LATE ->
      assign_record(self.base, etcd);
      self.base.reserved_epoch = 0; self.base.last_election = 0; self.base.elections = 0;
      self.lacks_reservation = false;
      etcd.reserved_epoch = self.promise; etcd.last_election = self.election;
      etcd.elections = etcd.elections | BIT(self.election);
      assign_configuration(late_swap, no_configuration) }
  :: atomic { self.is_activated && self.base.epoch < self.promise && IS_BASE_CURRENT &&
              self.next.voters == 0 && self.membership_entry == EPOCH_RECORD(self.election) ->
      choose_next(etcd.members.voters); d_step { log_membership() } }

  :: atomic { AWAITS_START(_pid) && closed_log != 0 ->
      has_successor_started = true; self.promise = etcd.reserved_epoch; begin_restoring() }
  :: d_step { self.is_restoring && IS_RESTORED(self.base.members) -> finish_restoring() }
#endif

  /* Reserve. If the outcome is unknown, the candidate takes no further step. */
  :: d_step { MAY_STAND && (HAS(etcd.members.voters, _pid) || MAY_STAND_AS_LEARNER) ->
      end_election(self);
      assign_record(self.base, etcd);
      self.base.reserved_epoch = 0; self.base.last_election = 0;
      election_count++; self.election = election_count;
      epochs[self.election] = MAX(etcd.reserved_epoch, self.promise) + 1;
      etcd.reserved_epoch = epochs[self.election]; etcd.last_election = self.election;
      etcd.elections = etcd.elections | BIT(self.election);
      assign_configuration(late_swap, no_configuration) }

  /* Recover the highest log entry by entry, then append the epoch record. It has the members that
     the activation will have if every sealed voter stores it. */
  :: d_step { IS_CANDIDATE && HAS(self.replies, _pid) && IS_SEAL_COMPLETE && !LACKS_STORED_VOTES ->
#ifdef WEAKEN_SKIP_RECOVERY
      self.highest_log = self.log;
#endif
      find_unsealed_entries();
      if
      :: entries != 0
      :: entries == 0 && self.log == self.highest_log ->
        assert(is_etcd_rolled_back || IS_EPOCH_UNUSED);
        self.provisional_voters = (self.lacks_reservation -> 0 : PROVISIONAL_VOTERS);
        self.is_primary = true; self.has_caught_up_since_restart = true;
#if LOGS_MEMBERSHIP
        self.next.primary = BIT(_pid);
        self.next.voters = self.base.members.voters & (self.replies | ~self.base.members.primary);
        self.next.voters =
            (IS_LEARNER -> REPLICA_VOTERS(self.base.members) | BIT(_pid) : self.next.voters);
        self.next.voters = (self.lacks_reservation -> self.base.members.voters : self.next.voters);
        self.next.witness = self.base.members.witness;
        if
        :: self.next.witness == 0 && HAS_ONE_BIT(REPLICA_VOTERS(self.next)) ->
          self.next.witness = self.base.members.primary & ~self.next.voters
        :: else
        fi;
        log_membership();
        assign_configuration(self.next, no_configuration);
#else
        append_entry();
#endif
        self.base.elections = 0;
        clear_replies(self)
      :: entries == 0 && !IS_PREFIX(self.log, self.highest_log) ->
        if
        :: MAY_TRUNCATE -> truncate_log(self, self.highest_log)
        :: else
        fi
      :: else -> append_to_log(LOWEST_BIT(self.highest_log & ~self.log))
      fi }

  /* MakeActivatedRecord, which may demote the old primary and superseded members. */
  :: atomic { self.is_primary && !self.is_activated && self.next.voters == 0 && IS_BASE_CURRENT &&
              IS_LOG_DURABLE && ACTIVATION_HOLDERS != 0 ->
      if
      :: choice = self.base.members.voters
      :: choice = self.base.members.voters & ~self.base.members.primary
      fi;
      if
      :: wiped_copies != 0 -> choice = choice & ~wiped_copies
      :: true
      fi;
      if
      :: IS_LEARNER && (ACTIVATION_HOLDERS & ~self.base.members.primary) != 0 ->
        choice = (choice | ACTIVATION_HOLDERS) & ~self.base.members.primary
      :: choice = choice | ACTIVATION_HOLDERS
      fi;
      choose_next(choice | BIT(_pid) | self.counted_voters);
      d_step {
        choice = 0;
        self.provisional_voters = self.provisional_voters & self.next.voters;
#ifndef WEAKEN_ACTIVATE_UNLOGGED_MEMBERS
        log_membership()
#endif
      } }

#if LOGS_MEMBERSHIP
  /* Change only the witness, or rewrite the record after an abandoned change. */
  :: atomic { MAY_CHANGE_VOTERS && (self.membership_entry != 0 || COPIES > 3 && etcd.members.witness) ->
      change_voters(etcd.members.voters) }

  /* Take the place of a closed copy, and learn that another copy has. */
  :: d_step { SUCCESSIONS && _pid == 3 && closed_log != 0 && etcd.predecessor == 0 &&
              IS_PARTICIPATING(_pid) ->
      find_newest_membership(closed_log);
      etcd.predecessor = (IS_OBSOLETE -> wiped_copies & 7 : 0) }
  :: d_step { IS_BASE_CURRENT && self.base.predecessor != etcd.predecessor ->
      self.base.predecessor = etcd.predecessor }

  /* Give up a change whose record does not reach a quorum. */
  :: d_step { self.is_activated && self.next.voters != 0 && MAY_ABANDON_CHANGE ->
      self.counted_voters = self.base.members.voters & ~BIT(_pid);
      assign_configuration(self.next, no_configuration); self.is_next_uncertain = false }
#endif

  /* Swap. After an unknown outcome, only the same swap follows. */
  :: d_step { self.next.voters != 0 && IS_BASE_CURRENT && MAY_SWAP ->
      apply_swap(self.next); finish_swap() }
  :: d_step { self.next.voters != 0 && IS_BASE_CURRENT && MAY_SWAP && unknown_swaps > 0 ->
      unknown_swaps--; self.is_next_uncertain = true;
      assign_configuration(late_swap, self.next);
#if defined(WEAKEN_COUNT_AFTER_UNKNOWN_DEMOTION)
      self.counted_voters =
          (self.is_activated -> REPLICA_VOTERS(self.base.members) : self.counted_voters)
#elif defined(WEAKEN_COUNT_AFTER_UNKNOWN_PROMOTION)
      self.counted_voters = (self.is_activated -> REPLICA_VOTERS(self.next) : self.counted_voters)
#endif
    }
  :: d_step { self.is_next_uncertain && IS_NEXT_APPLIED -> finish_swap() }

  /* Serve while etcd does not answer, whatever has become of the reservation. */
  :: d_step { self.counted_voters == 0 && IS_LOG_DURABLE && PROVISIONAL_HOLDERS != 0 &&
              IS_PREFIX(REQUIRED_COPY, self.epoch_record_holders) ->
      self.provisional_voters = PROVISIONAL_HOLDERS;
      self.counted_voters = self.provisional_voters;
      commit_log(EPOCH_RECORD(self.election)) }

  /* Remove a wiped learner. */
  :: d_step { self.is_activated && IS_BASE_CURRENT && self.next.voters == 0 &&
              (damaged_copies & wiped_copies & ~etcd.members.voters & ~etcd.members.witness) != 0 ->
      damaged_copies =
          damaged_copies & ~(wiped_copies & ~etcd.members.voters & ~etcd.members.witness) }

  /* Append, sync and commit a client's write. */
  :: d_step { self.counted_voters != 0 && self.write_entry == 0 && writes > 0 ->
      writes--; append_entry(); self.write_entry = BIT(entry_index) }
  :: d_step { self.durable_log != self.log ->
      self.durable_log = self.log;
      damaged_copies = damaged_copies & ~(self.has_caught_up_since_restart << _pid) }
  :: d_step { (self.counted_voters & self.write_holders) != 0 && IS_LOG_DURABLE &&
              IS_PREFIX(REQUIRED_COPY, self.write_holders) ->
      commit_log(self.write_entry) }

  /* Power loss. */
  :: atomic { restarts > 0 && HAS(FAILING_COPIES, _pid) ->
      d_step { restarts--; restart_copy() } begin_restoring() }

  /* Restart on an older disk. */
  :: atomic { MAY_ROLL_BACK_DISK ->
      if
      :: self.truncated_log != 0 -> self.durable_log = self.truncated_log
      :: true
      fi;
      erased_log = (LATER_SNAPSHOTS -> self.durable_log : 0);
      select (choice : 0 .. ELECTION_ENTRIES * election_count);
      self.durable_log = self.durable_log & (BIT(choice) - 1);
      d_step { choice = 0; damage_disk() }
      begin_restoring() }

  /* Lose the disk. This incarnation never runs again. */
  :: atomic { MAY_DAMAGE_DISK ->
      d_step {
        closed_log = (SUCCESSIONS -> self.durable_log : 0);
        self.durable_log = 0; self.truncated_log = 0;
        damage_disk();
        self.promise = 0; wiped_copies = wiped_copies | BIT(_pid)
      }
      break }
  od
}

active proctype run_etcd() {
  d_step {
    etcd.members.primary = BIT(0); etcd.members.voters = BIT(INITIAL_VOTERS) - 1;
    etcd.members.witness = (LOGS_MEMBERSHIP && INITIAL_VOTERS == 2) << 2;
    etcd.epoch = 1; etcd.reserved_epoch = 1; etcd.last_election = 1; etcd.elections = BIT(1);
    epochs[1] = 1;
#if LOGS_MEMBERSHIP
    assign_configuration(memberships[0].members, etcd.members);
#endif
    for (cursor : 0 .. COPIES - 1) {
      copies[cursor].promise = 1;
      copies[cursor].has_caught_up_since_restart = HAS(etcd.members.voters, cursor);
      copies[cursor].log = HAS(etcd.members.voters, cursor);
      copies[cursor].durable_log = HAS(etcd.members.voters, cursor)
    }
    copies[0].election = 1; copies[0].is_primary = true; copies[0].is_activated = true;
    assign_configuration(copies[0].base.members, etcd.members); copies[0].base.epoch = 1;
    copies[0].counted_voters = REPLICA_VOTERS(etcd.members);
    copies[0].epoch_record_holders = REPLICA_VOTERS(etcd.members);
    remember_record();
    is_initialized = true
  }
  do
  :: d_step { late_swap.voters != 0 -> apply_swap(late_swap) }

  /* Copy etcd's data directory, and put that copy back later. */
  :: d_step { ETCD_ROLLBACKS > 0 && !is_etcd_rolled_back && backup.epoch == 0 ->
      assign_record(backup, etcd); assign_configuration(backup_late_swap, late_swap) }
  :: d_step { backup.epoch != 0 && (backup.last_election != etcd.last_election ||
              backup.epoch != etcd.epoch || backup.change_count != etcd.change_count ||
              backup.predecessor != etcd.predecessor) ->
      assign_record(etcd, backup); assign_configuration(late_swap, backup_late_swap);
      assign_record(backup, no_record); assign_configuration(backup_late_swap, no_configuration);
      is_etcd_rolled_back = true }
  od
}
