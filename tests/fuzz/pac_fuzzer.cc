// Decodes the logon information of a ticket's PAC. The input changes bytes of a valid one, and
// truncates it, or else is the whole buffer.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "domain/logon_information.h"
#include "unit/domain/logon_information_builder.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  std::string buffer = input.ConsumeBool() ? input.ConsumeRemainingBytesAsString()
                                           : godwit::domain::BuildLogonInformation(1103);
  while (input.remaining_bytes() > sizeof(std::uint16_t)) {
    const auto index = input.ConsumeIntegralInRange<std::size_t>(0, buffer.size() - 1);
    buffer[index] = input.ConsumeIntegral<char>();
  }
  buffer.resize(buffer.size() - input.ConsumeIntegralInRange<std::size_t>(0, buffer.size()));
  const auto logon = godwit::domain::DecodeLogonInformation(buffer);
  GODWIT_CHECK(!logon || logon->group_sids.size() <= buffer.size() / 8,
               "size={} cannot hold that many groups", buffer.size());
  return 0;
}
