#include "plan/shortcuts.h"

#include <algorithm>
#include <initializer_list>
#include <vector>

namespace nearjoin {
namespace {

// Every way to search supports these, or never sees them.
constexpr int kPlainOptions[] = {JobSpec::kKindFieldNumber,
                                 JobSpec::kQueriesFieldNumber,
                                 JobSpec::kBaseFieldNumber,
                                 JobSpec::kOutFieldNumber,
                                 JobSpec::kSingleFileFieldNumber,
                                 JobSpec::kIcebergFieldNumber,
                                 JobSpec::kPartitionFieldNumber,
                                 JobSpec::kAllowEmptyFieldNumber,
                                 JobSpec::kKFieldNumber,
                                 JobSpec::kKIsDefaultFieldNumber,
                                 JobSpec::kMetricFieldNumber,
                                 JobSpec::kApproxFieldNumber,
                                 JobSpec::kRecallFieldNumber,
                                 JobSpec::kIndexFieldNumber,
                                 JobSpec::kListsFieldNumber,
                                 JobSpec::kSeedFieldNumber,
                                 JobSpec::kCalibrateOnFieldNumber,
                                 JobSpec::kExcludeSelfFieldNumber,
                                 JobSpec::kMinScoreFieldNumber,
                                 JobSpec::kMaxDistanceFieldNumber,
                                 JobSpec::kKeepUnmatchedFieldNumber,
                                 JobSpec::kTuningFieldNumber,
                                 JobSpec::kCopiesFolderFieldNumber,
                                 JobSpec::kCopiesDigestFieldNumber,
                                 JobSpec::kExcludeScanFieldNumber,
                                 JobSpec::kExcludeWhereFieldNumber,
                                 JobSpec::kCompactFieldNumber,
                                 JobSpec::kDeletionVectorsFieldNumber};

bool IsPlainBut(const JobSpec& spec, std::initializer_list<int> options) {
  std::vector<const google::protobuf::FieldDescriptor*> given;
  JobSpec::GetReflection()->ListFields(spec, &given);
  return std::ranges::all_of(given, [&](const auto* option) {
    return std::ranges::count(kPlainOptions, option->number()) +
               std::ranges::count(options, option->number()) >
           0;
  });
}

}  // namespace

bool Supports(Shortcut shortcut, const JobSpec& spec) {
  switch (shortcut) {
    case Shortcut::kSketches:
      return IsPlainBut(
          spec, {JobSpec::kNprobeFieldNumber, JobSpec::kDifferOnFieldNumber, JobSpec::kExcludeFieldNumber,
                 JobSpec::kWhereFieldNumber, JobSpec::kDistinctOnFieldNumber, JobSpec::kDedupFieldNumber});
    case Shortcut::kCodes:
      return IsPlainBut(
          spec, {JobSpec::kNprobeFieldNumber, JobSpec::kDifferOnFieldNumber, JobSpec::kExcludeFieldNumber});
    case Shortcut::kSieve:
      return IsPlainBut(
          spec, {JobSpec::kDifferOnFieldNumber, JobSpec::kExcludeFieldNumber, JobSpec::kWhereFieldNumber,
                 JobSpec::kDistinctOnFieldNumber, JobSpec::kDedupFieldNumber});
  }
  return false;
}

bool AllowsAllPairs(const JobSpec& spec) { return IsPlainBut(spec, {JobSpec::kNprobeFieldNumber}); }

}  // namespace nearjoin
