#include "frontend/smb/authentication/spnego.h"

#include <array>
#include <vector>

#include <openssl/asn1t.h>
#include <openssl/objects.h>

#include "base/ids.h"
#include "platform/tls/openssl.h"

namespace godwit::frontend::smb {
namespace {

constexpr char kSpnegoOid[] = "1.3.6.1.5.5.2";
// By Mechanism.
constexpr std::array kMechanismOids = {"1.2.840.48018.1.2.2", "1.2.840.113554.1.2.2",
                                       "1.3.6.1.4.1.311.2.2.10"};

using MechanismList = STACK_OF(ASN1_OBJECT);

struct NegTokenInit {
  MechanismList* mechanisms;
  ASN1_BIT_STRING* flags;
  ASN1_OCTET_STRING* token;
  ASN1_OCTET_STRING* mic;
};

struct InitialTokenFields {
  ASN1_OBJECT* mechanism;
  NegTokenInit* body;
};

struct NegTokenResp {
  ASN1_ENUMERATED* state;
  ASN1_OBJECT* mechanism;
  ASN1_OCTET_STRING* token;
  ASN1_OCTET_STRING* mic;
};

// Each macro block defines NAME_it(), which describes an ASN.1 type to OpenSSL's DER codec.
// clang-format off
ASN1_ITEM_TEMPLATE(MechanismList) =
  ASN1_EX_TEMPLATE_TYPE(ASN1_TFLG_SEQUENCE_OF, 0, mechanisms, ASN1_OBJECT)
ASN1_ITEM_TEMPLATE_END(MechanismList)

ASN1_SEQUENCE(NegTokenInit) = {
  ASN1_EXP(NegTokenInit, mechanisms, MechanismList, 0),
  ASN1_EXP_OPT(NegTokenInit, flags, ASN1_BIT_STRING, 1),
  ASN1_EXP_OPT(NegTokenInit, token, ASN1_OCTET_STRING, 2),
  ASN1_EXP_OPT(NegTokenInit, mic, ASN1_OCTET_STRING, 3),
} ASN1_SEQUENCE_END(NegTokenInit)

ASN1_SEQUENCE(InitialTokenFields) = {
  ASN1_SIMPLE(InitialTokenFields, mechanism, ASN1_OBJECT),
  ASN1_EXP(InitialTokenFields, body, NegTokenInit, 0),
} ASN1_SEQUENCE_END(InitialTokenFields)

ASN1_ITEM_TEMPLATE(InitialToken) =
  ASN1_EX_TEMPLATE_TYPE(ASN1_TFLG_IMPTAG | ASN1_TFLG_APPLICATION, 0, fields, InitialTokenFields)
ASN1_ITEM_TEMPLATE_END(InitialToken)

ASN1_SEQUENCE(NegTokenResp) = {
  ASN1_EXP_OPT(NegTokenResp, state, ASN1_ENUMERATED, 0),
  ASN1_EXP_OPT(NegTokenResp, mechanism, ASN1_OBJECT, 1),
  ASN1_EXP_OPT(NegTokenResp, token, ASN1_OCTET_STRING, 2),
  ASN1_EXP_OPT(NegTokenResp, mic, ASN1_OCTET_STRING, 3),
} ASN1_SEQUENCE_END(NegTokenResp)

ASN1_ITEM_TEMPLATE(SubsequentToken) =
  ASN1_EX_TEMPLATE_TYPE(ASN1_TFLG_EXPLICIT, 1, body, NegTokenResp)
ASN1_ITEM_TEMPLATE_END(SubsequentToken)

struct ValueDeleter {
  void operator()(void* value) const { ASN1_item_free(static_cast<ASN1_VALUE*>(value), type); }

