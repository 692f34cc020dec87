/*
 * The log streams of one primary to two replicas, one of which is delayed (src/cluster/replication).
 *
 * Checked:
 *   - A committed write is on a replica's disk (P1).
 *   - No read is answered that arrived after both replicas were sealed (P2).
 *   - While one replica works, every request completes without a periodic flush: writes, reads on
 *     the primary, and a read on a working replica.
 *
 * Abstractions:
 *   - An address counts writes. The primary's own disk is immediate.
 *   - The timeout of the prompt replica expires once nothing else can happen. An earlier expiry is
 *     one of the optional flushes.
 *   - A replica that is sealed or has failed takes no more input. Its earlier messages still arrive.
 *   - Comparisons, heartbeats, handovers and demotions only add flushes or change the prompt
 *     replica, so both may happen at any time, up to the budgets FLUSHES and SWITCHES.
 *
 * Parameters: the budgets WRITES, READS, FLUSHES and SWITCHES. Each WEAKEN_ macro removes one
 * safeguard.
 */

typedef Stream {
  /* On the primary. */
  byte sent_address, sent_round, acknowledged_address, acknowledged_round;
  bool is_flushing, has_read_request;
  /* On the replica. */
  byte received_address, received_round, durable_address, reported_address, reported_round;
  bool is_stopped;
}
Stream streams[2];
chan appends[2] = [2] of { byte, byte };
chan acks[2] = [2] of { byte, byte };

byte log_end, commit_address;
byte requested_round, started_round, confirmed_round;
byte stale_round = 255;  /* That of the first read that arrived after both were sealed. */
bit prompt;
bool has_replica_read;   /* Replica 1 serves one read, which needs its log through `read_index`. */
byte read_index;
byte reads = READS, flushes = FLUSHES, switches = SWITCHES;

#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define HAS_OUTPUT(index) (streams[index].sent_address < log_end || \
                           streams[index].sent_round < requested_round)
#define IS_PROMPT_LATE (streams[prompt].acknowledged_address < log_end || \
                        streams[prompt].acknowledged_round < requested_round)
#define ARE_BOTH_STOPPED (streams[0].is_stopped && streams[1].is_stopped)

#ifdef WEAKEN_IGNORE_LATE_REPLICA
#define MUST_FLUSH false
#else
#define MUST_FLUSH (IS_PROMPT_LATE && HAS_OUTPUT(1 - prompt) && !streams[1 - prompt].is_flushing)
#endif
#ifdef WEAKEN_DELAY_READ_INDEX
#define IS_READING(index) false
#else
#define IS_READING(index) streams[index].has_read_request
#endif
#ifdef WEAKEN_CONFIRM_NEWEST_ROUND
#define CONFIRMED_BY(round) started_round
#else
#define CONFIRMED_BY(round) round
#endif
#ifdef WEAKEN_JOIN_ROUND_OF_DELAYED_FEED
#define IS_ROUND_STARTED (requested_round == streams[1 - prompt].sent_round)
#else
#define IS_ROUND_STARTED (requested_round == started_round)
#endif

#define STREAM_STEPS(index, stream) \
  :: d_step { HAS_OUTPUT(index) && nfull(appends[index]) && \
              (index == prompt || stream.is_flushing || IS_READING(index)) -> \
      appends[index] ! log_end, requested_round; \
      stream.sent_address = log_end; stream.sent_round = requested_round; \
      started_round = requested_round; stream.is_flushing = false } \
  :: d_step { !stream.is_stopped && nempty(appends[index]) -> \
      appends[index] ? stream.received_address, stream.received_round } \
  :: d_step { !stream.is_stopped && stream.durable_address < stream.received_address -> \
      stream.durable_address = stream.received_address } \
  :: d_step { !stream.is_stopped && nfull(acks[index]) && \
              (stream.reported_address < stream.durable_address || \
               stream.reported_round < stream.received_round) -> \
      stream.reported_address = stream.durable_address; \
      stream.reported_round = stream.received_round; \
      acks[index] ! stream.reported_address, stream.reported_round } \
  :: d_step { nempty(acks[index]) -> \
      acks[index] ? stream.acknowledged_address, stream.acknowledged_round; \
      commit_address = MAX(commit_address, stream.acknowledged_address); \
      confirmed_round = MAX(confirmed_round, CONFIRMED_BY(stream.acknowledged_round)); \
      assert(commit_address <= MAX(streams[0].durable_address, streams[1].durable_address)); \
      assert(confirmed_round < stale_round) }

active proctype run_streams() {
  do
  STREAM_STEPS(0, streams[0])
  STREAM_STEPS(1, streams[1])
  od
}

/* Its steps are optional, so it may end at any time. */
active proctype run_environment() {
  do
  :: d_step { log_end < WRITES -> log_end++ }
  :: d_step { reads > 0 ->
      reads--;
      requested_round = requested_round + IS_ROUND_STARTED;
      stale_round = (ARE_BOTH_STOPPED && stale_round == 255 -> requested_round : stale_round) }
  :: d_step { !has_replica_read ->
      has_replica_read = true; streams[1].has_read_request = true; read_index = commit_address }
  :: d_step { flushes > 0 -> flushes--; streams[1 - prompt].is_flushing = true }
  :: d_step { switches > 0 -> switches--; prompt = 1 - prompt }
  :: streams[0].is_stopped = true
  :: streams[1].is_stopped = true
  :: break
  od;
  do
  :: d_step { timeout ->
      if
      :: MUST_FLUSH -> streams[1 - prompt].is_flushing = true
      :: else ->
        assert(ARE_BOTH_STOPPED || commit_address == log_end && confirmed_round == requested_round);
        assert(streams[1].is_stopped || streams[1].durable_address >= read_index)
      fi }
  od
}
