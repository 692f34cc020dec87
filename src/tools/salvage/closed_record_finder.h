// Finds lost records in the closed copies of this node, without changing them.
//
// A closed copy is outdated, so a record counts only if it has the checksum of the lost one.
#pragma once

#include <string>
#include <vector>

#include "storage/log/repair_source.h"

namespace pinkv::salvage {

class ClosedRecordFinder {
 public:
  explicit ClosedRecordFinder(std::string data_directory)
      : data_directory_(std::move(data_directory)) {}

  // Searches the copies of every shard, because a slot may have moved. Returns its previous result
  // unless `lost` or the closed copies have changed.
  Task<ClosedRecords> FindRecords(StorageContext& context, std::set<LostRecord> lost);

 private:
  std::string data_directory_;
  std::vector<std::string> searched_paths_;
  std::set<LostRecord> searched_records_;
  ClosedRecords found_;
};

}  // namespace pinkv::salvage
