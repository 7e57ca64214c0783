"""Logs on with the Kerberos ticket of the default credential cache."""

import importlib

import godwit.proto.client_pb2 as messages
from godwit._errors import ConfigError, Status, make_error


def add_kerberos_token(request: messages.Request, host: str) -> messages.Request:
    """Returns a copy of a session_setup or session_resume `request` with a token for one use."""
    try:
        gssapi = importlib.import_module("gssapi")  # An optional dependency.
    except ImportError:
        raise ConfigError("kerberos_host needs the Python package gssapi") from None
    try:
        # TLS has authenticated the server, so one token suffices.
        token = gssapi.SecurityContext(
            name=gssapi.Name(f"cifs@{host}", gssapi.NameType.hostbased_service),
            mech=gssapi.MechType.kerberos,
            flags=gssapi.RequirementFlag.integrity,
            channel_bindings=gssapi.raw.ChannelBindings(application_data=b"godwit-native"),
        ).step()
    except gssapi.exceptions.GSSError as error:
        message = f"cannot get a Kerberos ticket for cifs/{host}: {error}"
        raise make_error(Status.LOGON_FAILURE, message) from None
    copy = messages.Request()
    copy.CopyFrom(request)
    getattr(copy, request.WhichOneof("body")).kerberos_token = token
    return copy
