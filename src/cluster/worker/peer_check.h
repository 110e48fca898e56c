// Tells a worker whose blocks wait because holders are busy from one that cannot reach its peers at all.
// The coordinator may hear both just as well.
#pragma once

#include <optional>

#include "cluster/worker/site.h"

namespace nearjoin {

class PeerCheck {
 public:
  explicit PeerCheck(const Site& site) : site_(site) {}

  // While there is cause for doubt, pings random peers until one answers.
  void Tick(bool blocks_wait) {
    const double now = site_.runtime.Now();
    if (!(blocks_wait || unanswered_since_) || now < next_ping_at_) return;
    const Address peer = site_.directory.Pick(site_.runtime.Random());
    if (peer.empty() || peer == site_.runtime.address()) return;
    next_ping_at_ = now + kPingSeconds;
    unanswered_since_ = unanswered_since_.value_or(now);
    Message message;
    message.mutable_ping();
    site_.runtime.Send(peer, std::move(message));
  }

  void OnPong() { unanswered_since_.reset(); }

  bool CutOff() const {
    const double now = site_.runtime.Now();
    // With no peer left to ping, there is none to be cut off from.
    return unanswered_since_ && now - *unanswered_since_ > kSilenceSeconds &&
           now - next_ping_at_ < kSilenceSeconds;
  }

 private:
  static constexpr double kPingSeconds = 0.4;
  static constexpr double kSilenceSeconds = 2.5;

  const Site& site_;
  std::optional<double> unanswered_since_;
  double next_ping_at_ = 0;
};

}  // namespace nearjoin
