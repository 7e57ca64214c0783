#include "domain/ticket_acceptor.h"

#include <array>

#include <fmt/format.h>
#include <gssapi/gssapi_ext.h>
#include <gssapi/gssapi_krb5.h>

#include "domain/logon_information.h"
#include "platform/kerberos/gssapi.h"

namespace godwit::domain {
namespace {

using identity::DomainLogon;
using identity::LogonProtocol;
using platform::DescribeGssError;
using platform::GssBuffer;
using platform::GssContext;
using platform::GssHandle;
using platform::GssName;
using platform::MakeGssBuffer;

// The library has checked the PAC's signature with the service's key if `is_authenticated` is set.
Result<DomainLogon, std::string> ReadLogonInformation(gss_name_t client) {
  gss_buffer_desc attribute = MakeGssBuffer("urn:mspac:logon-info");
  OM_uint32 minor_status = 0;
  int is_authenticated = 0;
  int is_complete = 0;
  int position = -1;
  GssBuffer value;
  if (gss_get_name_attribute(&minor_status, client, &attribute, &is_authenticated, &is_complete,
                             value.GetAddress(), nullptr, &position) != GSS_S_COMPLETE ||
      is_authenticated == 0) {
    return Fail(std::string("the ticket has no verified PAC; expected one of Active Directory"));
  }
  auto logon = DecodeLogonInformation(value.GetBytes());
  if (!logon) return Fail(std::string("the ticket's PAC is malformed"));
  return *std::move(logon);
}

Result<std::string, std::string> ReadSessionKey(gss_ctx_id_t context) {
  OM_uint32 minor_status = 0;
  GssHandle<gss_buffer_set_t, gss_release_buffer_set> values;
  const OM_uint32 status = gss_inquire_sec_context_by_oid(
      &minor_status, context, GSS_C_INQ_SSPI_SESSION_KEY, values.GetAddress());
  if (status != GSS_S_COMPLETE) return Fail(DescribeGssError(status, minor_status));
  const gss_buffer_desc& key = *(*values)->elements;
  return std::string(static_cast<const char*>(key.value), key.length);
}

// Returns the end time of the ticket, and destroys `context`.
Result<WallTime, std::string> ReadEndTime(GssContext& context) {
  OM_uint32 minor_status = 0;
  void* exported = nullptr;
  const OM_uint32 status =
      gss_krb5_export_lucid_sec_context(&minor_status, context.GetAddress(), 1, &exported);
  if (status != GSS_S_COMPLETE) return Fail(DescribeGssError(status, minor_status));
  const std::chrono::seconds end_time(static_cast<gss_krb5_lucid_context_v1_t*>(exported)->endtime);
  gss_krb5_free_lucid_sec_context(&minor_status, exported);
  return WallTime(end_time);
}

}  // namespace

Result<TicketAcceptor, std::string> TicketAcceptor::Create(
    const identity::DomainCredentials& credentials, int replay_cache) {
  proto::Keytab keys = credentials.keytab;
  keys.MergeFrom(credentials.previous_keytab);
  keys.MergeFrom(credentials.pending.keytab());
  return KerberosContext::Create()
      .and_then([&](const KerberosContext& context) { return MemoryKeytab::Create(context, keys); })
      .map([&](MemoryKeytab keytab) {
        return TicketAcceptor(std::move(keytab),
                              fmt::format("file2:/proc/self/fd/{}", replay_cache));
      });
}

Result<DomainLogon, std::string> TicketAcceptor::AcceptToken(std::string_view token,
                                                             LogonProtocol protocol,
                                                             WallTime now) const {
  // Without a name, the credentials accept a ticket for any of the account's service principals.
  std::array<gss_key_value_element_desc, 2> elements = {
      {{"keytab", keytab_.GetName().c_str()}, {"rcache", replay_cache_name_.c_str()}}};
  const gss_key_value_set_desc store{elements.size(), elements.data()};
  OM_uint32 minor_status = 0;
  GssHandle<gss_cred_id_t, gss_release_cred> credentials;
  OM_uint32 status =
      gss_acquire_cred_from(&minor_status, GSS_C_NO_NAME, GSS_C_INDEFINITE, gss_mech_set_krb5,
                            GSS_C_ACCEPT, &store, credentials.GetAddress(), nullptr, nullptr);
  if (status != GSS_S_COMPLETE) return Fail(DescribeGssError(status, minor_status));

  const bool is_native = protocol == LogonProtocol::kNative;
  gss_channel_bindings_struct bindings = platform::GetNativeChannelBindings();
  gss_buffer_desc input = MakeGssBuffer(token);
  GssContext context;
  GssName client;
  GssBuffer output;
  OM_uint32 flags = 0;
  OM_uint32 remaining_seconds = 0;
  status = gss_accept_sec_context(&minor_status, context.GetAddress(), *credentials, &input,
                                  is_native ? &bindings : nullptr, client.GetAddress(), nullptr,
                                  output.GetAddress(), &flags, &remaining_seconds, nullptr);
  if (status != GSS_S_COMPLETE) return Fail(DescribeGssError(status, minor_status));
  if (is_native && (flags & GSS_C_CHANNEL_BOUND_FLAG) == 0) {
    return Fail(std::string("the token lacks the channel bindings of the native protocol"));
  }
  auto logon = ReadLogonInformation(*client);
  if (!logon) return logon;
  auto session_key = ReadSessionKey(*context);
  const auto end_time = ReadEndTime(context);
  if (!session_key || !end_time) return Fail(session_key ? end_time.error() : session_key.error());
  logon->session_key = *std::move(session_key);
  logon->response_token = output.GetBytes();
  // A client whose clock is behind presents its ticket again after the end time. The library
  // accepts that within the allowed clock skew, which `remaining_seconds` includes.
  logon->expiry_time = *end_time > now ? *end_time : now + std::chrono::seconds(remaining_seconds);
  return logon;
}

}  // namespace godwit::domain
