// What a trusted copy knew when its node stopped in order. See supervision/stop_record.h.
#pragma once

#include <vector>

#include "cluster/metadata/records.h"

namespace pinkv {

struct StoppedCopy {
  CopyId id;
  LogAddress durable_address;  // It has acknowledged nothing beyond this.
  Epoch promised_epoch;
  std::vector<Member> peers;  // Their nodes learn of a start that etcd does not. Never empty.
};

}  // namespace pinkv
