# A reconnection was refused during a long fence

**Found by** an independent test of recorded histories. After 30 s it got `OBJECT_NAME_NOT_FOUND`, although the handle existed.

**Cause.** The timeout of the search, and a storage error in the restoration, were reported as a missing handle.

**Fix.** The timeout gives `RETRY`, and such errors repeat the search.

**Test.** `ReconnectionWithAnUnknownOutcomeCanBeRepeated`.
