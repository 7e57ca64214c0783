# An outage during a move leaves its clients unacknowledged

**Found by** the [sweep of outages at each step](../limits-under-faults.md#an-outage-at-each-step).

**Symptom.** A storage outage begins after a source has released a public address, and before the cluster log assigns it. No host acknowledges the clients' segments until the outage ends. Linux backs off, and
continued up to 50 s after an outage of 60 s. Windows should give the connection up after five retransmissions, and so lose the handles that are not durable; that is untested.

**Cause.** The destination starts its sockets only once the log assigns it the address. That window normally lasts for one or two entries.

**Open.** No fix was tried. The destination must not announce the address earlier, because the recovery master can assign it to another node. The source could keep the address and answer with a zero window until
the assignment is stored, but an assignment now requires the release.

**Expected failure.** `test_moved_clients_continue_at_the_end_of_an_outage`.
