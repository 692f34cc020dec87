// Reads the clock of an etcd member, which decides between two machines that disagree.
#pragma once

#include <set>
#include <string>

#include "cluster/clock/clock_vote.h"
#include "cluster/metadata/metadata_store.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// The offset from the own wall clock of a member that is on none of `excluded_hosts`. Fails with
// kNotFound if there is no such member.
Task<Result<OffsetRange>> MeasureEtcdOffset(Runtime& runtime, MetadataStore& metadata,
                                            std::set<std::string> excluded_hosts);

}  // namespace pinkv
