#include "bench/workloads/trace_line.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <boost/json/serialize.hpp>
#include <fmt/format.h>

namespace godwit::bench {

std::string TraceLine::TakeString(std::string_view name) {
  const boost::json::value value = TakeField(name);
  if (value.is_string()) return std::string(value.get_string());
  SetValueError(name, value, "a string");
  return {};
}

bool TraceLine::TakeBoolean(std::string_view name) {
  const boost::json::value value = TakeField(name);
  if (value.is_bool()) return value.get_bool();
  SetValueError(name, value, "true or false");
  return false;
}

std::uint64_t TraceLine::TakeInteger(std::string_view name, std::uint64_t max) {
  constexpr std::uint64_t kMaxExactDouble = 1ULL << 53;
  const boost::json::value value = TakeField(name);
  boost::json::error_code error;
  const auto number = value.to_number<std::uint64_t>(error);
  if (!error && number <= max && (!value.is_double() || number < kMaxExactDouble)) return number;
  SetValueError(name, value, fmt::format("an integer from 0 to {}", max));
  return 0;
}

AccessMask TraceLine::TakeAccessMask(std::string_view name) {
  const std::string letters = TakeString(name);
  AccessMask mask = 0;
  for (const char letter : letters) {
    const std::size_t bit_index = std::string_view("rwd").find(absl::ascii_tolower(letter));
    if (bit_index == std::string_view::npos) {
      SetValueError(name, boost::json::string(letters), "letters of \"rwd\"");
      return 0;
    }
    mask |= static_cast<AccessMask>(1 << bit_index);
  }
  return mask;
}

std::optional<Duration> TraceLine::TakeOptionalMilliseconds(std::string_view name) {
  constexpr double kMaxMilliseconds = 7 * 24 * 3600 * 1000;
  if (!HasField(name)) return std::nullopt;
  const boost::json::value value = TakeField(name);
  if (value.is_null()) return std::nullopt;
  boost::json::error_code error;
  const auto number = value.to_number<double>(error);
  if (error || number < 0 || number > kMaxMilliseconds) {
    SetValueError(name, value, fmt::format("a number from 0 to {} (one week)", kMaxMilliseconds));
    return std::nullopt;
  }
  return std::chrono::round<Duration>(number * 1ms);
}

std::size_t TraceLine::TakeKeyword(std::string_view name,
                                   std::initializer_list<std::string_view> keywords) {
  const std::string text = TakeString(name);
  const auto* match = std::ranges::find(keywords, absl::AsciiStrToLower(text));
  if (match != keywords.end()) return match - keywords.begin();
  SetValueError(name, boost::json::string(text),
                fmt::format("one of {}", fmt::join(keywords, ", ")));
  return 0;
}

void TraceLine::SetError(std::string message) {
  if (!HasError()) error_ = std::move(message);
}

Result<void, std::string> TraceLine::Finish() {
  if (!fields_.empty()) {
    SetError(
        fmt::format("field {:?} is unknown for this op", std::string_view(fields_.begin()->key())));
  }
  if (HasError()) return Fail(error_);
  return {};
}

boost::json::value TraceLine::TakeField(std::string_view name) {
  auto* field = fields_.find(name);
  if (field == fields_.end()) {
    SetError(fmt::format("field {:?} is missing", name));
    return nullptr;
  }
  boost::json::value value = std::move(field->value());
  fields_.erase(field);
  return value;
}

void TraceLine::SetValueError(std::string_view name, const boost::json::value& value,
                              std::string_view expected) {
  SetError(fmt::format("{}={:.100} is invalid; expected {}", name, boost::json::serialize(value),
                       expected));
}

}  // namespace godwit::bench
