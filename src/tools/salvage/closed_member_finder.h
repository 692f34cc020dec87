// Reads members of large collections from the closed copies of this node, without changing them.
//
// A closed copy is outdated, so its members are only candidates for range::BlockRebuilder, unless
// its checkpoint includes their last change.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "runtime/async/task_scope.h"
#include "storage/log/epoch_history.h"
#include "storage/log/repair_source.h"

namespace pinkv::salvage {

class ClosedMemberFinder {
 public:
  ClosedMemberFinder(Runtime& runtime, BackgroundScheduler& scheduler, std::string data_directory)
      : runtime_(runtime),
        scheduler_(scheduler),
        data_directory_(std::move(data_directory)),
        mutex_(runtime, 1),
        loaded_(runtime),
        scope_(runtime) {}

  // Searches the copies of every shard, because a slot may have moved. Opening them takes long, so
  // that continues in the background while this returns nullopt.
  Task<std::optional<MemberCandidates>> FindMembers(StorageContext& context,
                                                    MemberInterval interval);
  // The members in a prefix of `interval`, in the checkpoint of a copy of `shard` whose cut is at
  // or after `last_change`, and in the log with `history`. Fails with kNotFound if no such copy can
  // read all of them, and with kUnavailable while the copies are being opened.
  Task<Result<MemberPage>> FindOutdatedMembers(ShardId shard, StorageContext& context,
                                               MemberInterval interval, ChangePosition last_change,
                                               EpochHistory history);

 private:
  struct OpenCopies;
  struct LoadedCollection;
  using CollectionName = std::pair<SlotId, CollectionId>;

  // Returns null if the node has no closed copy, and nullopt until the collection is loaded.
  Task<std::optional<std::shared_ptr<LoadedCollection>>> WaitForCollection(CollectionName name,
                                                                           const KeyHasher& hasher);
  // Loads the collection, and unloads it once it is idle, which closes the files.
  Task<> KeepCollectionLoaded(CollectionName name, KeyHasher hasher,
                              std::shared_ptr<LoadedCollection> collection);
  Task<Status> LoadCollection(CollectionName name, KeyHasher hasher, LoadedCollection& collection);

  Runtime& runtime_;
  BackgroundScheduler& scheduler_;
  std::string data_directory_;
  Semaphore mutex_;  // Of LoadCollection.
  std::weak_ptr<OpenCopies> open_copies_;
  std::map<CollectionName, std::shared_ptr<LoadedCollection>> collections_;
  Notifier loaded_;
  TaskScope scope_;
};

}  // namespace pinkv::salvage
