// Answers the requests to the source copy whose checkpoint a target has leased. That copy can have
// any role, and its lease keeps the log that the source's primary may have truncated.
#pragma once

#include "cluster/election/replicator.h"
#include "cluster/migration/messages.h"

namespace pinkv {

class FileExporter {
 public:
  FileExporter(CopyContext& context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  Task<> Answer(CheckExporterRequest request, PeerConnection& connection);
  Task<> Answer(CatchUpRequest request, PeerConnection& connection);
  Task<> Answer(UpdateLeaseRequest request, PeerConnection& connection);

 private:
  Task<Result<TailMessage>> SendAppliedRecords(CatchUpRequest request, PeerConnection& connection);

  CopyContext& context_;
  Replicator& replicator_;
};

}  // namespace pinkv
