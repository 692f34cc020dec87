#include "tools/cli/top_text.h"

#include <algorithm>
#include <vector>

#include "tools/cli/status_text.h"
#include "tools/cli/text_table.h"

namespace pinkv {
namespace {

using Row = std::vector<std::string>;

std::string FormatRate(const Json& rate) {
  if (rate.is_null()) return "-";
  const double value = rate;
  return fmt::format("{:.{}f}", value, value > 0 && value < 10 ? 1 : 0);
}

std::string FormatLatency(const Json& milliseconds) {
  if (milliseconds.is_null()) return "-";
  const double value = milliseconds;
  return fmt::format("{:.{}f} ms", value, value < 1 ? 2 : (value < 100 ? 1 : 0));
}

std::string FormatPercentage(const Json& ratio) {
  return ratio.is_null() ? "-" : fmt::format("{:.1f}%", 100 * ratio.get<double>());
}

Row Concatenate(std::initializer_list<Row> parts) {
  Row row;
  for (const Row& part : parts) row.insert(row.end(), part.begin(), part.end());
  return row;
}

Row GetLoadHeader() {
  return {"REQ/S", "WRITE/S", "ERR/S", "P50", "P99", "HITS", "DISK/S", "MOVES"};
}

Row FormatLoad(const Json& load) {
  return {FormatRate(load.at("requests_per_second")),
          FormatRate(load.at("writes_per_second")),
          FormatRate(load.at("errors_per_second")),
          FormatLatency(load.at("p50_ms")),
          FormatLatency(load.at("p99_ms")),
          FormatPercentage(load.at("cache_hit_ratio")),
          FormatRate(load.at("disk_reads_per_second")),
          FormatJson(load.at("moves"))};
}

uint64_t GetPriority(const Json& load, const std::string& field) {
  const Json& value = load.at(field);
  return value.is_null() ? 0 : static_cast<uint64_t>(value.get<double>() * 1000);
}

std::string FormatTotals(const Json& summary) {
  const Json& total = summary.at("total");
  const Json& nodes = summary.at("nodes");
  const Json& shards = summary.at("shards");
  std::string text = fmt::format(
      "{} requests/s, {} writes/s, {} errors/s; p50 {}, p99 {}\n"
      "{} of {} nodes answer; {} cache hits, {} disk reads/s; {} moves\n",
      FormatRate(total.at("requests_per_second")), FormatRate(total.at("writes_per_second")),
      FormatRate(total.at("errors_per_second")), FormatLatency(total.at("p50_ms")),
      FormatLatency(total.at("p99_ms")),
      std::count_if(nodes.begin(), nodes.end(),
                    [](const Json& node) { return node.at("up") == true; }),
      nodes.size(), FormatPercentage(total.at("cache_hit_ratio")),
      FormatRate(total.at("disk_reads_per_second")), summary.at("moves").size());
  const auto slowest =
      std::max_element(shards.begin(), shards.end(), [](const Json& left, const Json& right) {
        return GetPriority(left, "p99_ms") < GetPriority(right, "p99_ms");
      });
  if (slowest != shards.end() && !slowest->at("p99_ms").is_null()) {
    text += fmt::format("Slowest: shard {} on {}, with p99 {}\n", FormatJson(slowest->at("id")),
                        slowest->at("primary").get<std::string>(),
                        FormatLatency(slowest->at("p99_ms")));
  }
  return text + FormatSaturatedShards(shards);
}

// In both tables, what has not answered comes first.
Table TabulateShards(const Json& shards, const std::string& sort_field) {
  Table table(Concatenate({{"SHARD", "PRIMARY"}, GetLoadHeader()}));
  for (const Json& shard : shards) {
    const Json& primary = shard.at("primary");
    const std::string primary_name = primary.is_null() ? "?" : primary.get<std::string>();
    table.AddRow(Concatenate({{FormatJson(shard.at("id")), primary_name}, FormatLoad(shard)}),
                 primary.is_null() ? UINT64_MAX : GetPriority(shard, sort_field));
  }
  return table;
}

Table TabulateNodes(const Json& nodes, const std::string& sort_field) {
  Table table(Concatenate({{"NODE", "CPU"}, GetLoadHeader(), {""}}));
  for (const Json& node : nodes) {
    table.AddRow(Concatenate({{node.at("name").get<std::string>(),
                               FormatPercentage(node.at("cpu_utilization"))},
                              FormatLoad(node),
                              {node.at("detail").get<std::string>()}}),
                 node.at("up") == true ? GetPriority(node, sort_field) : UINT64_MAX);
  }
  return table;
}

Table TabulateHotSpots(const Json& spots, bool has_keys) {
  Table table(
      {has_keys ? "SLOT" : "HOT SLOT", "SHARD", "REQ/S", "WRITE/S", has_keys ? "HOT KEY" : ""});
  for (const Json& spot : spots) {
    table.AddRow({FormatJson(spot.at("slot")), FormatJson(spot.at("shard")),
                  FormatRate(spot.at("requests_per_second")),
                  FormatRate(spot.at("writes_per_second")),
                  has_keys ? fmt::format("\"{}\"", spot.at("key").get<std::string>()) : ""});
  }
  return table;
}

}  // namespace

std::string TopFormatter::FormatFrame(const Json& summary, const TopLayout& layout,
                                      MonotonicTime now) {
  Table moves({"MOVE", "TYPE", "SUBJECT", "PROGRESS"});
  auto previous_meters = std::exchange(move_meters_, {});
  for (const Json& move : summary.at("moves")) {
    const std::string id = move.at("id");
    ProgressMeter& meter = move_meters_[id] = std::move(previous_meters[id]);
    moves.AddRow({id, move.at("type"), DescribeOperation(move),
                  meter.AddSample(now, move.at("bytes_done"), move.at("bytes_total"))});
  }
  Table tables[] = {TabulateShards(summary.at("shards"), layout.sort_field),
                    TabulateNodes(summary.at("nodes"), layout.sort_field),
                    TabulateHotSpots(summary.at("hot_keys"), /*has_keys=*/true),
                    TabulateHotSpots(summary.at("hot_slots"), /*has_keys=*/false),
                    std::move(moves)};
  const std::string totals = FormatTotals(summary);
  for (size_t row_count = std::min(layout.max_row_count, layout.max_line_count);; --row_count) {
    std::string text = totals;
    for (Table& table : tables) {
      table.LimitRows(row_count);
      text += table.Format();
    }
    const auto line_count = static_cast<size_t>(std::ranges::count(text, '\n'));
    if (line_count <= layout.max_line_count || row_count <= 1) return text;
  }
}

}  // namespace pinkv
