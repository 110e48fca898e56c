// Lets plain code branch every way: it is run again and again, with the next answers to its questions.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace nearjoin::ending::model {

class Choices {
 public:
  // A number below `count`.
  int Pick(int count) {
    if (asked_ == known_) questions_.at(known_++) = {0, count};
    return questions_[asked_++].answer;
  }
  bool Maybe() { return Pick(2) == 1; }

  // Prepares another run. Returns false once every way has been taken.
  bool Next() {
    asked_ = 0;
    while (known_ > 0 && ++questions_[known_ - 1].answer == questions_[known_ - 1].count) --known_;
    return known_ > 0;
  }

 private:
  struct Question {
    int answer;
    int count;
  };

  std::array<Question, 16> questions_{};
  size_t known_ = 0;
  size_t asked_ = 0;
};

}  // namespace nearjoin::ending::model
