// Checks that reads show a prefix of one writer's order across keys, and never go backward (P2).
//
// The writer stores increasing sequence numbers, one pipeline at a time. The writes of one
// transaction share a number. Once any client has seen number N, each key must show at least its
// last acknowledged write up to N, even if that acknowledgement arrives later.
#pragma once

#include <map>
#include <vector>

#include "simulation/checks/key_history.h"

namespace pinkv {

class PrefixChecker {
 public:
  explicit PrefixChecker(size_t key_count) : writes_(key_count) {}

  // The highest number that was acknowledged or read.
  Word visible_number() const { return visible_number_; }

  void BeginWrite(size_t key_index, Word number);
  // The next two fail if the reads so far contradict the writes.
  Status FinishWrite(size_t key_index, Word number, CommandOutcome outcome);
  // `number` is 0 for an absent key. The read must cover the writes through `required_number`.
  Status RecordRead(size_t key_index, Word number, Word required_number);

 private:
  struct Read {
    size_t key_index;
    Word number;
    Word required_number;
  };

  Status CheckReads();
  Status CheckRead(const Read& read) const;

  std::vector<std::map<Word, CommandOutcome>> writes_;
  std::vector<Read> unchecked_reads_;
  size_t in_flight_count_ = 0;
  Word visible_number_ = 0;
};

}  // namespace pinkv
