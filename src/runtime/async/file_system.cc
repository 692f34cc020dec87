#include "runtime/async/file_system.h"

#include "base/check.h"

namespace pinkv {

void File::CheckWriteAlignment(std::string_view path, uint64_t offset, const Buffer& data) {
  PINKV_CHECK((offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) % kBlockSize == 0,
              "unaligned write to {}: offset={} size={} address={}", path, offset, data.size(),
              fmt::ptr(data.data()));
}

}  // namespace pinkv
