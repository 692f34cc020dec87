# Bug 70: connections close copy

Found by an independent tester (model), storage.

**How it shows.** Idle connections can take all descriptors, which closes the primary's copy.

**Cause.** Data files were limited to half of the descriptors, but sockets were not limited, and a refused connection could linger uncounted.

**Fix.** `DescriptorBudget` reserves a quarter of the limit, at most 2,048, for peers, etcd and state files. Clients, data files and log segments
share the rest, and at least a quarter of the limit stays with the files. Data files open on demand, so they give way to log segments. A client beyond
that is refused like one beyond the port's limit. Refused connections, peer handshakes and monitoring connections are in bounded sets (bug 74), which
shrink with the reserve.

**A brief shortage.** The budget knows neither a limit that is lowered at run time nor the machine's file table. In 1 of 12 runs of
`test_health_reports_a_port_that_cannot_accept_clients`, a checkpoint met the shortage and closed the copy before the condition was sampled. A node now
retries an open for 3 s on a worker thread before it fails (`test_copy_stays_open_through_a_brief_lack_of_descriptors`, which failed before). Both then passed 24 of 24 runs.

**Rejected.** The first version left files an eighth, and took log segments from the reserve. It passed the tester's script, but with a limit of 200
and segments of 64 KiB the copy still closed. A fixed half for clients, less the reserve, would not admit 10,000 clients at a limit of 20,000.

**Test.** `test_idle_clients_leave_descriptors_for_files_and_nodes`, which failed with that first version.

**Cost.** With a limit of 1,024 a node serves at most 512 clients, and with 20,000 at most 12,952. A log of more segments than the files' share and
the reserve can still close the copy, which then reopens.
