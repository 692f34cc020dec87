# Bug 70: connections close copy

Found by an independent tester (model), storage.

**How it shows.** Idle connections can take all descriptors, which closes the primary's copy.

**Cause.** Data files were limited to half of the descriptors, but sockets were not limited, and a refused connection could linger uncounted.

**Fix.** `DescriptorBudget` reserves a quarter of the limit, at most 2,048, for peers, etcd, log segments and state files. Clients and data files
share the rest: files open on demand, so they give way down to an eighth of the limit. A client beyond that is refused like one beyond the port's
limit. Refused connections, peer handshakes and monitoring connections are in bounded sets (bug 74), which shrink with the reserve.

**Rejected.** A fixed half for clients, less the reserve, would not admit 10,000 clients at a limit of 20,000.

**Test.** `test_idle_clients_leave_descriptors_for_files_and_nodes`.

**Cost.** With a limit of 1,024 a node serves at most 640 clients, and with 20,000 at most 15,452.
