// Choices that are made for speed pass through here, so that tests can give small tables the paths of large
// ones. See tests/search/README.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace nearjoin {

class Chooser {
 public:
  // Where all calls with one name must agree.
  enum Scope { kCall, kPlan, kMethod };

  virtual ~Chooser() = default;
  virtual bool Choose(std::string_view name, Scope scope, bool usual) = 0;
  virtual uint64_t Size(std::string_view name, uint64_t least, uint64_t usual) = 0;
  virtual void Note(std::string_view shortcut) = 0;

  // Null except in tests.
  static inline Chooser* installed = nullptr;
};

// It changes no row, and each call may decide anew.
inline bool Pays(std::string_view name, bool usual, Chooser::Scope scope = Chooser::kCall) {
  return Chooser::installed != nullptr ? Chooser::installed->Choose(name, scope, usual) : usual;
}

// It changes no row, but is asked again and must then agree.
inline bool PaysInPlan(std::string_view name, bool usual) { return Pays(name, usual, Chooser::kPlan); }

// It has a say in APPROX's rows, so all plans of a job agree on it.
inline bool PaysInMethod(std::string_view name, bool usual) { return Pays(name, usual, Chooser::kMethod); }

// A size that could be as small as `least` without changing a row.
template <typename T>
T SizeOf(std::string_view name, uint64_t least, T usual) {
  return Chooser::installed != nullptr ? static_cast<T>(Chooser::installed->Size(name, least, usual)) : usual;
}

inline void NoteShortcut(std::string_view name, bool is_taken = true) {
  if (Chooser::installed != nullptr && is_taken) Chooser::installed->Note(name);
}

}  // namespace nearjoin
