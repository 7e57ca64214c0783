# TLS records

## Problem

OpenSSL 3.0 took 13% of the nodes' time under `office-peak` and 21% of the generator's, although a
record has about 100 bytes. Its `SSL` object was also most of an idle session's memory.

## Decision

OpenSSL runs the handshake and is then freed. `TlsRecordLayer` continues with its traffic secrets and
with OpenSSL's ciphers and key derivation.
