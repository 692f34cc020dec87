// Edits a copy's files, then recovers it, reads all of its data and takes a checkpoint. Each step
// may fail with an error, but none may abort the process.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/mutation.h"
#include "server/commands/command_table.h"
#include "unit/storage/store/store_fixture.h"

namespace pinkv {
namespace {

struct FileImage {
  std::string path;
  std::string content;
  // Padding and long values are runs of one byte. Edits there would all have the same effect.
  std::vector<size_t> editable_offsets;
};

struct CopyImage {
  StoreOptions options = MakeTestStoreOptions();
  DiskSnapshot disk;
  std::vector<FileImage> files;
};

// Has a manifest, a lease table, the files of two checkpoints with both versions of range runs, and
// a log tail.
CopyImage CreateCopyImage() {
  FuzzCluster cluster(/*shard_count=*/1);
  for (int version = 1; version <= 3; ++version) {
    cluster.simulation().RunFor(2s);
    Store& store = cluster.GetPrimaryNode(ShardId{0}).FindCopy(ShardId{0})->store;
    store.context().is_format_level_5_enabled = version > 1;
    PINKV_CHECK(cluster.WriteKeys(version));
  }
  const SimulatedDisk& disk = cluster.GetPrimaryNode(ShardId{0}).disk();
  CopyImage image{.disk = disk.TakeSnapshot()};
  image.options.hash_seed = cluster.GetView().cluster.value().hash_seed;
  for (const auto& [path, size] : disk.ListFiles()) {
    if (path.ends_with("/manifest")) image.options.directory = path.substr(0, path.rfind('/'));
  }
  for (const auto& [path, size] : disk.ListFiles(image.options.directory)) {
    FileImage file{.path = path, .content = disk.ReadFile(path).value()};
    for (size_t offset = 0; offset < size; ++offset) {
      const auto window = std::string_view(file.content).substr(offset - std::min(offset, 8UZ), 16);
      if (window.find_first_not_of(window[0]) != std::string_view::npos) {
        file.editable_offsets.push_back(offset);
      }
    }
    if (!file.editable_offsets.empty()) image.files.push_back(std::move(file));
  }
  return image;
}

const auto& PickElement(FuzzedDataProvider& input, const auto& elements) {
  return elements.at(input.ConsumeIntegralInRange<size_t>(0, elements.size() - 1));
}

Task<Status> ExecuteRequest(Store& store, std::vector<std::string_view> arguments) {
  static const CommandTable kTable;
  const Key keys[] = {PrepareKey(store, kFuzzSlot, arguments[1])};
  Transaction transaction(store, kFuzzSlot, keys);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  std::string output;
  ReplyWriter reply(output, Protocol::kResp2);
  CommandContext context{transaction, arguments, keys, reply};
  CO_RETURN_IF_ERROR(co_await ExecuteCommand(*kTable.Resolve(arguments).value(), context));
  CO_RETURN_IF_ERROR(transaction.Commit());
  co_return {};
}

Task<Status> RecoverAndRead(SimulatedStore& copy) {
  CO_RETURN_IF_ERROR(co_await copy.Open());
  Store& store = copy.store();
  if (store.state() != StoreState::kComplete || store.log().end().epoch == Epoch{UINT64_MAX}) {
    co_return MakeError(ErrorCode::kUnavailable, "the copy cannot become primary");
  }
  CO_RETURN_IF_ERROR(co_await copy.StartEpoch());
  for (const std::string_view key : kFuzzKeys) {
    const std::vector<std::vector<std::string_view>> requests = {
        {"dump", key},      {"zrank", key, "b"}, {"zrevrange", key, "1", "2"}, {"zpopmin", key},
        {"hdel", key, "a"}, {"spop", key},       {"zincrby", key, "1", "b"}};
    for (const auto& request : requests)
      CO_RETURN_IF_ERROR(co_await ExecuteRequest(store, request));
  }
  CO_ASSIGN_OR_RETURN(const LogAddress address, co_await store.OrderDigest());
  CO_RETURN_IF_ERROR(co_await store.GetDigest(address));
  co_return co_await store.WaitForCheckpoint(store.GetPendingEnd());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const CopyImage& image = *new CopyImage(CreateCopyImage());
  Simulation simulation(/*seed=*/1);
  SimulatedStore copy(simulation, "host", image.options);
  copy.Close();
  SimulatedDisk& disk = copy.machine().disk();
  disk.RestoreSnapshot(image.disk);

  FuzzedDataProvider input(data, size);
  const int edit_count = input.ConsumeIntegralInRange(0, 3);
  for (int edit = 0; edit < edit_count; ++edit) {
    const FileImage& file = PickElement(input, image.files);
    std::string content = disk.ReadFile(file.path).value();
    OverwriteBytes(input, content, PickElement(input, file.editable_offsets));
    disk.FindInode(file.path)->Write(0, content, /*is_durable=*/true);
  }
  const Status status = copy.Run(RecoverAndRead(copy));
  PINKV_CHECK(status || edit_count > 0, "{}", status.error());
  return 0;
}

}  // namespace pinkv
