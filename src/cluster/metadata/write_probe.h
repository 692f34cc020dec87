// Tests whether etcd accepts writes.
#pragma once

#include "cluster/metadata/metadata_store.h"

namespace pinkv {

// Succeeds if etcd evaluates a transaction that would write a record. Its condition is false, so
// it changes no key and no revision, but etcd appends it to its Raft log.
Task<Status> ProbeEtcdWrite(MetadataStore& metadata);

}  // namespace pinkv
