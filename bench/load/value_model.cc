#include "load/value_model.h"

namespace pinkv::bench {

Verdict ValueModel::FinishValueRead(uint64_t id, uint32_t start_time, Outcome outcome,
                                    std::optional<ReplyView> value) {
  std::optional<Observation> observation;
  Verdict verdict;
  if (!value || value->type() == ReplyType::kNull) {
    if (outcome == Outcome::kAcknowledged) observation = Observation{.is_present = false};
  } else if (const std::optional<uint32_t> version = codec_.DecodeVersion(id, value->text())) {
    observation = Observation{.is_present = true, .version = version};
  } else {
    verdict = MakeWrongAnswer("a value of {} bytes is corrupt or belongs to another key",
                              value->text().size());
  }
  MergeVerdict(verdict, FinishAccess(id, Access::kRead, start_time, outcome, observation));
  return verdict;
}

Verdict ValueModel::FinishWithPresenceReply(uint64_t id, Access access, uint32_t start_time,
                                            const Response& response, int64_t reply_if_present) {
  Verdict verdict = CheckIntegerReply(response, 0, 1);
  std::optional<Observation> observation;
  if (verdict && response.reply) {
    observation = Observation{.is_present = response.reply->integer() == reply_if_present};
  }
  MergeVerdict(verdict, FinishAccess(id, access, start_time, response.outcome, observation));
  return verdict;
}

}  // namespace pinkv::bench
