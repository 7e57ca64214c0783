# A read-only DFS root refused saves below its links

**Found by** an independent test (a model) against the specifications.

**Symptom.** An open for writing below a link got `ACCESS_DENIED`, and a name of over 255 bytes `OBJECT_NAME_INVALID`, so the
client never asked for the referral. A referral for a stream's path failed too.

**Cause.** The root checked the access and the whole path before it looked for a link.

**Fix.** After either refusal, a DFS root looks for a link in the valid part of the path.

**Cost.** One more lookup for a refused open in a DFS root.

**Test.** `test_target_decides_about_access_and_names_below_a_link`.
