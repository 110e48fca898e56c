#include "join/answers.h"

#include <utility>

#include "base/count_up.h"
#include "table/rows.h"

namespace nearjoin {

uint64_t Answers::bytes() const {
  return (best.size() > 0 ? BytesToCopy(best.rows) : 0) + (carried ? BytesToCopy(carried) : 0);
}

Answers Answers::Only(Candidates some) const {
  if (some.size() == 0 || !carried) return {std::move(some)};
  Positions wanted = PositionsOf(some);
  return {std::move(some), TakeWanted(carried, wanted)};
}

Positions PositionsOf(const Candidates& best) {
  const auto positions = ValuesOf<uint64_t>(*best.rows, Rows::kPosition);
  return {positions.begin(), positions.end()};
}

Batch TakeWanted(const Batch& carried, Positions& wanted) {
  const auto positions = ValuesOf<uint64_t>(*carried, 0);
  std::vector<uint32_t> rows = CountUpTo(positions.size());
  std::erase_if(rows, [&](uint32_t row) { return wanted.erase(positions[row]) == 0; });
  return Take(carried, ToArray(std::move(rows)));
}

Answers Merge(const Answers& known, std::span<const Answers> found, uint32_t k) {
  std::vector<PartialCandidates> partial;
  std::vector<Batch> carried{known.carried};
  for (const Answers& more : found) {
    partial.push_back({CountUpTo(known.best.queries()), more.best});
    carried.push_back(more.carried);
  }
  std::erase(carried, nullptr);
  const Answers all{.carried = carried.empty() ? nullptr : Concatenate(carried)};
  return all.Only(Merge(known.best, partial, k));
}

ReaderAnswers SealAnswers(const Answers& answers, uint64_t identity) {
  ReaderAnswers sealed;
  *sealed.mutable_best() = SealCandidates(answers.best, identity);
  if (answers.carried) sealed.set_carried(SealBatch(answers.carried, identity));
  return sealed;
}

Answers UnsealAnswers(ReaderAnswers sealed, uint64_t identity) {
  return {UnsealCandidates(std::move(*sealed.mutable_best()), identity),
          sealed.carried().empty() ? nullptr : UnsealBatch(std::move(*sealed.mutable_carried()), identity)};
}

}  // namespace nearjoin
