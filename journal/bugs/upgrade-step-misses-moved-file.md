# `acl restrict-traversal` missed moved files

**Found by** an independent tester (a model) of permissions and the operator's tools: a file that had inherited `traverse` and was then
moved stayed readable.

**Cause.** Without the inherited flag, the command recognized an entry only by the file's present directory.

**Fix.** It changes every such entry of a file.

**Cost.** A deliberate entry for execution without reading must be set again.

**Test.** `test_command_takes_only_the_right_to_execute`.
