# An IPv6 monitoring address stops the daemon

**Found by** an independent test (a model) of IPv6 hosts.

**Symptom.** An IPv6 `monitoring.address` stops the daemon.

**Cause.** Debian's libcivetweb is built without IPv6. `--check` accepts the address.

**Fix.** The daemon has its own listener, and parses requests with Boost.Beast, so CivetWeb is no longer a dependency. As before it has
four threads and a timeout of 2 s. Asio's sockets were rejected: a hook could inherit them, since they lack `SOCK_CLOEXEC`.

An independent test found that this had ended the answers to a shell script's lines without carriage returns, and to `//health`. Both work again.

**Cost.** A malformed request, or a header above 8 KiB, gets no answer. A path is not percent-decoded.

**Tests.** `test_monitoring_address_can_be_ipv6`, `test_http_server_closes_the_connection_of_an_invalid_request`,
`test_http_server_answers_the_request_of_a_shell_script`.
