# The deletion of a stream removed another whose name had the same hash

**Found by** an independent test of names.

**Cause.** A stream's record is keyed by 30 bits of its name's hash, and the last close removed its own handle's stream.

**Fix.** It removes the stream that the deletion names. While that is pending, the other stream's handles can neither replace nor cancel it. The two streams still share their share modes and locks, which refuses too much and loses nothing; a wider key would change the protocol.

**Test.** `StreamTest.DeletionSparesAStreamWhoseNameHasTheSameHash`.
