# A Python program crashed or hung at its exit

**Found by** a reproduction script that once printed glibc's "double free" after its last line. It had stopped its
cluster with sessions still open.

**Cause.** The library's threads are daemon threads. The interpreter terminates one when it next wakes, and the thread
then frees its OpenSSL state. A core dump showed the main thread aborting in `OPENSSL_cleanup`, which frees the state
of all threads. A reconnection has two threads that wake ten times a second, so 4 of 80 exits crashed with 60
reconnecting sessions. 260 exits with a single reconnection or successful ones did not.

**Fix.** After the last `atexit` handler, the library wakes its threads and joins them: 0 of 400. It waits at most 3 s,
because nothing interrupts a TCP connect or a name resolution.

**Rejected.** `OPENSSL_INIT_NO_ATEXIT` has an effect only before the process's first use of OpenSSL, and Python does
not expose it.

**Tests.** `test_no_thread_outlives_the_interpreter` in `tests/integration/protocol/test_python_outcomes.py`.
