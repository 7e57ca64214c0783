# A moved handle's last close left its deleted file listed

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 20,000 seeds reported `stale_name`.

**How it showed.** A delete-pending handle moved in a drain, and its record's master lost power. The client's close at the destination
was answered, but the name was listed for 4 s more, until the source, which had failed too, was declared dead.

**Cause.** The source discarded its claim by a close, which the record ignores after an adoption. A takeover, however, rebuilt the record with that
closing claim, and repeated its close before the client's. So the source got the duty to unlink.

**Fix.** After a confirmed adoption, the source removes a claim with a link state without a close. If the destination is dead, it still closes.

**Test.** `SuspicionTest.LastCloseOfAMovedHandleUnlinksAlthoughTheSourcesDiscardIsUnanswered`.
