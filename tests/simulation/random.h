#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <string>

#include "base/time.h"

namespace godwit::simulation {

// The only source of variation in a simulation. It avoids the standard distributions, whose
// results differ between library versions, so that a recorded seed stays reproducible.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t DrawBits() { return engine_(); }

  // Requires: `bound` > 0.
  std::uint64_t DrawBelow(std::uint64_t bound) { return engine_() % bound; }

  // Both bounds are inclusive.
  std::uint64_t DrawBetween(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + DrawBelow(maximum - minimum + 1);
  }

  Duration DrawDuration(Duration minimum, Duration maximum) {
    return Duration(DrawBetween(minimum.count(), maximum.count()));
  }

  bool DrawBool(double probability) {
    return static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  std::string DrawBytes(std::size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(engine_());
    return bytes;
  }

  // Requires: `values` is not empty.
  template <typename Container>
  auto& DrawElement(Container& values) {
    return *std::next(std::begin(values), DrawBelow(std::size(values)));
  }

  template <typename Value>
  Value DrawOneOf(std::initializer_list<Value> values) {
    return DrawElement(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace godwit::simulation
