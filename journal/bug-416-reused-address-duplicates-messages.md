# Bug 416: messages arrived twice after a replacement at the same address

Found by an independent tester (model), data types. Fixed.

**Effect.** n4 replaced n3 at its address. From then on, every message and keyspace event of n4
reached each subscriber twice, also on n4 itself.

**Cause.** A retired node stays listed, and there is one link per name. Both links reached n4, and
n4 linked to itself.

**Fix.** A link asks `INFO server` for the name of the node that answers, and subscribes only on the
one that it is meant for.

**Wrong guess.** We took INFO for a command that every release answers. With passwords the user
`node` could not run it, and no link came up; `test_messages_pass_between_secured_nodes` showed that.
It may now, and a node of 0.5 that refuses it is taken to be the right one. `PINKV PROBE` checks the
name too, but fails on a restarted node that is still marked down.

**Rejected.** One link per endpoint misses an address that one node advertises as a name and the
other as a number. Skipping retired nodes is wrong: a drained node still accepts PUBLISH, and the
duplicates begin before the replacement.

**Cost.** One round trip per connection. The link of the retired name keeps trying once a second, as
for any retired node.

**Test.** `SubscribersTest.NodeAtTheAddressOfAnotherSendsEachMessageOnce`.
