#include "runtime/uring/io_ring.h"

namespace pinkv {

void CompletionHandler::HandleKernelCompletion(const io_uring_cqe& completion) {
  if (binding_id_ == owner_->binding_id_.load(std::memory_order_relaxed)) [[likely]] {
    owner_->DeliverCompletion(*this, completion);
  } else {
    owner_->ForwardCompletion(*this, completion);
  }
}

void IoRing::Bind(RingHandle handle) {
  static std::atomic<uint64_t> binding_count = 0;
  handle_ = handle;
  binding_id_ = ++binding_count;
}

OperationId IoRing::RegisterHandler(CompletionHandler* handler) {
  if (handler == nullptr) return nullptr;
  ++pending_count_;
  handler->owner_ = this;
  handler->handle_ = handle_;
  handler->binding_id_ = binding_id_.load(std::memory_order_relaxed);
  return {handler, handler->binding_id_};
}

io_uring_sqe* IoRing::Prepare(CompletionHandler* handler) {
  return handle_.ring->Prepare(RegisterHandler(handler));
}

io_uring_sqe* IoRing::PrepareDiskOperation(CompletionHandler* handler) {
  return handle_.ring->PrepareDiskOperation(RegisterHandler(handler));
}

void IoRing::PrepareReceive(CompletionHandler* handler, int socket) {
  handle_.ring->PrepareReceive(RegisterHandler(handler), socket);
}

void IoRing::PrepareCancel(CompletionHandler* handler) {
  const OperationId id(handler, handler->binding_id_);
  KernelRing* ring = handler->handle_.ring;
  if (handler->binding_id_ == binding_id_) return ring->PrepareCancel(id);
  // By then a new operation may have the same address, but not the same binding.
  handler->handle_.mailbox->Post([ring, id] { ring->PrepareCancel(id); });
}

std::string_view IoRing::GetReceivedBytes(const io_uring_cqe& completion) const {
  return forwarded_bytes_ != nullptr ? *forwarded_bytes_
                                     : handle_.ring->GetReceivedBytes(completion);
}

void IoRing::ForwardCompletion(CompletionHandler& handler, const io_uring_cqe& completion) {
  KernelRing& old_ring = *handler.handle_.ring;
  if (!IsFinalCompletion(completion)) old_ring.PrepareCancel({&handler, handler.binding_id_});
  std::string bytes;
  if ((completion.flags & IORING_CQE_F_BUFFER) != 0) bytes = old_ring.GetReceivedBytes(completion);
  loop_.Post([this, &handler, result = completion.res, flags = completion.flags,
              bytes = std::move(bytes)] {
    forwarded_bytes_ = &bytes;
    DeliverCompletion(handler, {.res = result, .flags = flags});
    forwarded_bytes_ = nullptr;
  });
}

void IoRing::DeliverCompletion(CompletionHandler& handler, const io_uring_cqe& completion) {
  if (IsFinalCompletion(completion)) --pending_count_;
  handler.HandleCompletion(completion);
}

}  // namespace pinkv
