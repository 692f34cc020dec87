# Bug 317: defaults of clients and nodes that only a note guarded

Found by an independent reviewer (model). These five are fixed.

| Fault | Fix and reasons | Test |
| --- | --- | --- |
| SCAN missed a slot that migrated between its pages | [A version in the cursor](key-scan.md#a-version-of-the-shards-slots-in-the-cursor) | `test_scan_fails_if_a_slot_migrates_between_its_pages` |
| Failed logins were unlimited, and a removed password kept its connections | [A limit per address](security.md#failed-logins) | `LoginThrottleTest`, `AccessControlTest` |
| Plaintext and an unprotected etcd were accepted beyond loopback | [Refused](security.md#refusals-at-the-start) | `test_plaintext_beyond_loopback_needs_insecure` |
| A data directory on a tmpfs was accepted | The same | `test_data_directory_in_memory_needs_loopback` |
| A denied status request skipped the check for a restored etcd | The same | `test_node_does_not_start_without_the_status_of_etcd` |
