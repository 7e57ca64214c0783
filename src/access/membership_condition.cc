#include "access/membership_condition.h"

#include "base/wire_structure.h"

namespace godwit::access {
namespace {

// An expression is this signature, tokens in postfix order, and zeros up to a multiple of 4 bytes.
constexpr std::string_view kSignature = "artx";
constexpr char kCompositeToken = '\x50';
constexpr char kSidToken = '\x51';
constexpr char kMemberOfToken = '\x89';
constexpr std::size_t kLiteralHeaderSize = 1 + sizeof(Le32);

void AppendLiteral(std::string& output, char token, std::string_view content) {
  output += token;
  AppendStructure(output, ToLe32(content.size()));
  output += content;
}

// Removes a literal from the start of `bytes`, and returns its content.
std::optional<std::string_view> ConsumeLiteral(std::string_view& bytes, char token) {
  const auto size = ReadStructure<Le32>(bytes, 1);
  const auto content =
      size && bytes.front() == token ? ReadBytes(bytes, kLiteralHeaderSize, *size) : std::nullopt;
  if (content) bytes.remove_prefix(kLiteralHeaderSize + content->size());
  return content;
}

}  // namespace

Ace MakeGrant(const Sid& sid, const std::set<Sid>& required_sids, AccessMask access) {
  Ace ace{.access = access, .sid = sid};
  if (required_sids.empty()) return ace;
  std::string literals;
  for (const Sid& required_sid : required_sids) {
    std::string encoding;
    AppendSid(encoding, required_sid);
    AppendLiteral(literals, kSidToken, encoding);
  }
  ace.type = AceType::kConditionalAllow;
  ace.condition = kSignature;
  AppendLiteral(ace.condition, kCompositeToken, literals);
  ace.condition += kMemberOfToken;
  ace.condition.resize((ace.condition.size() + 3) & ~std::size_t{3});
  return ace;
}

std::optional<std::set<Sid>> GetRequiredSids(const Ace& ace) {
  std::set<Sid> sids;
  if (ace.type == AceType::kAllow) return sids;
  std::string_view bytes = ace.condition;
  if (ace.type != AceType::kConditionalAllow || !bytes.starts_with(kSignature)) return std::nullopt;
  bytes.remove_prefix(kSignature.size());
  std::string_view literals = ConsumeLiteral(bytes, kCompositeToken).value_or("");
  if (literals.empty() || !bytes.starts_with(kMemberOfToken) ||
      bytes.find_first_not_of('\0', 1) != std::string_view::npos) {
    return std::nullopt;
  }
  while (!literals.empty()) {
    const auto sid = DecodeSid(ConsumeLiteral(literals, kSidToken).value_or(""));
    if (!sid) return std::nullopt;
    sids.insert(*sid);
  }
  return sids;
}

bool IsGrantFor(const Token& token, const Ace& ace) {
  if (ace.type != AceType::kConditionalAllow) return ace.type == AceType::kAllow;
  const auto sids = GetRequiredSids(ace);
  return sids && std::ranges::all_of(*sids, [&](const Sid& sid) { return token.HasSid(sid); });
}

}  // namespace godwit::access
