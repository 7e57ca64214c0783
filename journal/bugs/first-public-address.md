# A cluster's first public address never failed over

**Found by** an independent tester (a model) of the operator's tools. A node with a public address was added to a
cluster that had none. After its failure, `status` showed the address on a survivor, but no interface had it.

**Cause.** A daemon that started without a public address selected the loopback backend, despite `public_interface`.

**Fix.** That key alone selects the backend.

**Test.** `test_first_public_address_fails_over_without_a_restart` in `tests/integration/test_reconfigured_moves.py`.
