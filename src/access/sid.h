#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace godwit::access {

// A Windows security identifier (MS-DTYP 2.4.2). The default value is S-1-0.
class Sid {
 public:
  static constexpr std::size_t kMaxSubauthorityCount = 15;

  constexpr Sid() = default;

  // Requires: authority < 2^48, and at most kMaxSubauthorityCount subauthorities.
  constexpr Sid(std::uint64_t authority, std::span<const std::uint32_t> subauthorities)
      : authority_(authority),
        subauthority_count_(static_cast<std::uint32_t>(subauthorities.size())) {
    std::ranges::copy(subauthorities, subauthorities_.begin());
  }
  constexpr Sid(std::uint64_t authority, std::initializer_list<std::uint32_t> subauthorities)
      : Sid(authority, std::span(subauthorities)) {}

  constexpr std::uint64_t GetAuthority() const { return authority_; }
  constexpr std::span<const std::uint32_t> GetSubauthorities() const {
    return std::span(subauthorities_).first(subauthority_count_);
  }

  // Returns this SID without its last subauthority, which is the relative ID (RID).
  constexpr Sid GetDomain() const {
    return {authority_,
            GetSubauthorities().first(std::max<std::size_t>(subauthority_count_, 1) - 1)};
  }
  // The inverse. Requires: fewer than kMaxSubauthorityCount subauthorities.
  constexpr Sid GetMember(std::uint32_t relative_id) const {
    Sid member = *this;
    member.subauthorities_.at(member.subauthority_count_++) = relative_id;
    return member;
  }

  friend constexpr auto operator<=>(const Sid&, const Sid&) = default;

  // The SIDs of one domain differ only in the last subauthority, so the first ones are not hashed.
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Sid& sid) {
    const std::size_t count = std::min<std::size_t>(sid.subauthority_count_, 2);
    return Hash::combine_contiguous(std::move(hash), sid.GetSubauthorities().last(count).data(),
                                    count);
  }

 private:
  std::uint64_t authority_ = 0;
  std::uint32_t subauthority_count_ = 0;
  std::array<std::uint32_t, kMaxSubauthorityCount> subauthorities_{};  // Unused elements are zero.
};

// Parses a text such as "S-1-5-21-7-8-9-1000", which must have at least one subauthority.
std::optional<Sid> ParseSid(std::string_view text);
std::string FormatSid(const Sid& sid);

// The binary form (MS-DTYP 2.4.2.2). Bytes can follow the SID.
std::optional<Sid> DecodeSid(std::string_view bytes, std::size_t offset = 0);
void AppendSid(std::string& output, const Sid& sid);
std::size_t GetEncodedSize(const Sid& sid);

inline constexpr Sid kEveryoneSid{1, {0}};
inline constexpr Sid kCreatorOwnerSid{3, {0}};
inline constexpr Sid kCreatorGroupSid{3, {1}};
inline constexpr Sid kOwnerRightsSid{3, {4}};
inline constexpr Sid kNetworkSid{5, {2}};
inline constexpr Sid kAuthenticatedUsersSid{5, {11}};
inline constexpr Sid kSystemSid{5, {18}};
inline constexpr Sid kAdministratorsSid{5, {32, 544}};
inline constexpr Sid kUsersSid{5, {32, 545}};
inline constexpr Sid kGuestsSid{5, {32, 546}};
inline constexpr Sid kBackupOperatorsSid{5, {32, 551}};

enum class UnixIdType : std::uint8_t { kUser = 1, kGroup = 2 };

struct UnixId {
  UnixIdType type = UnixIdType::kUser;
  std::uint32_t value = 0;

  friend auto operator<=>(const UnixId&, const UnixId&) = default;
};

// Returns Samba's SID for an ID without a mapping: S-1-22-1-UID or S-1-22-2-GID.
Sid MakeUnixSid(UnixId id);

// The inverse of MakeUnixSid. Returns nullopt for any other SID.
std::optional<UnixId> GetUnixId(const Sid& sid);

}  // namespace godwit::access
