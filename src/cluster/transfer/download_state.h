// What a running download shares with the uploads that relay its files.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/transfer/messages.h"
#include "cluster/transfer/relay_queue.h"

namespace pinkv::transfer {

// For a download that updates the result of a complete one with the same id.
struct UpdateOptions {
  FileSet open_files;  // That result. Reusing one of these files reads nothing.
  // Called before any file is requested. An error ends the download and its lease.
  std::function<Status(LogAddress cut, uint64_t missing_bytes)> check_offer;
};

struct DownloadState {
  explicit DownloadState(Executor& executor) : relay(executor), changed(executor) {}

  // False for FetchImport, so that two copies never wait for each other's relay.
  bool is_relayable = false;
  UpdateOptions update;
  uint64_t transfer_bytes = 0;  // The size of the whole sync, if this download is a part of one.
  // A repair's, even if its source sends only at a move's priority.
  bool is_repair = false;
  std::optional<Offer> offer;  // Set at most once.
  FileSet files;               // Corresponds to offer->files. Null until synced.
  RelayQueue relay;
  // Set while the primary adds the import. No other files can become the content of its id.
  const Checkpoint* final_files = nullptr;
  bool has_ended = false;
  Notifier changed;
};

using RunningDownloads = std::map<LeaseId, std::shared_ptr<DownloadState>>;

}  // namespace pinkv::transfer
