// Compares what this copy has in a lost interval with what other copies have there.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "storage/range/page_reader.h"

namespace pinkv::range {

using Members = std::map<std::string, std::string>;

class LossSurvey {
 public:
  // Reads the committed entries of all layers, as of the call.
  using LayerRead = std::function<Task<LayerPage>(MemberInterval)>;

  LossSurvey(RepairSource& repair, LayerRead read_layers, LostInterval lost)
      : repair_(repair), read_layers_(std::move(read_layers)), lost_(std::move(lost)) {}

  // Whether another copy can read a member that this one lacks, or none is lost any more. Fails
  // unless every voter has answered.
  Task<Result<bool>> CanRestoreMembers();
  // All lost members from a closed copy, or none. They have not changed after `last_change`.
  Task<Members> FindOutdatedMembers(ChangePosition last_change);

 private:
  struct Comparison {
    Members missing;  // Those of the source for which this copy has no entry.
    int64_t lost_count = 0;
    bool is_whole = false;  // It covers the whole interval.
  };

  // Stops after the page with which the missing members exceed `max_bytes`.
  Task<Result<Comparison>> Compare(std::function<Task<Result<MemberPage>>(MemberInterval)> fetch,
                                   uint64_t max_bytes);

  RepairSource& repair_;
  LayerRead read_layers_;
  LostInterval lost_;
};

}  // namespace pinkv::range
