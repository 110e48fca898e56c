#include "cluster/worker/relay.h"

#include <utility>

#include "base/arithmetic.h"

namespace nearjoin {
namespace {

constexpr size_t kPieceBytes = kMiB;  // The last piece is shorter, if only by being empty.

}  // namespace

void Relay::Have(Batch whole) {
  if (whole_) return;
  whole_ = std::move(whole);
  hash_ = Hash(BytesIn(*whole_));
  pieces_.clear();
  asking_.clear();
  AnswerWaiting();
  hooks_.on_arrival(whole_);
}

void Relay::AnswerWaiting() {
  for (const auto& [caller, piece] : std::exchange(waiting_, {})) OnQuestion(caller, piece);
}

void Relay::OnQuestion(const Caller& caller, uint32_t piece) {
  if (!whole_ && piece >= pieces_.size()) return void(waiting_.emplace_back(caller, piece));
  context_.calls.Give(
      caller,
      [rows = whole_ ? whole_ : pieces_[piece], first = whole_ ? piece * kPieceBytes : 0, hash = hash_] {
        const std::string_view bytes = BytesIn(*rows);
        return Reply{
            .rows = RowsOfBytes(std::string(bytes.substr(std::min(first, bytes.size()), kPieceBytes))),
            .edition = hash};
      },
      /*is_small=*/true);
}

void Relay::Tick(bool is_made) {
  if (whole_) return;
  const Address& self = context_.runtime.address();
  std::vector<Address> ancestors = context_.routes().AncestorsOf(self);
  std::erase_if(ancestors, [&](const Address& ancestor) { return context_.peers.IsSilent(ancestor); });
  if (!ancestors.empty()) {
    Ask(ancestors.front());
  } else if (is_made && context_.routes().TakesPart(self) && !std::exchange(went_to_source_, true)) {
    hooks_.go_to_source();
  }
}

void Relay::Ask(const Address& ancestor) {
  const auto [asking, is_new] = asking_.try_emplace(ancestor, context_.runtime);
  if (!is_new) return;
  question_.set_piece(pieces_.size());
  context_.calls.Ask(asking->second, ancestor, question_,
                     std::bind_front(&Relay::Take, this, ancestor, pieces_.size()),
                     {.waits = [] { return true; }});
}

void Relay::Take(const Address& giver, size_t piece, std::optional<Reply> reply) {
  asking_.erase(giver);
  if (!reply || piece != pieces_.size()) return;
  if (std::exchange(hash_, reply->edition) != reply->edition && !pieces_.empty()) {
    pieces_.clear();
    return Ask(giver);
  }
  pieces_.push_back(std::move(reply->rows));
  AnswerWaiting();
  if (BytesIn(*pieces_.back()).size() == kPieceBytes) return Ask(giver);
  std::string bytes;
  for (const Batch& each : pieces_) bytes += BytesIn(*each);
  Have(RowsOfBytes(std::move(bytes)));
}

}  // namespace nearjoin
