// A table with aligned columns, for the output of commands.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pinkv {

class Table {
 public:
  explicit Table(std::vector<std::string> header) : rows_{std::move(header)} {}

  // Rows are ordered by descending `priority`, then by insertion.
  void AddRow(std::vector<std::string> row, uint64_t priority = 0);
  void LimitRows(size_t max_row_count);
  // Empty if there is no row; otherwise it starts with a blank line.
  std::string Format() const;

 private:
  std::vector<std::vector<std::string>> rows_;
  std::vector<uint64_t> priorities_;
};

}  // namespace pinkv
