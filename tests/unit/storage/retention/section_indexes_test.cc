#include "storage/files/section_indexes.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

TEST(SectionIndexesTest, ResultDoesNotDependOnPieceSize) {
  const std::string_view file =
      "...AB"
      "CDE"
      "...."
      ".F";
  const std::vector<Section> sections = {{.offset = 0, .size = 5, .tag = 3},
                                         {.offset = 5, .size = 3, .tag = 0},
                                         {.offset = 8, .size = 4, .tag = UINT64_MAX},
                                         {.offset = 12, .size = 2, .tag = 1}};
  EXPECT_EQ(CountIndexBytes(sections), 6);
  for (size_t piece_size = 1; piece_size <= file.size(); ++piece_size) {
    std::string indexes;
    for (size_t offset = 0; offset < file.size(); offset += piece_size) {
      AppendIndexBytes(sections, offset, file.substr(offset, piece_size), indexes);
    }
    EXPECT_EQ(indexes, "ABCDEF") << piece_size;
  }
}

}  // namespace
}  // namespace pinkv
