// Connects generated values, and the replies that show them, to a RegisterModel.
#pragma once

#include "load/keyspace.h"
#include "load/register_model.h"
#include "load/value_codec.h"

namespace pinkv::bench {

// Each Finish method ends the access that BeginAccess started at `start_time`.
class ValueModel : public RegisterModel {
 public:
  ValueModel(uint64_t seed, ValueSizeRange sizes, size_t register_count)
      : RegisterModel(register_count), codec_(seed, sizes) {}

  const ValueCodec& codec() const { return codec_; }

  // If the outcome is kAcknowledged, a null or missing `value` shows absence.
  Verdict FinishValueRead(uint64_t id, uint32_t start_time, Outcome outcome,
                          std::optional<ReplyView> value);
  // For a reply of 0 or 1, which equals `reply_if_present` if a value existed beforehand.
  Verdict FinishWithPresenceReply(uint64_t id, Access access, uint32_t start_time,
                                  const Response& response, int64_t reply_if_present);

 private:
  ValueCodec codec_;
};

}  // namespace pinkv::bench
