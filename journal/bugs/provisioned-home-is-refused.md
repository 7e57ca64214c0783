# A home that an operator had provisioned was refused

**Found by** an independent comparison of the fixes of access with 0.4.0. A directory that a backup operator had created for its user was refused. So is by the same rule one of a domain's administrator, whose role is known only
from a ticket. A guest's directory was still accepted.

**Cause.** The fix for a colleague's prepared directory judged only by the owner's record.

**Fix.** Another owner is trusted if the directory has an entry for the user, and the user could not have created it. Where the user could, a guest counts as a colleague.

**Cost.** A connection also reads the descriptor of the homes' parent. Whoever may add directories there, unlike the user, is trusted.

**Tests.** `test_directory_that_names_its_user_is_accepted_unless_anybody_could_create_it`.
