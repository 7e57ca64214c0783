# A moving session was reported lost while its destination was silent

**Found by** the simulator (seed 7002914 of 0.2.0), and traced by an independent tester (a model).

**Cause.** After the yield, only the destination announced a session. If it paused before that and the view changed,
no third node knew of the session, and one whose token named an ended incarnation got `SESSION_LOST`.

**Fix.** In each view the source announces its yielded sessions with their destination. A member uses that only
if no node has announced the session itself.

**Test.** `HandoverTest.MembersKnowTheDestinationThatIsSilentBeforeItsAnnouncement`.

A later seed showed a variant: a node that joined while the destination was paused never got its announcement. A node now
reports no session lost until it has the first announcement of every live node. That variant has no directed test.
