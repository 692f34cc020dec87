# Bug 71: unread replies of ended connections use unlimited memory

**Found by** an independent tester (model), guards. On a node of 512 MiB, 250 connections without a login held 1,032 MiB, and 30 that pipelined QUIT held 1,532 MiB. `mem_clients_normal` was 0.

**Cause.** The reservation for unread replies ended with the session, but the socket kept them for another 60 s or more. Other connections therefore never paused. Before a login,
HELLO supplied the bytes: its error quoted an option of 64 KiB in full.

**Fix.** The output stays charged until the client has read it or the socket closes. HELLO quotes 128 bytes, like the error for an unknown command.

**Rejected** (reasoned): dropping the output when the session ends. A client that pipelines QUIT would lose the replies to its writes.

**Tests.** `ClosingConnectionTest`. The tester's two cases now peak at 33 and 143 MiB.

**Cost.** HELLO's error differs from Valkey's for an option of over 128 bytes.
