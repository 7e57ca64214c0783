#include "frontend/native/field_limit.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "godwit/proto/client.pb.h"

namespace godwit::frontend::native {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// Skips the field of `tag`, and subtracts it and its nested fields from `remaining_count`. Returns
// false if that becomes negative, or if the input is malformed. No message of the protocol contains
// itself, so the schema bounds the recursion.
bool SkipField(CodedInputStream& input, const Descriptor& message, std::uint32_t tag,
               int& remaining_count) {
  // The parser would store each field of a group, which no message of the protocol has.
  if (WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_START_GROUP) {
    remaining_count = 0;
  }
  if (--remaining_count < 0) return false;
  const auto* const field = message.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
  if (field == nullptr || field->message_type() == nullptr ||
      WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
    return WireFormatLite::SkipField(&input, tag);
  }
  const CodedInputStream::Limit outer_limit = input.ReadLengthAndPushLimit();
  while (const std::uint32_t nested_tag = input.ReadTag()) {
    if (!SkipField(input, *field->message_type(), nested_tag, remaining_count)) return false;
  }
  input.PopLimit(outer_limit);
  return true;
}

}  // namespace

std::optional<ExcessField> FindExcessField(std::string_view payload) {
  if (payload.size() / 2 <= kMaxFieldCount) return std::nullopt;
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(payload.data()),
                         static_cast<int>(payload.size()));
  int remaining_count = kMaxFieldCount;
  while (true) {
    const std::size_t offset = input.CurrentPosition();
    const std::uint32_t tag = input.ReadTag();
    if (tag != 0 && SkipField(input, *proto::Request::descriptor(), tag, remaining_count)) continue;
    if (remaining_count >= 0) return std::nullopt;  // The parser reports malformed input.
    return ExcessField{WireFormatLite::GetTagFieldNumber(tag), offset};
  }
}

}  // namespace godwit::frontend::native
