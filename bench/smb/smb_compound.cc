#include "bench/smb/smb_compound.h"

#include <algorithm>

#include "base/ids.h"

namespace godwit::bench {

void SmbCompound::AddMessage(smb::Command command, std::string_view body, std::string_view payload,
                             std::size_t response_size) {
  const bool is_related = request_count_++ > 0;
  if (is_related) {
    smb::PadTo8(bytes_);
    smb::StoreStructure(bytes_, last_offset_ + offsetof(smb::Header, next_command),
                        smb::ToLe32(bytes_.size() - last_offset_));
    last_offset_ = bytes_.size();
  }
  const std::size_t transfer_size = std::max({payload.size(), response_size, std::size_t{1}});
  const std::size_t charge = (transfer_size - 1) / smb::kBytesPerCredit + 1;
  credit_charge_ += charge;
  // Each request asks for the credits that it uses.
  const smb::Header header{.credit_charge = smb::ToLe16(charge),
                           .command = ToInteger(command),
                           .credit_count = smb::ToLe16(charge),
                           .flags = is_related ? smb::Header::kRelated : 0};
  bytes_.reserve(bytes_.size() + sizeof(header) + body.size() + payload.size());
  bytes_.append(smb::GetBytes(header)).append(body).append(payload);
}

}  // namespace godwit::bench
