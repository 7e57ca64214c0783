"""The messages of the native protocol, which the build generates."""
