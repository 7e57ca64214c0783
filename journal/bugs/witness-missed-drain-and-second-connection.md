# The witness service ignored a drain, and lost a registration with one connection

**Found by** an independent test of planned moves and reconnections, and one of the known issues.

**Symptom.** With `smb.connection_moves = false`, a client of a public address was not asked to move. A registration
ended with its connection, although the client waited on another.

**Cause.** The service assumed that each public address takes its connections along, and knew no association groups.

**Fix.** It asks whether its node can move connections. A closed connection's registrations pass to another of the same
user and host.

**Test.** `test_drain_moves_the_clients_of_an_address_that_must_stay` and
`test_registration_outlasts_one_of_its_clients_connections` in tests/integration/smb/test_witness.py.
