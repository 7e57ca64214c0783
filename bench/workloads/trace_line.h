#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include <boost/json/object.hpp>
#include <boost/json/value.hpp>

#include "bench/history/operation.h"

namespace godwit::bench {

// Removes typed fields from a line's JSON object. A missing or invalid field yields a default
// value and an error, the first of which Finish returns.
class TraceLine {
 public:
  explicit TraceLine(boost::json::object& fields) : fields_(fields) {}

  bool HasField(std::string_view name) const { return fields_.contains(name); }

  std::string TakeString(std::string_view name);
  bool TakeBoolean(std::string_view name);
  std::uint64_t TakeInteger(std::string_view name, std::uint64_t max = UINT64_MAX);
  AccessMask TakeAccessMask(std::string_view name);
  std::optional<Duration> TakeOptionalMilliseconds(std::string_view name);

  // Returns the index of the field's value in `keywords`, ignoring letter case.
  std::size_t TakeKeyword(std::string_view name, std::initializer_list<std::string_view> keywords);

  void SetError(std::string message);
  bool HasError() const { return !error_.empty(); }

  // A field that remains is an error.
  Result<void, std::string> Finish();

 private:
  boost::json::value TakeField(std::string_view name);
  void SetValueError(std::string_view name, const boost::json::value& value,
                     std::string_view expected);

  boost::json::object& fields_;
  std::string error_;
};

}  // namespace godwit::bench
