// Tells a download that crawls from a store or an object that is slow for all. Only the first gains by a new
// connection.
//
// Each download gives one sample of its rate, so one that crawls cannot make crawling look usual. A wait for
// the first byte is not judged: a request that is queued would only lose its place.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace nearjoin {

// Of all a process's downloads. Rates are in bytes a second, and times in seconds.
class UsualPace {
 public:
  void Add(double rate);
  // Whether a download at this rate should be broken off. Unless that helps, it is allowed ever more rarely.
  // Its object is then left alone for minutes, since a cut wastes what a crowded shard has under way.
  bool AllowsCut(const std::string& url, double rate, double now);
  // The rest of a download that was cut has arrived.
  void NoteRest(const std::string& url, size_t bytes, double seconds);

 private:
  double Usual() const;

  std::mutex mutex_;
  std::map<std::string, double> cut_at_;  // By object, unless that has helped.
  std::deque<double> rates_;
  double rate_of_last_cut_ = 0;
  double next_cut_at_ = 0;
  int cuts_in_vain_ = 0;
};

// Of one range, whose rest is asked for until all has come.
class DownloadPace {
 public:
  DownloadPace(UsualPace& usual, std::string url) : usual_(usual), url_(std::move(url)) {}

  void BeginRequest(size_t bytes, double now);
  // False if the rest should be asked for anew.
  bool MayGoOn(size_t received, double now);
  void Finish(double now);

 private:
  UsualPace& usual_;
  const std::string url_;
  bool was_cut_ = false;
  // Of the latest request.
  size_t bytes_ = 0;
  double began_ = 0;
  std::optional<double> window_began_;
  size_t received_before_window_ = 0;
  bool is_sampled_ = false;
  bool is_cut_ = false;
};

}  // namespace nearjoin
