# One storage error made a reconnection report its handle as gone

**Found by** the simulator, once it required reconnections after storage errors: 8 of its first 2,500 seeds.

**How it showed.** A single read of a file's attributes failed during a reconnection. The client got `OBJECT_NAME_NOT_FOUND`, and gave its
durable handle up with its locks and cached writes. The handle still existed, and kept other clients out for its grace period.

**Cause.** `DurableOpener::ConnectHandle` turned each failure of that read into `OBJECT_NAME_NOT_FOUND`. In the same way, the comparison of a
renamed handle's path turned one into `INVALID_PARAMETER`, and the check of the user's access by the path ignored one, so it admitted a user
whom a directory above the file excludes. Only the restoration after a crash told such errors from a missing file.

**Fix.** All four use `files::IsTransient`, and report such an error as what it is. The handle stays disconnected. A client may give a handle
up after any failed reconnection, so the node first repeats it for about 0.5 s.

**Cost.** The reconnection of a file that the storage keeps failing takes 0.5 s.

**Test.** `DurableHandleTest.ReconnectionSurvivesAStorageError` fails each storage call of a reconnection in turn.
