#include "sim/workload.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <numeric>

#include "plan/spec.h"
#include "sim/oracle.h"

namespace nearjoin::sim {
namespace {

struct Style {
  int dims;
  int levels;  // Of each value. Few make ties; 0 means any float.
  bool string_ids;
  std::string id_prefix;  // A long one leaves the floors' id keys equal.
  int keys;
};

Id MakeId(const Style& style, int number) {
  if (style.string_ids) return std::format("{}{}", style.id_prefix, number);
  return int64_t{number} - 10;
}

Row DrawRow(Dice& dice, const Style& style, int id_number, int tag) {
  Row row{.id = MakeId(style, id_number), .tag = tag};
  for (int dim = 0; dim < style.dims; ++dim) {
    row.vector.push_back(
        static_cast<float>(style.levels > 0 ? dice.Int(-style.levels, style.levels) : dice.Real(-1, 1)));
  }
  if (!dice.Chance(0.1)) row.key = dice.Int(1, style.keys);
  return row;
}

Table DrawTable(Dice& dice, const Style& style, const std::string& url, const std::vector<int>& id_numbers,
                double invalid_share) {
  Table table{.url = url,
              .string_ids = style.string_ids,
              .is_double = dice.Chance(0.2),
              .row_group_rows = dice.Pick({16, 64, 1000})};
  table.files.resize(dice.Int(1, 3));
  for (int tag = 0; tag < std::ssize(id_numbers); ++tag) {
    Row row = DrawRow(dice, style, id_numbers[tag], tag);
    if (dice.Chance(invalid_share)) row.vector.back() = std::nan("");
    table.files[dice.Next() % table.files.size()].push_back(std::move(row));
  }
  return table;
}

int DrawSize(Dice& dice, int most) {
  if (dice.Chance(0.06)) return dice.Int(0, 2);
  return dice.Int(3, most);
}

std::string DrawFilter(Dice& dice) {
  return std::next(Filters().begin(), dice.Int(0, static_cast<int>(Filters().size()) - 1))->first;
}

void DrawConditionAndGroups(Dice dice, JobSpec& spec) {
  spec.clear_where();
  spec.clear_distinct_on();
  if (dice.Chance(0.2))
    spec.set_where(
        std::next(Conditions().begin(), dice.Int(0, static_cast<int>(Conditions().size()) - 1))->first);
  if (dice.Chance(0.15)) spec.add_distinct_on("key");
}

void DrawOptions(Dice& dice, JobSpec& spec) {
  spec.set_k(dice.Pick({1, 2, 3, 5, 10, 200}));
  spec.set_allow_empty(spec.k() > 3);
  spec.set_metric(dice.Pick({JobSpec::COSINE, JobSpec::DOT, JobSpec::L2}));
  if (dice.Chance(0.15)) spec.add_match_on("key");
  if (dice.Chance(0.15) && spec.metric() == JobSpec::L2) spec.set_max_distance(dice.Int(0, 2));
  if (dice.Chance(0.15) && spec.metric() != JobSpec::L2) spec.set_min_score(dice.Pick({0.0, 0.5, 1.0}));
  spec.set_keep_unmatched(dice.Chance(0.3));
  if (dice.Chance(0.2)) spec.mutable_queries()->add_columns("tag");
  if (dice.Chance(0.5)) spec.mutable_base()->add_columns("tag");
  if (dice.Chance(0.1)) spec.mutable_queries()->set_where(DrawFilter(dice));
  if (dice.Chance(0.15)) spec.mutable_base()->set_where(DrawFilter(dice));
  spec.set_exclude_self(dice.Chance(0.15));
  if (!spec.exclude_self()) {
    spec.mutable_queries()->set_row_ids(dice.Chance(0.1));
    spec.mutable_base()->set_row_ids(dice.Chance(0.1));
  }
}

void DrawApproximation(Dice& dice, JobSpec& spec) {
  spec.set_approx(true);
  spec.set_lists(dice.Int(2, 12));
  spec.set_seed(dice.Next());
  if (dice.Chance(0.6)) {
    spec.set_nprobe(dice.Int(1, 3));
  } else {
    spec.set_recall(dice.Pick({0.5, 0.95}));
  }
}

// A quarter serves only plain joins, and is distrusted unless there are enough queries.
void DrawQuarter(Dice dice, const Style& style, Job& job) {
  JobSpec& spec = job.spec;
  if (!spec.index().empty() || !spec.exclude().empty() || spec.k() == kEveryMatch || !dice.Chance(0.4))
    return;
  for (const char* option :
       {"nprobe", "min_score", "max_distance", "match_on", "differ_on", "where", "distinct_on"})
    JobSpec::GetReflection()->ClearField(&spec, JobSpec::descriptor()->FindFieldByName(option));
  spec.set_calibrate_on(JobSpec::QUARTER);
  spec.set_recall(0.5);
  if (dice.Chance(0.2)) return;
  std::vector<int> ids(64);
  std::iota(ids.begin(), ids.end(), 0);
  job.queries = DrawTable(dice, style, spec.queries().url(), ids, /*invalid_share=*/0);
}

void DrawTuning(Dice& dice, Tuning& tuning) {
  if (dice.Chance(0.05)) return;
  tuning.set_stripes(dice.Int(0, 8));
  tuning.set_copies(dice.Int(0, 3));
  tuning.set_passes(dice.Pick({0, 0, 0, 2, 3}));
  tuning.set_force_scratch(dice.Chance(0.3));
  tuning.set_block_rows(dice.Int(2, 12));
  tuning.set_branches(tuning.block_rows() % 3 == 0 ? 3 : 0);
  tuning.set_opens_on_workers(tuning.block_rows() % 4 == 2);
  tuning.set_stripe_by(dice.Pick({Tuning::EITHER, Tuning::CHUNKS, Tuning::LISTS, Tuning::LISTS}));
}

// Queries then probe several stripes on other workers.
void DrawParking(Dice dice, const Style& style, Job& job) {
  JobSpec& spec = job.spec;
  if (!spec.index().empty() || !dice.Chance(0.15)) return;
  DrawApproximation(dice, spec);
  spec.set_lists(dice.Int(6, 12));
  if (spec.nprobe() > 0) spec.set_nprobe(dice.Int(2, 5));
  Tuning& tuning = *spec.mutable_tuning();
  tuning.set_stripe_by(Tuning::LISTS);
  tuning.set_stripes(dice.Int(3, 8));
  tuning.set_copies(dice.Int(1, 2));
  tuning.set_passes(0);
  tuning.set_force_scratch(dice.Chance(0.6));
  tuning.set_block_rows(dice.Int(4, 16));
  DrawQuarter(Dice(dice.Next()), style, job);
}

// Some pairs repeat, and some name a row that neither table has.
Exclusions DrawExclusions(Dice& dice, const Style& style, const Job& job) {
  const auto draw_id = [&](const std::vector<Row>& rows, const TableSpec& spec) {
    const int position = dice.Int(0, static_cast<int>(rows.size()));
    if (spec.row_ids()) return Id(int64_t{position});
    return position < std::ssize(rows) ? rows[position].id : MakeId(style, -1);
  };
  const std::vector<Row> queries = job.queries.Rows();
  const std::vector<Row> base = job.base.Rows();
  Exclusions exclusions{.url = job.spec.exclude(),
                        .string_query_ids = style.string_ids && !job.spec.queries().row_ids(),
                        .string_base_ids = style.string_ids && !job.spec.base().row_ids()};
  for (int left = dice.Pick({0, 10, 300, 1500}); left > 0; --left) {
    Id query = draw_id(queries, job.spec.queries());
    exclusions.pairs.emplace_back(std::move(query), draw_id(base, job.spec.base()));
  }
  if (dice.Chance(0.5)) std::ranges::sort(exclusions.pairs);
  return exclusions;
}

// Since then a file has been added, or one has had its vectors changed or has lost some rows.
Table DrawEarlierVersion(Dice& dice, Table table) {
  if (table.files.size() > 1 && dice.Chance(0.5)) table.files.pop_back();
  if (dice.Chance(0.3)) Revise(dice, table);
  std::vector<Row>& rows = table.files[dice.Next() % table.files.size()];
  for (int left = rows.empty() ? 0 : dice.Pick({0, 1, 10}); left > 0; --left) {
    Row lost = dice.Pick(rows);
    lost.vector.front() = static_cast<float>(-lost.vector.front());
    rows.insert(rows.begin() + dice.Int(0, static_cast<int>(rows.size())), std::move(lost));
  }
  return table;
}

void ChangeOneThing(Dice& dice, JobSpec& spec, bool keeps_columns) {
  TableSpec& base = *spec.mutable_base();
  switch (dice.Int(0, keeps_columns ? 8 : 9)) {
    case 0:
      return spec.set_k(spec.k() == kEveryMatch ? 3 : spec.k() + 1);
    case 1:
      spec.set_k(std::min(spec.k(), 100U));
      spec.clear_min_score();
      spec.clear_max_distance();
      return spec.set_metric(dice.Pick({JobSpec::COSINE, JobSpec::DOT, JobSpec::L2}));
    case 2:
      return base.set_where(DrawFilter(dice));
    case 3:
      spec.clear_differ_on();
      return spec.match_on().empty() ? spec.add_match_on("key") : spec.clear_match_on();
    case 4:
      return spec.differ_on().empty() ? spec.add_differ_on("tag") : spec.clear_differ_on();
    case 5:
      return spec.set_exclude_self(!spec.exclude_self() && !base.row_ids() && !spec.queries().row_ids());
    case 6:
      return base.set_skip_invalid(!base.skip_invalid());
    case 7:
      return spec.approx() ? spec.set_seed(spec.seed() + 1) : DrawApproximation(dice, spec);
    case 8:
      return spec.mutable_tuning()->set_copies(dice.Int(0, 3));
    default:
      return base.columns().empty() ? base.add_columns("tag") : base.clear_columns();
  }
}

}  // namespace

Job DrawJob(Dice& dice, const std::string& id, const std::string& out, double approx_share) {
  Job job{.id = id};
  JobSpec& spec = job.spec;
  spec.set_out(out);
  spec.mutable_queries()->set_url("/in/" + id + "/queries");
  spec.mutable_base()->set_url("/in/" + id + "/base");
  DrawOptions(dice, spec);
  if (dice.Chance(approx_share)) DrawApproximation(dice, spec);
  if (dice.Chance(spec.approx() ? 0.5 : 0.08)) spec.set_index("/in/" + id + "/index");
  DrawTuning(dice, *spec.mutable_tuning());
  if (auto aside = dice.Aside()) {
    if (aside->Chance(0.2)) spec.mutable_tuning()->set_stream(aside->Pick({BASE_TABLE, QUERY_TABLE}));
    if ((spec.has_min_score() || spec.has_max_distance()) && aside->Chance(0.4)) spec.set_k(kEveryMatch);
  }

  // A small batch has its stripes hold an index's codes.
  auto aside = spec.index().empty() ? std::nullopt : dice.Aside();
  const bool is_small_batch = aside && aside->Chance(0.3);
  if (is_small_batch) spec.set_k(aside->Int(1, 2));
  job.narrows_index = aside && aside->Chance(0.3);
  if (job.narrows_index) spec.mutable_base()->set_where(DrawFilter(*aside));
  job.has_hiding_index = aside && aside->Chance(0.5);

  const Style style{.dims = dice.Pick({1, 2, 3, 9}) + (is_small_batch ? 127 : 0),
                    .levels = dice.Pick({0, 1, 1, 2}),
                    .string_ids = dice.Chance(0.4),
                    .id_prefix = dice.Pick({"", "a-long-prefix-"}),
                    .keys = dice.Int(1, 6)};
  const bool skip = dice.Chance(0.2);
  spec.mutable_queries()->set_skip_invalid(skip);
  spec.mutable_base()->set_skip_invalid(skip);
  const auto invalid_share = [&] { return skip ? dice.Pick({0.0, 0.1, 0.8}) : dice.Chance(0.02) ? 0.03 : 0; };

  std::vector<int> query_ids(is_small_batch ? dice.Int(1, 4) : DrawSize(dice, 40));
  std::iota(query_ids.begin(), query_ids.end(), 0);
  dice.Shuffle(query_ids);
  if (!query_ids.empty() && dice.Chance(0.02)) query_ids.push_back(query_ids.front());
  job.queries = DrawTable(dice, style, spec.queries().url(), query_ids, invalid_share());

  std::vector<int> base_ids(is_small_batch ? 150 : DrawSize(dice, 120));
  const int highest_id = dice.Pick({3, 40, 100'000});
  for (int& number : base_ids) number = dice.Int(0, highest_id);
  job.base = DrawTable(dice, style, spec.base().url(), base_ids, invalid_share());

  if (dice.Chance(0.15)) spec.add_differ_on(spec.match_on().empty() ? "key" : "tag");
  if (dice.Chance(0.2)) {
    spec.set_exclude("/in/" + id + "/seen.parquet");
    job.queries.exclusions = DrawExclusions(dice, style, job);
  }
  if (!spec.index().empty() && dice.Chance(0.4)) job.earlier_base = DrawEarlierVersion(dice, job.base);
  if (const auto own = dice.Aside()) DrawConditionAndGroups(*own, spec);
  if (auto own = dice.Aside(); own && spec.approx() && !is_small_batch) {
    DrawQuarter(Dice(own->Next()), style, job);
  } else if (own && !is_small_batch) {
    DrawParking(Dice(Hash(own->Next(), 1)), style, job);
  }
  return job;
}

Job VariantOf(Dice& dice, const Job& join, const std::string& id, bool keeps_columns) {
  Job job = join;
  job.id = id;
  job.queries.url = "/in/" + id + "/queries";
  job.spec.mutable_queries()->set_url(job.queries.url);
  if (dice.Chance(0.7)) Revise(dice, job.queries);
  if (job.queries.exclusions && dice.Chance(0.5)) {
    job.queries.exclusions->url = "/in/" + id + "/seen.parquet";
    job.spec.set_exclude(job.queries.exclusions->url);
  } else {
    job.queries.exclusions.reset();
    job.spec.clear_exclude();
  }
  if (dice.Chance(0.5)) ChangeOneThing(dice, job.spec, keeps_columns);
  if (auto own = dice.Aside(); own && own->Chance(0.2)) DrawConditionAndGroups(*own, job.spec);
  if (!google::protobuf::util::MessageDifferencer::Equals(IndexJobFor(job, id).spec,
                                                          IndexJobFor(join, id).spec))
    job.spec.clear_index();
  return job;
}

void MakeDedup(Dice dice, Job& job) {
  std::vector<int> numbers(job.base.Rows().size());
  std::iota(numbers.begin(), numbers.end(), 0);
  dice.Shuffle(numbers);
  const Style style{.string_ids = job.base.string_ids, .id_prefix = dice.Pick({"", "a-long-prefix-"})};
  for (std::vector<Row>& file : job.base.files) {
    for (Row& row : file) row.id = MakeId(style, numbers[row.tag]);
  }
  job.queries = job.base;
  JobSpec& spec = job.spec;
  spec.clear_calibrate_on();
  spec.metric() == JobSpec::L2 ? spec.set_max_distance(dice.Int(0, 2))
                               : spec.set_min_score(dice.Pick({0.0, 0.5, 1.0}));
  if (dice.Chance(0.6)) AddPreferences(dice.Pick({"key", "key DESC"}), *spec.mutable_dedup());
  spec = AsDedup(spec);
}

Job IndexJobFor(const Job& join, const std::string& id) {
  Job job{.id = id, .base = join.base, .earlier_base = join.earlier_base};
  job.spec.set_kind(JobSpec::INDEX);
  job.spec.set_allow_empty(true);
  *job.spec.mutable_base() = join.spec.base();
  JobSpec without_match = join.spec;
  without_match.clear_match_on();
  std::vector<std::string> columns = BaseKeyColumns(without_match);
  TableSpec unfiltered = join.spec.base();
  unfiltered.clear_where();
  if (join.narrows_index && ValidRows(join.base, unfiltered)) {
    job.spec.mutable_base()->clear_where();
    columns.insert(columns.end(), {"key", "tag"});
  }
  for (const std::string& column : columns) {
    if (std::ranges::count(job.spec.base().columns(), column) == 0)
      job.spec.mutable_base()->add_columns(column);
  }
  job.spec.set_out(join.spec.index());
  job.spec.set_metric(join.spec.metric());
  job.spec.set_lists(join.spec.lists());
  job.spec.set_seed(join.spec.seed());
  job.spec.set_deletion_vectors(join.has_hiding_index);
  job.spec.mutable_tuning()->set_opens_on_workers(join.spec.tuning().opens_on_workers());
  job.spec.mutable_tuning()->set_branches(join.spec.tuning().branches());
  job.spec.mutable_tuning()->set_force_scratch(join.spec.tuning().force_scratch());
  // These tables are too small to get several runs by their size.
  job.spec.mutable_tuning()->set_stripes(2 * join.spec.tuning().stripes() + 1);
  return job;
}

Job FirstBuildFor(const Job& refresh, const std::string& id) {
  return {.id = id, .spec = refresh.spec, .base = refresh.earlier_base.value()};
}

size_t Revise(Dice& dice, Table& table) {
  const size_t file = dice.Next() % table.files.size();
  for (Row& row : table.files[file]) row.vector.front() = static_cast<float>(row.vector.front() + 1);
  return file;
}

}  // namespace nearjoin::sim
