#include "platform/kerberos/gssapi.h"

#include <gssapi/gssapi_krb5.h>

namespace godwit::platform {

std::string DescribeGssError(OM_uint32 status, OM_uint32 minor_status) {
  const bool has_detail = minor_status != 0 && GSS_ROUTINE_ERROR(status) == GSS_S_FAILURE;
  OM_uint32 display_status = 0;
  OM_uint32 position = 0;
  GssBuffer text;
  gss_display_status(&display_status, has_detail ? minor_status : status,
                     has_detail ? GSS_C_MECH_CODE : GSS_C_GSS_CODE, GSS_C_NO_OID, &position,
                     text.GetAddress());
  return std::string(text.GetBytes());
}

Result<std::string, std::string> CreateNativeLogonToken(const std::string& host) {
  const std::string service = "cifs@" + host;
  gss_buffer_desc service_buffer = MakeGssBuffer(service);
  gss_channel_bindings_struct bindings = GetNativeChannelBindings();
  OM_uint32 minor_status = 0;
  GssName name;
  GssContext context;
  GssBuffer token;
  OM_uint32 status = gss_import_name(&minor_status, &service_buffer, GSS_C_NT_HOSTBASED_SERVICE,
                                     name.GetAddress());
  // TLS has authenticated the server, so one token suffices.
  if (status == GSS_S_COMPLETE) {
    status = gss_init_sec_context(&minor_status, GSS_C_NO_CREDENTIAL, context.GetAddress(), *name,
                                  gss_mech_krb5, /*req_flags=*/0, /*time_req=*/0, &bindings,
                                  GSS_C_NO_BUFFER, nullptr, token.GetAddress(), nullptr, nullptr);
  }
  if (status != GSS_S_COMPLETE) return Fail(DescribeGssError(status, minor_status));
  return std::string(token.GetBytes());
}

}  // namespace godwit::platform
