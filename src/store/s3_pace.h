// Tells a download that crawls from a store that is slow for all. Only the first gains by a new connection.
//
// Each download gives one sample of its rate, so one that crawls cannot make crawling look usual. A wait for
// the first byte is not judged: a request that is queued would only lose its place.
#pragma once

#include <cstddef>
#include <deque>
#include <mutex>
#include <optional>

namespace nearjoin {

// Of all a process's downloads. Rates are in bytes a second, and times in seconds.
class UsualPace {
 public:
  void Add(double rate);
  // Whether a download at this rate should be broken off. Unless that helps, it is allowed ever more rarely.
  bool AllowsCut(double rate, double now);

 private:
  std::mutex mutex_;
  std::deque<double> rates_;
  double rate_of_last_cut_ = 0;
  double next_cut_at_ = 0;
  int cuts_in_vain_ = 0;
};

// Of one request.
class DownloadPace {
 public:
  DownloadPace(UsualPace& usual, size_t bytes, double now) : usual_(usual), bytes_(bytes), began_(now) {}

  // False if the rest should be asked for anew.
  bool MayGoOn(size_t received, double now);
  void Finish(double now);

 private:
  UsualPace& usual_;
  const size_t bytes_;
  const double began_;
  std::optional<double> window_began_;
  size_t received_before_window_ = 0;
  bool is_sampled_ = false;
  bool is_cut_ = false;
};

}  // namespace nearjoin
