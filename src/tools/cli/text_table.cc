#include "tools/cli/text_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

namespace pinkv {

void Table::AddRow(std::vector<std::string> row, uint64_t priority) {
  const auto position = std::ranges::upper_bound(priorities_, priority, std::greater{});
  rows_.insert(rows_.begin() + 1 + (position - priorities_.begin()), std::move(row));
  priorities_.insert(position, priority);
}

void Table::LimitRows(size_t max_row_count) {
  rows_.resize(std::min(rows_.size(), 1 + max_row_count));
}

std::string Table::Format() const {
  if (rows_.size() == 1) return "";
  std::vector<size_t> widths(rows_.front().size());
  for (const auto& row : rows_) {
    for (size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text = "\n";
  for (const auto& row : rows_) {
    for (size_t index = 0; index < row.size(); ++index)
      text += fmt::format("{:{}}  ", row[index], widths[index]);
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  const size_t omitted_count = priorities_.size() + 1 - rows_.size();
  if (omitted_count > 0) text += fmt::format("... and {} more (--all lists them)\n", omitted_count);
  return text;
}

}  // namespace pinkv
