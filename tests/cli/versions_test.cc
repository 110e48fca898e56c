// Holds each message and record to its version. A changed one needs a new version, and a new line here.
#include <gtest/gtest.h>

#include <format>
#include <map>
#include <ranges>

#include "base/hash.h"
#include "cluster/client.pb.h"
#include "cluster/messages.pb.h"
#include "exchange/exchange.pb.h"
#include "ivf/ivf.pb.h"
#include "job/ended_job.pb.h"
#include "job/iceberg_proposal.pb.h"
#include "job/opening.pb.h"
#include "job/verdict.pb.h"
#include "join/tile.pb.h"
#include "kmeans/tree.pb.h"
#include "partition/training.pb.h"
#include "plan/approx.pb.h"
#include "plan/build.h"
#include "plan/job.pb.h"
#include "plan/plan.pb.h"
#include "plan/records.h"
#include "table/listing.pb.h"
#include "table/snapshot.pb.h"

namespace nearjoin {
namespace {

using Definitions = std::map<std::string_view, std::string>;

void Collect(const google::protobuf::Descriptor& type, Definitions& all) {
  if (!all.emplace(type.full_name(), type.DebugString()).second) return;
  for (int number = 0; number < type.field_count(); ++number) {
    if (const auto* inner = type.field(number)->message_type()) Collect(*inner, all);
    if (const auto* values = type.field(number)->enum_type())
      all[values->full_name()] = values->DebugString();
  }
}

void ExpectKnown(std::string_view name, uint32_t version, const Definitions& definitions) {
  static const std::map<std::string, uint32_t> kKnown = {
      {"Plan 6", 0x361e4ef9},
      {"Progress 6", 0x68ea08d6},
      {"Leadership 6", 0x22357b93},
      {"Outcome 2", 0x9ea8e44},
      {"Ending 2", 0xc8590d7b},
      {"History 1", 0xc008d348},
      {"IcebergProposal 1", 0x6ef10a61},
      {"IndexManifest 5", 0xc915ae53},
      {"messages 6", 0xa601ec28},
      {"Plan 7", 0xcb844382},
      {"Progress 7", 0x661a4ffb},
      {"Leadership 7", 0x22357b93},
      {"messages 7", 0x99fb0878},
      {"EndedJob 1", 0xa8d5b9dc},
      {"Plan 8", 0x13e72b79},
      {"Progress 8", 0x1d2d7868},
      {"Leadership 8", 0x22357b93},
      {"messages 8", 0x6da0dedc},
      {"Outcome 3", 0xc6056ddf},
      {"Ending 3", 0x8261a202},
      {"EndedJob 2", 0x46a30a46},
      {"History 2", 0xbc817bbd},
      {"IcebergProposal 2", 0xc327433},
      {"IndexManifest 6", 0x513572c9},
      {"Verdict 1", 0x40f769f0},
      {"Plan 9", 0x66bd4553},
      {"Progress 9", 0xcebcb12},
      {"Leadership 9", 0x22357b93},
      {"messages 9", 0x8077bc02},
      {"Outcome 4", 0x1f451346},
      {"Ending 4", 0xfc211ad3},
      {"Verdict 2", 0xcd27302f},
      {"EndedJob 3", 0xb99a75a},
      {"History 3", 0x8915969c},
      {"IcebergProposal 3", 0xcbc7057a},
      {"IndexManifest 7", 0x2faa1a3f},
      {"Plan 10", 0xb4905597},
      {"Progress 10", 0xda948800},
      {"Leadership 10", 0x22357b93},
      {"Outcome 5", 0x70307423},
      {"Ending 5", 0xfc211ad3},
      {"Verdict 3", 0xb9e9f569},
      {"EndedJob 4", 0xcce63727},
      {"History 4", 0x8915969c},
      {"IcebergProposal 4", 0x70fb0649},
      {"messages 10", 0x0d0d4fee},
  };
  uint64_t hash = 0;
  for (const std::string& text : definitions | std::views::values) hash = Hash(text, hash);
  const auto fingerprint = static_cast<uint32_t>(hash);
  const auto known = kKnown.find(std::format("{} {}", name, version));
  ASSERT_NE(known, kKnown.end()) << std::format("add {{\"{} {}\", {:#x}}},", name, version, fingerprint);
  EXPECT_TRUE(known->second == fingerprint)
      << std::format("{} has changed to {:#x}, so raise its version from {}", name, fingerprint, version);
}

TEST(Versions, RecordsChangeOnlyWithThem) {
  const auto expect_known = [](const google::protobuf::Message& record) {
    Definitions definitions;
    Collect(*record.GetDescriptor(), definitions);
    ExpectKnown(record.GetDescriptor()->name(), FormatVersionOf(record), definitions);
  };
  expect_known(Plan());
  expect_known(Progress());
  expect_known(Leadership());
  expect_known(Outcome());
  expect_known(Ending());
  expect_known(Verdict());
  expect_known(EndedJob());
  expect_known(History());
  expect_known(IcebergProposal());
  expect_known(IndexManifest());
}

// Many messages travel as bytes within others, so whole files count.
TEST(Versions, MessagesChangeOnlyWithTheGeneration) {
  Definitions definitions;
  for (const auto* type :
       {Request::descriptor(), FinishedTask::descriptor(), Selection::descriptor(), Fit::descriptor(),
        IcebergProposal::descriptor(), Opening::descriptor(), Floors::descriptor(), StoredTree::descriptor(),
        TrainingTop::descriptor(), StoredLists::descriptor(), Tuning::descriptor(), Layout::descriptor(),
        StoredListing::descriptor(), PlannedScan::descriptor()}) {
    const auto* file = type->file();
    for (int number = 0; number < file->message_type_count(); ++number)
      Collect(*file->message_type(number), definitions);
  }
  ExpectKnown("messages", kBuildGeneration, definitions);
}

}  // namespace
}  // namespace nearjoin
