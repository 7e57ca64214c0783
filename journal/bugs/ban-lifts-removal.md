# `node ban` lifted a removal

**Found by** an independent tester (a model) of the operator's tools, from the code. Members refuse a removed node's certificate, but not a banned one's.

**Cause and fix.** The command set the mode whatever it was. It now keeps the stricter one, as `node drain` does.

**Test.** `test_ban_does_not_readmit_the_certificate_of_a_removed_node` in `tests/integration/test_revocations.py`.
