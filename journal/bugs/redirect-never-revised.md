# A redirect to a failed node was never revised

**Found by** an independent tester (a model) of the clients and commands. `godwit --node 0` at a drained node
exited with 7 after 20 s, while the cluster was available.

**Cause.** The redirect's target replaced the only permitted address. Python took a refusal there as final.

**Fix.** Both libraries ask the redirecting node again after a failure at its target.

**Tests.** `test_failed_redirect_is_revised` in `tests/integration/protocol/test_python_outcomes.py`.
