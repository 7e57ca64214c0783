# Sessions were moved to a dead link, or left on it

**Found by** an independent tester (a model) of maintenance, after the [fix for its addresses](address-on-dead-link.md).

**Symptom.** While one node's `public_interface` had no carrier, native sessions were lost in three ways. A drain of another node handed
its sessions to that one. Those that had left it returned within 1 s. With an SMB session at its address, none left.

**Cause.** Only the recovery master knew of the dead link, and only for addresses. In the view the node still served.

**Fix.** Such a node makes itself `unhealthy`, as after a failed monitor hook, so every member stops treating it as a destination.

**Cost.** A link's loss and its return each cost a view change, and sessions at the node's fixed address move too.

**Tests.** `test_sessions_stay_off_a_dead_link_until_it_returns` and `test_drain_hands_no_session_over_to_a_dead_link` in
tests/integration/test_address_availability.py.
