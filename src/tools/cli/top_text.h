// The text form of `pinkv top`.
#pragma once

#include <map>
#include <string>

#include "cluster/metadata/json.h"
#include "tools/cli/progress_meter.h"

namespace pinkv {

struct TopLayout {
  std::string sort_field = "requests_per_second";  // Of a shard or a node in the summary.
  size_t max_row_count = 10;                       // Of each table.
  size_t max_line_count = SIZE_MAX;                // The tables are shortened to fit.
};

class TopFormatter {
 public:
  // `summary` comes from SummarizeActivity. Call it inside ParseJson: a missing field throws.
  std::string FormatFrame(const Json& summary, const TopLayout& layout, MonotonicTime now);

 private:
  std::map<std::string, ProgressMeter> move_meters_;  // By operation id.
};

}  // namespace pinkv
