# `smb.witness_port` escaped `--check` and `doctor`

**Found by** an independent test of the operator's tools. With the client port as its value, `node restart` stopped a node that could not start again. `doctor` missed a node with another value.

**Cause.** The key was in neither list.

**Fix.** One function checks every SMB port against the nodes' client, peer and control ports. `doctor` compares the key.

**Cost.** None.

**Tests.** `test_smb_port_that_a_node_uses_is_refused`, `test_doctor_compares_every_smb_key`.
