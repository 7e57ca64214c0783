# An overloaded node's clients lost their sessions

**Found by** a fault test with a thousand client processes on a busy host. Reproduced on one core: 900 connections sent
requests of 16,384 ranges, and a Python client whose connection was reset once lost its lock.

**Cause.** A resume takes four turns through the node's backlog. The Python client gave each attempt 2 s, so none completed,
and each added a handshake. The node's 10 s ran meanwhile, because its timers were on time although its input was not.

**Fix.** The Python client doubles the timeout at its session's address, up to 16 s. While a session awaits its client, the
node sends probes along the path of a handshake. If they take over 0.5 s, the resume timeout runs at a sixth of its rate. The
same run then kept the lock, with answers of up to 22 s.

**Cost.** On such a node, a crashed client's locks can remain for 60 s instead of 10. A client still gives up after 60 s without
any answer.

A barrier has [replaced that factor](../overload.md#why-thousand-processes-collapsed-on-few-cores).

**Test.** `test_resume_outlasts_slow_handshakes` in `tests/integration/protocol/test_python_reconnection.py`.
