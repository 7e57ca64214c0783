"""Reads client.toml."""

import contextlib
import dataclasses
import functools
import ssl
import tomllib
from pathlib import Path
from typing import Any, TypeVar

from godwit._errors import ConfigError

Address = tuple[str, int]
_Value = TypeVar("_Value")


@dataclasses.dataclass
class Config:
    user: str
    password: str = dataclasses.field(repr=False)
    ca_path: Path
    tls_context: ssl.SSLContext
    server_name: str
    public_addresses: list[Address]
    node_addresses: dict[int, Address]
    kerberos_host: str = ""  # Unless it is empty, a ticket replaces the user and password.

    def reload_tls_context(self) -> ssl.SSLContext:
        """Returns a context for the present content of `ca_path`, or else its last valid one."""
        with contextlib.suppress(ValueError):
            self.tls_context = _get_tls_context(self.ca_path)
        return self.tls_context

    def get_all_addresses(self) -> list[Address]:
        return list(dict.fromkeys([*self.public_addresses, *self.node_addresses.values()]))


def parse_address(text: object) -> Address:
    host, _, port = str(text).rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address {text!r} is invalid; expected host:port")
    return host.strip("[]"), int(port)


def load_config(path: Path, overrides: dict[str, str]) -> Config:
    """Returns the file's settings, with `overrides` replacing the keys of the same name."""
    try:
        return _parse_config(tomllib.loads(path.read_text("utf-8-sig")) | overrides, path.parent)
    except (OSError, ValueError) as error:
        raise ConfigError(f"{path}: {error}") from None


def _parse_config(table: dict[str, Any], directory: Path) -> Config:
    kerberos_host = _take_value(table, "kerberos_host", str, "")
    if kerberos_host and ("user" in table or "password" in table):
        raise ValueError("expected either 'kerberos_host', or 'user' and 'password'")
    user = "" if kerberos_host else _take_value(table, "user", str)
    password = "" if kerberos_host else _take_value(table, "password", str)
    ca_path = (directory / _take_value(table, "ca_file", str)).absolute()
    config = Config(
        user=user,
        password=password,
        kerberos_host=kerberos_host,
        ca_path=ca_path,
        tls_context=_get_tls_context(ca_path),
        server_name=_take_value(table, "server_name", str, "godwit"),
        public_addresses=list(map(parse_address, _take_value(table, "public_addresses", list, []))),
        node_addresses=dict(map(_parse_node, _take_value(table, "nodes", list, []))),
    )
    _reject_remaining_keys(table)
    if not config.get_all_addresses():
        raise ValueError("no address; expected 'public_addresses' or a [[nodes]] table")
    return config


def _parse_node(table: object) -> tuple[int, Address]:
    if not isinstance(table, dict):
        raise ValueError(f"'nodes' contains {table!r}; expected [[nodes]] tables")
    node = _take_value(table, "id", int), parse_address(_take_value(table, "address", str))
    _reject_remaining_keys(table)
    return node


def _get_tls_context(ca_path: Path) -> ssl.SSLContext:
    try:
        return _make_tls_context(ca_path, ca_path.read_bytes())
    except OSError as error:
        raise ValueError(f"cannot load ca_file={str(ca_path)!r}: {error}") from None


@functools.lru_cache(maxsize=8)
def _make_tls_context(ca_path: Path, _ca_content: bytes) -> ssl.SSLContext:
    """`_ca_content` is part of the cache key, so that a changed file is loaded again."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # A host's default can be P-384, which is several times slower. Python cannot select X25519.
    context.set_ecdh_curve("prime256v1")
    context.load_verify_locations(ca_path)
    return context


def _take_value(
    table: dict[str, Any], key: str, value_type: type[_Value], default: _Value | None = None
) -> _Value:
    value = table.pop(key, default)
    if not isinstance(value, value_type):
        problem = "is missing" if value is None else f"has type {type(value).__name__}"
        raise ValueError(f"key {key!r} {problem}; expected type {value_type.__name__}")
    return value


def _reject_remaining_keys(table: dict[str, Any]) -> None:
    if table:
        raise ValueError(f"unknown key {next(iter(table))!r}")
