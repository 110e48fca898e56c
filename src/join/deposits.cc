#include "join/deposits.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/choices.h"
#include "base/hash.h"
#include "partition/task_io.h"
#include "plan/folders.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

// A set of queries reads up to a piece too much of each deposit.
constexpr uint64_t kPiecesInMerge = 16;
constexpr uint64_t kBytesWorthAFile = 64 << 10;

std::string BytesOfPiece(const Answers& answers) { return SealAnswers(answers, 0).SerializeAsString(); }

void StorePiece(Store& store, const Plan& plan, uint64_t name, std::string bytes) {
  const std::string url = WaypointFile(plan, name);
  WriteToState(plan, [&] { store.PutUnsynced(url, Seal(std::move(bytes), Hash(url))); });
}

uint32_t QueryOfRow(const Candidates& best, uint32_t row) {
  return std::ranges::upper_bound(best.offsets, row) - best.offsets.begin() - 1;
}

}  // namespace

Deposit Depositor::Cut(uint32_t block, const Answers& answers) {
  NoteShortcut("deposited answers");
  const Candidates& best = answers.best;
  const auto merits = ValuesOf<double>(*best.rows, Candidates::kMerit);
  const auto carried_bytes = best.Column<uint64_t>(Candidates::kCarriedBytes);
  const uint64_t row_bytes = BytesToCopy(best.rows) / best.size();
  const uint64_t room = SizeOf("stored answers", 4 << 10,
                               std::max(plan_.bounds().merged_bytes() / kPiecesInMerge, kBytesWorthAFile));
  Deposit deposit;
  for (uint32_t first = 0, end = 0; first < best.size(); first = end) {
    for (uint64_t bytes = 0; end < best.size() && bytes < room; ++end)
      bytes += row_bytes + (carried_bytes.empty() ? 0 : carried_bytes[end]);
    Deposit::Piece& piece = *deposit.add_pieces();
    piece.set_first_query(QueryOfRow(best, first));
    piece.set_last_query(QueryOfRow(best, end - 1));
    piece.set_first_merit(merits[first]);
    piece.set_last_merit(merits[end - 1]);
    Candidates some{{0}, best.rows->Slice(first, end - first)};
    for (uint32_t query = piece.first_query(); query <= piece.last_query(); ++query)
      some.offsets.push_back(std::min(best.offsets[query + 1], end) - first);
    std::string bytes = BytesOfPiece(answers.Only(std::move(some)));
    piece.set_name(Hash(bytes, Hash(piece.first_query(), Hash(block, plan_.fingerprint()))));
    const std::lock_guard lock(mutex_);
    if (const auto [place, is_new] = waiting_.emplace(piece.name(), std::move(bytes)); is_new)
      bytes_ += place->second.size();
  }
  return deposit;
}

// Threads take the pieces in turn, so two store the same one only when few are left.
bool Depositor::StoreOne() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return false;
  const auto next = waiting_.upper_bound(last_begun_);
  const uint64_t name = last_begun_ = (next == waiting_.end() ? waiting_.begin() : next)->first;
  std::string bytes = waiting_.at(name);
  lock.unlock();
  StorePiece(store_, plan_, name, std::move(bytes));
  lock.lock();
  if (const auto stored = waiting_.extract(name)) bytes_ -= stored.mapped().size();
  return true;
}

// What is found again may differ from the piece, but it lacks none of the piece's rows that win.
Answers BlockAnswers::Read(const Deposit& deposit, const Deposit::Piece& piece) const {
  const std::string url = WaypointFile(plan, piece.name());
  auto stored = store.Get(url);
  try {
    if (ReaderAnswers sealed; stored && sealed.ParseFromString(Unseal(std::move(*stored), Hash(url))))
      return UnsealAnswers(std::move(sealed), 0);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
  }
  NoteShortcut("lost deposit");
  Answers found = find_again(deposit, piece);
  StorePiece(store, plan, piece.name(), BytesOfPiece(found));
  return found;
}

Candidates BlockAnswers::BestOfSome(uint32_t first, uint32_t most) const {
  const uint64_t room = plan.bounds().merged_bytes();
  Candidates best = told.best.Slice(first, std::min<size_t>(most, told.best.queries() - first));
  std::vector<PartialCandidates> found;
  uint64_t found_bytes = 0;
  const auto merge = [&] {
    best = Merge(best, std::exchange(found, {}), NeighboursSought(plan.spec()));
    found_bytes = 0;
  };
  for (const Deposit& deposit : deposits) {
    for (const Deposit::Piece& piece : deposit.pieces()) {
      const uint32_t from = std::max(first, piece.first_query());
      const uint32_t to = std::min<size_t>(first + best.queries(), piece.last_query() + 1);
      if (from >= to) continue;
      const Answers stored{Read(deposit, piece).best};
      std::vector<uint32_t> queries(to - from);
      std::iota(queries.begin(), queries.end(), from - first);
      found.push_back({std::move(queries), stored.best.Slice(from - piece.first_query(), to - from)});
      found_bytes += stored.bytes();
      if (found_bytes < room / 2) continue;
      merge();
      while (best.queries() > 1 && Answers{best}.bytes() > room) best = best.Slice(0, best.queries() / 2);
    }
  }
  merge();
  return best;
}

std::vector<Batch> BlockAnswers::CarriedBy(uint32_t first, const Candidates& best,
                                           const ResultSlice& slice) const {
  Positions wanted;
  for (const auto& [stripe, positions] : slice.positions_by_stripe)
    wanted.insert(positions.begin(), positions.end());
  if (wanted.empty()) return {};
  // Pieces and slices are both in the order of these pairs.
  const auto place_of = [&](uint32_t row) {
    return std::pair(first + QueryOfRow(best, row), -ValuesOf<double>(*best.rows, Candidates::kMerit)[row]);
  };
  auto matches =
      slice.candidates | std::views::filter([](uint32_t row) { return row != ResultSlice::kUnmatched; });
  const auto from = place_of(matches.front());
  const auto to = place_of(matches.back());
  std::vector<Batch> carried;
  const auto take_from = [&](const Answers& answers) {
    if (answers.carried) carried.push_back(TakeWanted(answers.carried, wanted));
  };
  take_from(told);
  for (const Deposit& deposit : deposits) {
    for (const Deposit::Piece& piece : deposit.pieces()) {
      if (!wanted.empty() && std::pair(piece.first_query(), -piece.first_merit()) <= to &&
          from <= std::pair(piece.last_query(), -piece.last_merit()))
        take_from(Read(deposit, piece));
    }
  }
  Require(wanted.empty(), "the carried columns of every winner");
  return carried;
}

}  // namespace nearjoin
