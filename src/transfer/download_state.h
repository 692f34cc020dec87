// What a running download shares with the uploads that relay its files.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "transfer/messages.h"

namespace pinkv::transfer {

struct DownloadState {
  explicit DownloadState(Executor& executor) : changed(executor) {}

  // False for FetchImport, so that two copies never wait for each other's relay.
  bool is_relayable = false;
  std::optional<Offer> offer;  // Set at most once.
  FileSet files;               // Corresponds to offer->files. Null until durable.
  bool has_ended = false;
  Notifier changed;
};

using RunningDownloads = std::map<LeaseId, std::shared_ptr<DownloadState>>;

}  // namespace pinkv::transfer
