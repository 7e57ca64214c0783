# A finalizer or a signal handler made a Python call hang

**Found by** an independent tester (a model) of the clients and commands: the garbage collector closed a generator's handle during another request, which then never returned.

**Cause.** The channel's mutex is reentrant, but its methods were not. The nested request overtook the interrupted one, whose ID the node then took for a repetition.
A nested call also shared the TLS stream and the decoder with the interrupted code, and polled while it held the mutex that a resume needs.

**Fix.** A nested call resets the connection, as a `KeyboardInterrupt` does, and waits without the mutex. The interrupted request gets a new ID unless the resume has sent it.
A call that interrupts a reconnection or a cancellation raises `Retry`; if it closes a handle, another thread completes that.

**Rejected.** Deferring or refusing all nested calls would break the finalizers and handlers that write. Disabling the collector affects the whole process, and not signals.

**Cost.** One resume for each nested call.

**Tests.** `tests/integration/protocol/test_python_nested_calls.py`.
