// The sequential specification of a stream with one consumer group. It shares no code with
// src/server/commands. An entry's ID is "0-N", of which the model has only N.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulation/checks/words.h"

namespace pinkv {

// The comments list the arguments. Consumers are integers.
enum class StreamOpcode {
  kAdd,          // MAXLEN, token.
  kTrim,         // MINID.
  kDelete,       // IDs.
  kReadGroup,    // Consumer, count. It creates the stream and the group.
  kAcknowledge,  // IDs.
  kAutoClaim,    // Consumer, count. It creates the stream and the group.
  kLength,
  kRange,         // First ID, count.
  kReverseRange,  // Last ID, count.
  kReadAll,       // The last ID, the entries, and the pending entries.
};

// The first of `words` is a StreamOpcode, here and in StreamModel::Execute.
std::vector<std::string> FormatStreamCommand(const std::string& key, const Words& words);

struct StreamModel {
  struct Delivery {
    auto operator<=>(const Delivery&) const = default;

    Word consumer = 0;
    Word count = 0;
  };

  auto operator<=>(const StreamModel&) const = default;

  // Returns the reply.
  Words Execute(const Words& words);
  Words ReadAll() const;

  bool exists = false;
  Word last_id = 0;
  Word last_delivered_id = 0;
  std::map<Word, Word> entries;
  std::map<Word, Delivery> pending;
};

}  // namespace pinkv
