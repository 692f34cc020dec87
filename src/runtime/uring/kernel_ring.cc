#include "runtime/uring/kernel_ring.h"

#include <sys/mman.h>

#include <array>

#include "base/check.h"

namespace pinkv {
namespace {

constexpr unsigned kSubmissionQueueSize = 512;
constexpr unsigned kCompletionQueueSize = 4096;
constexpr uint16_t kReceiveBufferGroup = 0;
constexpr uint16_t kReceiveBufferCount = 128;
// Not a power of two, so that the buffers' first bytes map to different cache sets.
constexpr size_t kReceiveBufferSize = 16 * kKiB - 320;
constexpr size_t kHugePageSize = 2 * kMiB;

}  // namespace

struct alignas(kHugePageSize) KernelRing::ReceiveBuffers {
  io_uring_buf_ring* ring() { return reinterpret_cast<io_uring_buf_ring*>(descriptors.data()); }

  std::array<io_uring_buf, kReceiveBufferCount> descriptors;
  std::array<std::array<char, kReceiveBufferSize>, kReceiveBufferCount> buffers;
};

Result<std::unique_ptr<KernelRing>> KernelRing::Create() {
  io_uring_params parameters{};
  parameters.cq_entries = kCompletionQueueSize;
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE |
                     IORING_SETUP_R_DISABLED;
  io_uring raw_ring{};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, &raw_ring, &parameters);
      result < 0) {
    return MakeSystemError(ErrorCode::kIo, -result, "create",
                           "an io_uring (requires Linux 6.1 or later, with io_uring permitted by "
                           "kernel.io_uring_disabled and by a container's seccomp profile)");
  }
  std::unique_ptr<KernelRing> ring(new KernelRing(raw_ring));
  RETURN_IF_ERROR(ring->RegisterReceiveBuffers());
  return ring;
}

KernelRing::KernelRing(const io_uring& ring)
    : ring_(ring), receive_buffers_(std::make_unique_for_overwrite<ReceiveBuffers>()) {}

KernelRing::~KernelRing() { io_uring_queue_exit(&ring_); }

Status KernelRing::RegisterReceiveBuffers() {
  // Advisory: without huge pages, receiving only causes more TLB misses.
  madvise(receive_buffers_.get(), sizeof(ReceiveBuffers), MADV_HUGEPAGE);
  receive_buffers_->descriptors = {};
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(receive_buffers_->ring()),
                                .ring_entries = kReceiveBufferCount,
                                .bgid = kReceiveBufferGroup};
  if (const int result = io_uring_register_buf_ring(&ring_, &registration, 0); result < 0) {
    return MakeSystemError(ErrorCode::kIo, -result, "register", "io_uring receive buffers");
  }
  for (uint16_t index = 0; index < kReceiveBufferCount; ++index) ProvideReceiveBuffer(index);
  return {};
}

void KernelRing::ProvideReceiveBuffer(uint16_t index) {
  io_uring_buf_ring_add(receive_buffers_->ring(), receive_buffers_->buffers[index].data(),
                        kReceiveBufferSize, index, io_uring_buf_ring_mask(kReceiveBufferCount), 0);
  io_uring_buf_ring_advance(receive_buffers_->ring(), 1);
}

void KernelRing::Enable() {
  const int result = io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0);
  PINKV_CHECK(result == 0, "enabling the io_uring failed with errno {}", -result);
}

io_uring_sqe* KernelRing::GetSubmissionEntry() {
  while (io_uring_sq_space_left(&ring_) == 0) Submit();
  return io_uring_get_sqe(&ring_);
}

io_uring_sqe* KernelRing::Prepare(OperationId id) {
  io_uring_sqe* entry = GetSubmissionEntry();
  io_uring_sqe_set_data64(entry, id.value());
  ++pending_count_;
  return entry;
}

io_uring_sqe* KernelRing::PrepareDiskOperation(OperationId id) {
  io_uring_sqe* entry = &disk_operations_.emplace_back();
  io_uring_sqe_set_data64(entry, id.value());
  ++pending_count_;
  return entry;
}

bool KernelRing::ReleaseDiskOperations() {
  if (disk_operations_.empty()) return false;
  for (const io_uring_sqe& entry : disk_operations_) *GetSubmissionEntry() = entry;
  disk_operations_.clear();
  return true;
}

void KernelRing::PrepareCancel(OperationId id) {
  // The kernel executes entries in order, so this cannot match a later handler at the same address.
  io_uring_prep_cancel64(Prepare(nullptr), id.value(), 0);
}

void KernelRing::PrepareReceive(OperationId id, int socket) {
  io_uring_sqe* entry = Prepare(id);
  io_uring_prep_recv_multishot(entry, socket, nullptr, 0, 0);
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = kReceiveBufferGroup;
}

std::string_view KernelRing::GetReceivedBytes(const io_uring_cqe& completion) const {
  if (completion.res <= 0) return {};
  return {receive_buffers_->buffers[completion.flags >> IORING_CQE_BUFFER_SHIFT].data(),
          static_cast<size_t>(completion.res)};
}

void KernelRing::Submit() { Enter(0, 0, Duration::max()); }

size_t KernelRing::Poll(Duration timeout, unsigned min_count) {
  Enter(timeout > 0s ? min_count : 0, IORING_ENTER_GETEVENTS, timeout);
  const unsigned count = io_uring_cq_ready(&ring_);
  for (unsigned index = 0; index < count; ++index) {
    const io_uring_cqe& completion = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
    if (IsFinalCompletion(completion)) --pending_count_;
    if (auto* handler = OperationId::GetHandler(completion)) {
      handler->HandleKernelCompletion(completion);
    }
    if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
      ProvideReceiveBuffer(completion.flags >> IORING_CQE_BUFFER_SHIFT);
    }
    io_uring_cq_advance(&ring_, 1);
  }
  return count;
}

// Exactly one system call; liburing's waiting functions may make none or several.
void KernelRing::Enter(unsigned min_completion_count, unsigned flags, Duration timeout) {
  ring_.sq.sqe_head = ring_.sq.sqe_tail;
  io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);

  __kernel_timespec timespec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  io_uring_getevents_arg argument{};
  if (min_completion_count > 0 && timeout != Duration::max()) {
    argument.ts = reinterpret_cast<uintptr_t>(&timespec);
  }
  const int result = io_uring_enter2(ring_.ring_fd, io_uring_sq_ready(&ring_), min_completion_count,
                                     flags | IORING_ENTER_EXT_ARG,
                                     reinterpret_cast<sigset_t*>(&argument), sizeof(argument));
  // After a transient failure the entries are still queued, and the next call submits them.
  PINKV_CHECK(
      result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY,
      "io_uring_enter failed with errno {}", -result);
}

}  // namespace pinkv
