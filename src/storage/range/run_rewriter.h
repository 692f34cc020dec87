// Writes the entries of some runs again, and derives those that cannot be read from another copy.
//
// Summed over all layers, a key's weight is 1 if it is a member and 0 otherwise. The weight that
// the inputs have for a key is therefore its membership on another copy minus its weight in the
// other layers, both at one log address. It does not depend on which address that is.
#pragma once

#include <functional>

#include "storage/range/block_rebuilder.h"
#include "storage/range/lost_ranges.h"
#include "storage/range/page_reader.h"
#include "storage/range/run_layout.h"
#include "storage/range/run_merger.h"
#include "storage/range/run_writer.h"

namespace pinkv::range {

enum class Age { kOlder, kNewer };

class RunRewriter {
 public:
  struct Options {
    // Adjacent in age, from oldest to newest. They outlive the rewriter.
    std::span<const RunRef> inputs;
    // If true, no layer is older, and what no copy can read is marked as lost. Otherwise that, or
    // damage in another layer, makes Rewrite fail with kConflict.
    bool has_all_runs = false;
    const DataFile& damaged_file;
    const LostRanges& lost;
    BlockRebuilder& rebuilder;
    RunMerger::CollectionFilter is_needed;
    // PageReader::Read of the committed entries of the layers on one side of the inputs.
    std::function<Task<LayerPage>(Age, PageReader&, MemberInterval)> read_other_layers;
    uint64_t older_run_bytes = 0;
  };

  RunRewriter(StorageContext& context, BlockCache& cache, Options options);

  // Writes the entries in [begin, end), which is within one slot and above the earlier ranges.
  // Fails with kUnavailable if the other copies cannot supply an interval now.
  Task<Status> Rewrite(RunPosition begin, RunPosition end);

  struct Output {
    RunRef run;
    LostRanges lost;
    RunRef lost_run;  // The filler entries and the list of `lost`.
  };
  Task<Result<Output>> Finish();

 private:
  struct Loss {
    MemberInterval interval;
    int64_t member_count = 0;
  };

  Task<Status> RewriteInterval(MemberInterval remaining);
  // Writes a prefix of the page's interval, or adds it to the open loss, and returns the prefix's
  // end. A `page` without damage is unverified, and used only if no other copy can read it. The
  // prefix is empty after an attempt to rebuild blocks, so that the interval is read again.
  Task<Result<std::optional<std::string>>> PatchPrefix(LayerPage page);
  // Writes the members in a prefix of the lost `interval` that no damaged block can override, and
  // returns the prefix's end.
  Task<std::optional<std::string>> WriteProvenMembers(MemberInterval interval);
  void WriteEntries(const LayerPage& page);
  Status WriteDifference(const MemberPage& content, const LayerPage& older, const LayerPage& newer);
  void Write(const KeySpace& space, const Entry& entry);
  // `weight_before` is the inputs' total weight below a readable key that follows the open loss.
  void CloseLoss(int64_t weight_before);
  Task<Result<RunRef>> WriteLosses(LostRanges& lost);

  StorageContext& context_;
  BlockCache& cache_;
  Options options_;
  PageReader reader_;
  PageReader unverified_reader_;
  RunWriter writer_;
  int64_t written_weight_ = 0;  // In the current key space, including closed losses.
  std::optional<MemberInterval> open_loss_;
  std::optional<MemberInterval> rebuilt_interval_;  // The last result of RebuildOnAllCopies.
  std::vector<Loss> losses_;
};

}  // namespace pinkv::range
