# Bug 417: a restarted node dropped messages for confirmed subscriptions

Found by three independent testers (models): records, data types and shop. Fixed.

**Effect.** For up to a second after a node answered again, what was published on it reached no
subscriber of another node, even one whose SUBSCRIBE was confirmed after the restart. Every rolling
restart had that window.

**Cause.** The subscriber's node pulls messages through a link, which sleeps for up to 1 s between
attempts. A sleeping link was not waited for.

**Fix.** A starting node keeps its clients' messages for other nodes until it has accepted
subscriptions for 1.5 s, which is longer than that sleep. A link also reconnects at once when the
node's record changes, because after a reboot it may be in an attempt whose packets were lost, or
still connected to the old process. A new topic ends the sleep too, and SUBSCRIBE waits for an
attempt to a node that is not marked down.

**Rejected.** Reconnecting for a new topic saves only new subscriptions, and a shorter sleep narrows
the window. Making PUBLISH wait would miss scripts and keyspace events, and delay the publisher.
The node cannot end the hold when all links have arrived, because a node without subscribers has
none. Replaying recent messages to each new link needs no delay, but repeats them if a link
reconnects. Asking every node at the start would take milliseconds, and a new command.

**Cost.** Messages of a node's first 1.5 s reach other nodes up to that much later. Past 8 MiB they
are released early, and links that are still absent miss them.

**Tests.** `SubscribersTest.RestartedNodeLosesNoMessageOfEarlierOrNewSubscriptions` and
`MessageBrokerTest.HeldMessagesReachALaterNodeInOrder`.
