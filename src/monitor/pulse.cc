#include "monitor/pulse.h"

namespace nearjoin {
namespace {

class Pacemaker : public Node {
 public:
  Pacemaker(Runtime& runtime, Pulse& pulse) : runtime_(runtime), pulse_(pulse) {}

  void Start() override {
    pulse_.Beat();
    runtime_.After(1, [this] { Start(); });
  }

  void Receive(const Address& /*from*/, Message /*message*/) override {}

 private:
  Runtime& runtime_;
  Pulse& pulse_;
};

}  // namespace

std::unique_ptr<Node> MakePacemaker(Runtime& runtime, Pulse& pulse) {
  return std::make_unique<Pacemaker>(runtime, pulse);
}

}  // namespace nearjoin
