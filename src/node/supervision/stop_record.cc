#include "node/supervision/stop_record.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/serialization.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

using StopRecord = std::map<CopyId, StoppedCopy>;

// Only the addresses are used, which show that a log is missing.
struct Version05StopRecord {
  struct Copy {
    CopyId id;
    LogAddress durable_address;
    Epoch promised_epoch;
    std::vector<Member> peers;
  };

  uint64_t id = 0;
  Revision replaced_revision = 0;
  std::vector<Copy> copies;
};

constexpr uint32_t kVersion05StopRecordFormatVersion = 2;
constexpr uint32_t kStopRecordFormatVersion = 3;
constexpr const char* kStopRecordFileName = "stop-record";
// A hung disk delays a stop by this much.
constexpr Duration kRecordingTimeout = 5s;

StateFile OpenStopRecord(NodeLoop& loop) {
  return {loop.runtime, loop.node.options.data_directory, kStopRecordFileName,
          kVersion05StopRecordFormatVersion, kStopRecordFormatVersion};
}

Result<StopRecord> DecodeStopRecord(uint32_t format_version, std::string_view bytes) {
  if (format_version == kStopRecordFormatVersion) return Decode<StopRecord>(bytes);
  ASSIGN_OR_RETURN(const auto old_record, Decode<Version05StopRecord>(bytes));
  StopRecord record;
  for (const Version05StopRecord::Copy& copy : old_record.copies) {
    record[copy.id] = {.id = copy.id, .durable_address = copy.durable_address};
  }
  return record;
}

Task<Status> CloseCopies(NodeLoop& loop) {
  loop.is_closing_copies = true;
  loop.shutdown_changed.NotifyAll();
  while (!loop.open_copies.empty()) co_await loop.shutdown_changed.Wait();
  co_return {};
}

Task<Status> RecordStop(NodeLoop& loop) {
  co_await loop.CallOnAllLoops<Status>(CloseCopies);
  StopRecord record = loop.node.closed_copies.TakeStops();
  std::erase_if(record, [](const auto& entry) { return entry.second.incarnations.empty(); });
  if (record.empty()) co_return {};
  loop.runtime.ReachProbe("node.recording_stop");
  StateFile file = OpenStopRecord(loop);
  file.UseMaxFormatVersion();
  co_return co_await file.Write(Encode(record));
}

}  // namespace

Task<bool> LoadStopRecord(NodeLoop& loop, const DataDirectoryContents& contents) {
  StateFile file = OpenStopRecord(loop);
  const auto bytes = co_await file.Read();
  if (bytes && !*bytes) co_return false;
  const Result<StopRecord> record =
      bytes ? DecodeStopRecord(file.format_version(), **bytes) : std::unexpected(bytes.error());
  if (!record) {
    LogInfo("the copies start as after a crash: {}", record.error());
    co_return true;
  }
  for (const auto& [shard, identity] : contents.copies) {
    const auto stop = record->find(identity.id);
    if (stop != record->end()) loop.node.closed_copies.RecordStop(stop->second);
  }
  co_return true;
}

Task<> DeleteStopRecordOnceRegistered(NodeLoop& loop) {
  while (!loop.node.is_registered) co_await loop.cluster.changed().Wait();
  const Status status = co_await loop.runtime.file_system().Remove(
      fmt::format("{}/{}", loop.node.options.data_directory, kStopRecordFileName));
  if (!status) LogWarning("cannot delete the record of the last stop: {}", status.error());
}

Task<> CloseCopiesAndRecordStop(NodeLoop& control_loop) {
  const Status status =
      co_await WithTimeout(control_loop.runtime, kRecordingTimeout, RecordStop(control_loop));
  if (!status) LogWarning("the copies will start as after a crash: {}", status.error());
}

}  // namespace pinkv
