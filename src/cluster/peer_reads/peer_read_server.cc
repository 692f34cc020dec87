#include "cluster/peer_reads/peer_read_messages.h"
#include "cluster/peer_reads/peer_reads.h"
#include "storage/keys/peer_value_source.h"

namespace pinkv {
namespace {

constexpr size_t kMaxRunningReadCount = 256;
constexpr size_t kMaxQueuedOutputBytes = kMiB;
constexpr size_t kCachePageBytes = 128 * kKiB;
constexpr Duration kMaxCachePageInterval = 250ms;

class PeerReadSession {
 public:
  PeerReadSession(CopyContext& context, ReadLoadMeter& meter, PeerConnection& connection)
      : runtime_(context.runtime),
        store_(context.store),
        records_(context.store),
        meter_(meter),
        connection_(connection),
        scope_(runtime_) {}

  Task<> Run() {
    while (auto request = co_await WithTimeout(runtime_, 2 * kPeerReadIdleTimeout, Receive())) {
      store_.RequestApply();
      if (request->asks_for_cache_page) {
        co_await SendCachePage();
        continue;
      }
      const auto history = std::make_shared<const EpochHistory>(std::move(request->history));
      for (const PeerReadRequest::Read& read : request->reads) {
        if (running_read_count_ == kMaxRunningReadCount) {
          QueueReply({read.id, {}});
          continue;
        }
        ++running_read_count_;
        scope_.Spawn(AnswerRead(read, history));
      }
    }
  }

 private:
  Task<Result<PeerReadRequest>> Receive() {
    CO_RETURN_IF_ERROR(co_await connection_.WaitForOutput(kMaxQueuedOutputBytes));
    co_return co_await connection_.Receive<PeerReadRequest>();
  }

  Task<> SendCachePage() {
    Result<CachePage> page = co_await records_.ReadCachePage(cache_cursor_, kCachePageBytes);
    if (PeerValueSource* source = store_.context().peer_values; source && page && !page->is_last) {
      source->set_cache_transfer_deadline(runtime_.Now() + kMaxCachePageInterval);
    }
    page ? connection_.Send(*page) : connection_.SendError(page.error());
  }

  // The requester has its own disk, so a miss serves it better than a wait.
  bool CanReadNow(const RecordAddress& record) {
    if (record.slot.value >= kSlotCount || store_.state() != StoreState::kComplete ||
        store_.failure() || store_.applied().address < record.first) {
      return false;
    }
    return !meter_.GetLoad(runtime_.Now()).is_stalled ||
           records_.ReadCachedRecord(record.slot, record.digest);
  }

  Task<> AnswerRead(PeerReadRequest::Read read, std::shared_ptr<const EpochHistory> history) {
    PeerReadReply::Read reply{read.id, {}};
    if (CanReadNow(read.record)) {
      Result<std::string> record = co_await records_.ReadRecord(read.record);
      if (record && record->size() <= kMaxPeerRecordBytes && records_.CheckSameLog(*history)) {
        reply.record = std::move(*record);
      }
    }
    if (reply.record.empty()) runtime_.ReachProbe("peer_read.missed");
    --running_read_count_;
    QueueReply(std::move(reply));
  }

  void QueueReply(PeerReadReply::Read read) {
    if (reply_.reads.empty()) scope_.Spawn(SendReply());
    reply_.reads.push_back(std::move(read));
  }

  Task<> SendReply() {
    co_await runtime_.WaitForEndOfTurn();
    reply_.load = meter_.GetLoad(runtime_.Now());
    connection_.Send(reply_);
    reply_.reads.clear();
  }

  Runtime& runtime_;
  Store& store_;
  StoreRepair records_;
  ReadLoadMeter& meter_;
  PeerConnection& connection_;
  size_t running_read_count_ = 0;
  PeerReadReply reply_;
  ValueCache::ScanCursor cache_cursor_;
  TaskScope scope_;
};

}  // namespace

Task<> RunPeerReadServer(CopyContext& context, ReadLoadMeter& meter) {
  co_await context.peers.Serve(PeerService::kValueRead,
                               [&](std::unique_ptr<PeerConnection> connection) -> Task<> {
                                 PeerReadSession session(context, meter, *connection);
                                 co_await session.Run();
                               });
}

}  // namespace pinkv
