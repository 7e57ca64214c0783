// Feeds a TlsRecordLayer authentic records with any content, mixed with arbitrary bytes, and checks
// that the result does not depend on the segmentation of the stream.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "unit/platform/tls_record_fixture.h"

namespace godwit::platform {
namespace {

void CheckStream(FuzzedDataProvider input) {
  using Role = TlsRecordLayer::Role;
  const Role role = input.ConsumeBool() ? Role::kClient : Role::kServer;
  const auto segment_size = input.ConsumeIntegralInRange<std::size_t>(1, 100);
  TlsRecordFixture whole(role);
  TlsRecordFixture segmented(role);
  std::string stream;
  // Only the limit on key updates depends on the segmentation.
  int update_count = 0;
  while (input.remaining_bytes() > 0 && update_count < TlsRecordLayer::kMaxKeyUpdateCountPerInput) {
    const auto content_type = input.ConsumeIntegral<std::uint8_t>();
    const std::string content = input.ConsumeRandomLengthString();
    stream += input.ConsumeBool() ? content : whole.MakeRecord(content_type, content);
    if (!input.ConsumeBool()) continue;
    whole.peer_cipher.UpdateKey();
    ++update_count;
  }

  Result<void, std::string> result;
  for (std::size_t offset = 0; result && offset < stream.size(); offset += segment_size) {
    result = segmented.layer.DecryptInput(stream.substr(offset, segment_size), segmented.plaintext);
  }
  GODWIT_CHECK(
      whole.layer.DecryptInput(stream, whole.plaintext).has_value() == result.has_value() &&
          whole.plaintext.GetBytes() == segmented.plaintext.GetBytes() &&
          whole.wire_output.GetBytes() == segmented.wire_output.GetBytes(),
      "segment_size={} changes the result", segment_size);
}

}  // namespace
}  // namespace godwit::platform

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  godwit::platform::CheckStream({data, size});
  return 0;
}
