# Bug 174: WAIT counted a write that had been discarded

Found by an independent tester (model), clients. Fixed. It came with the fix that redirects discarded writes; 0.3.0 closed the connection.

**How it showed.** A primary was cut off with `SET`, `WAIT 1` and `WAITAOF 1 1` in one pipeline. The replies were MOVED, 1 and [1, 1], and the key existed nowhere.

**Cause.** WAIT took any earlier write of the connection as committed once its reply was sent. That reply can now be a redirect.

**Fix.** The reply queue keeps the address of the last write, and clears it when it discards that write. WAIT reads it after the replies are sent, and then fails as on any replica.

**Test.** `RequestOrderTest.WaitDoesNotCountADiscardedWrite`.

**Cost.** None.
