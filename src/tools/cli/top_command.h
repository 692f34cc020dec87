// `pinkv top`: polls every node directly, so that no node does work for the others.
#pragma once

#include "tools/cli/cluster_client.h"
#include "tools/cli/top_text.h"

namespace pinkv {

struct TopOptions {
  Duration interval = 2s;
  // By default it runs until it is interrupted on a terminal, and otherwise prints one frame.
  std::optional<uint32_t> frame_count;
  std::string sort_field = TopLayout().sort_field;
  bool lists_all = false;
  bool prints_json = false;
};

Task<Status> RunTop(ClusterClient& client, TopOptions options);

}  // namespace pinkv