  const ASN1_ITEM* type;
};
// clang-format on

template <typename Value>
std::unique_ptr<Value, ValueDeleter> CreateValue(const ASN1_ITEM* type) {
  return {reinterpret_cast<Value*>(ASN1_item_new(type)), {type}};
}

template <typename Value>
std::unique_ptr<Value, ValueDeleter> DecodeValue(const ASN1_ITEM* type, std::string_view bytes) {
  const unsigned char* input = platform::ToUnsigned(bytes);
  ASN1_VALUE* const value = ASN1_item_d2i(nullptr, &input, std::ssize(bytes), type);
  ERR_clear_error();
  return {reinterpret_cast<Value*>(value), {type}};
}

std::string EncodeValue(const ASN1_ITEM* type, const void* value) {
  const auto* const input = static_cast<const ASN1_VALUE*>(value);
  std::string bytes(ASN1_item_i2d(input, nullptr, type), '\0');
  unsigned char* output = platform::ToUnsigned(bytes.data());
  ASN1_item_i2d(input, &output, type);
  return bytes;
}

std::string ToString(const ASN1_OCTET_STRING* octets) {
  return octets == nullptr ? std::string()
                           : std::string(octets->data, octets->data + octets->length);
}

ASN1_OCTET_STRING* CreateOptionalOctets(std::string_view bytes) {
  if (bytes.empty()) return nullptr;
  ASN1_OCTET_STRING* const octets = ASN1_OCTET_STRING_new();
  ASN1_STRING_set(octets, bytes.data(), static_cast<int>(bytes.size()));
  return octets;
}

ASN1_OBJECT* CreateOid(const char* text) { return OBJ_txt2obj(text, /*no_name=*/1); }

ASN1_OBJECT* CreateOid(Mechanism mechanism) {
  return CreateOid(kMechanismOids[ToInteger(mechanism)]);
}

std::vector<Mechanism> ListMechanisms(bool accepts_kerberos) {
  using enum Mechanism;
  return accepts_kerberos ? std::vector{kLegacyKerberos, kKerberos, kNtlm} : std::vector{kNtlm};
}

}  // namespace

std::optional<SpnegoRequest> DecodeSpnegoRequest(std::string_view token, bool accepts_kerberos) {
  if (const auto body = DecodeValue<NegTokenResp>(SubsequentToken_it(), token)) {
    return SpnegoRequest{.token = ToString(body->token), .mic = ToString(body->mic)};
  }
  const auto fields = DecodeValue<InitialTokenFields>(InitialToken_it(), token);
  if (!fields) return std::nullopt;
  const NegTokenInit& body = *fields->body;
  for (const Mechanism mechanism : ListMechanisms(accepts_kerberos)) {
    const platform::OpenSslPointer<ASN1_OBJECT, ASN1_OBJECT_free> oid(CreateOid(mechanism));
    for (int index = 0; index < sk_ASN1_OBJECT_num(body.mechanisms); ++index) {
      if (OBJ_cmp(sk_ASN1_OBJECT_value(body.mechanisms, index), oid.get()) == 0) {
        return SpnegoRequest{.mechanism_list = EncodeValue(MechanismList_it(), body.mechanisms),
                             .mechanism = mechanism,
                             .token = ToString(index == 0 ? body.token : nullptr)};
      }
      if (mechanism != Mechanism::kNtlm) break;
    }
  }
  return std::nullopt;
}

std::string EncodeSpnegoResponse(const SpnegoResponse& response) {
  const auto body = CreateValue<NegTokenResp>(SubsequentToken_it());
  body->state = ASN1_ENUMERATED_new();
  ASN1_ENUMERATED_set(body->state, ToInteger(response.state));
  if (response.mechanism) body->mechanism = CreateOid(*response.mechanism);
  body->token = CreateOptionalOctets(response.token);
  body->mic = CreateOptionalOctets(response.mic);
  return EncodeValue(SubsequentToken_it(), body.get());
}

std::string EncodeSpnegoOffer(bool accepts_kerberos) {
  const auto fields = CreateValue<InitialTokenFields>(InitialToken_it());
  fields->mechanism = CreateOid(kSpnegoOid);
  for (const Mechanism mechanism : ListMechanisms(accepts_kerberos)) {
    sk_ASN1_OBJECT_push(fields->body->mechanisms, CreateOid(mechanism));
  }
  return EncodeValue(InitialToken_it(), fields.get());
}

}  // namespace godwit::frontend::smb
