# Packaging

**CPack, not debhelper.** `dpkg-buildpackage` builds in its own directory, so testing the package would
need a second full build. CPack packages the existing build with the rules of `cmake --install`, and
still gets its dependencies from `dpkg-shlibdeps`. The cost is that there is no source package.

**The package never starts or restarts the daemon.** Debian's default would restart all nodes at once
in an unattended upgrade, and leave no node to hand sessions to.

**pip runs `protoc`.** Committing the generated modules would remove that requirement, but they could
then differ from the schemas.

**GCC 12 rejected `RunTask`**, because it copies an awaitable that a lambda has captured. Only the test
that builds an outside project with `g++` showed this.

**The unit was checked by hand**, since the tests have no systemd: in a QEMU guest with a minimal
Debian 12, with a second node in a network namespace and a mock fence agent, by running the code blocks
of docs/operations.md. `test_unit_sandbox.py` now applies its capabilities and system call filter in every test run.
