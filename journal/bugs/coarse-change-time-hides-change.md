# A wrong clock hid a direct change for good on storage with times in whole seconds

**Found by** an independent test of the known issues.

**Cause.** An expired value is confirmed by its change time if that was 30 s old at the read, by the node's clock. With a clock 60 s ahead, a second change within the same second kept the value forever.

**Fix.** A change time in whole seconds confirms nothing. With finer times the window is one tick of the storage's clock, and needs a clock that is over 30 s ahead as well. A guard without any clock would need a second full read of every cached value.

**Cost.** On such storage, each expiry and each open reads the file's attributes again.

**Test.** `ExpiredValuesTest.ChangeTimeInWholeSecondsConfirmsNothing`.
