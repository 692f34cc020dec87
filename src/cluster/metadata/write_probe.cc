#include "cluster/metadata/write_probe.h"

#include <limits>

#include "cluster/metadata/record_codec.h"

namespace pinkv {

Task<Status> ProbeEtcdWrite(MetadataStore& metadata) {
  const std::string key = fmt::format("{}probe", kMetadataPrefix);
  MetadataTransaction transaction{.conditions = {{key, std::numeric_limits<Revision>::max()}},
                                  .writes = {{key, ""}}};
  const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
  if (!revision && revision.error().code != ErrorCode::kConflict) {
    co_return std::unexpected(revision.error());
  }
  co_return {};
}

}  // namespace pinkv
