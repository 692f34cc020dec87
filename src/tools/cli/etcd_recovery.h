// The commands that rebuild etcd's records from the nodes' data directories.
#pragma once

#include <string>
#include <vector>

#include "cluster/metadata/metadata_store.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// Writes `output_directory`/NAME.metadata. Fails while the node is running.
Task<Status> ExportNodeMetadata(Runtime& runtime, std::string node_name, std::string data_directory,
                                std::string output_directory);

// Fails unless `etcd` holds no record of pinkv. If writes may be lost, a call without
// `accepts_data_loss` names them and notes that in `input_directory`; the flag accepts only those.
Task<Status> RecoverEtcd(Runtime& runtime, MetadataStore& etcd, std::string input_directory,
                         std::vector<std::string> missing_nodes, bool accepts_data_loss);

}  // namespace pinkv
