// Decides what a request's silence means, by asking the store for one byte over other connections.
//
// - If the same object comes at once, the connection hangs. The request is cut, to be sent again.
// - If only made-up keys are answered, the object's shard is crowded. The request keeps its place.
// - If nothing is answered, the store is silent, and the call meets its deadline.
//
// A crowded shard may answer small requests at once, so each cut doubles the wait for that object, and
// silences that end lengthen it for all. See journal/slow-shard.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/patience.h"
#include "store/deadline.h"

namespace nearjoin {

// A busy store queues requests. One that is given up and sent again only joins the back of that queue.
inline constexpr double kSilentStoreSeconds = 30;
// After this long, an object's silence is a fault, whatever else the store answers.
inline constexpr double kSilentObjectSeconds = 180;

// Of all a process's requests.
class Silences {
 public:
  // Gets the time of the answer, or nothing if none came.
  using OnEnd = std::function<void(std::optional<double>)>;
  // `ask` starts a small request about a URL, and does not wait for it.
  explicit Silences(std::function<void(const std::string&, OnEnd)> ask) : ask_(std::move(ask)) {}

 private:
  friend class SilenceWatch;

  struct Bucket {
    double asked_at = 0;
    double answered_at = 0;
    int questions = 0;  // Under way.
  };
  struct SilentObject {
    double since = 0;
    double seen_at = 0;
  };

  // When the bucket last answered about a made-up key. Asks again if that is a while ago.
  double LastSignOfLife(const std::string& url, double now);
  // Returns since when the object has been silent, which may be since an earlier request.
  double NoteSilence(const std::string& url, double since, double now);
  void NoteAnswer(const std::string& url, double after_seconds, double now);
  double PatienceSeconds(double least, double now);

  const std::function<void(const std::string&, OnEnd)> ask_;
  std::mutex mutex_;
  Patience patience_{kStorePatienceHalfLifeSeconds};
  std::map<std::string, Bucket> buckets_;
  std::map<std::string, SilentObject> objects_;
};

// Of one request.
class SilenceWatch {
 public:
  struct Request {
    std::string url;
    double least_seconds = kStoreDeadlineSeconds;  // Until its connection may count as hung.
    bool resumes = true;                           // Otherwise a cut loses the bytes that it has moved.
    std::function<void()> on_life;                 // The store has answered, though not to this request.
  };

  SilenceWatch(Silences& all, Request request, double now)
      : all_(all),
        request_(std::move(request)),
        began_(now),
        moved_at_(now),
        life_at_(now),
        looked_at_(now) {}

  // To be called about once a second, with the bytes moved so far. False if the request should be cut.
  bool MayGoOn(uint64_t bytes, double now);
  void NoteAnswer() { all_.NoteAnswer(request_.url, looked_at_ - moved_at_, looked_at_); }

 private:
  bool IsHung(double earlier_seconds, double now);

  Silences& all_;
  const Request request_;
  const double began_;
  uint64_t bytes_ = 0;
  double moved_at_;
  double life_at_;
  double looked_at_;
  double excused_seconds_ = 0;  // Of this silence, since its object was slow for another request too.
  std::shared_ptr<std::atomic<bool>> is_object_prompt_;  // Once that has been asked.
};

}  // namespace nearjoin
