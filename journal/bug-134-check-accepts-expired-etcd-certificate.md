# Bug 134: check accepts expired etcd certificate

Found by an independent tester (model), external contracts.

**How it shows.** `--check` accepts an expired etcd client certificate.

**Cause.** Only the reload checked the dates of the client certificate for etcd.

**Fix.** The function that loads it checks them, so `--check`, the start of a node and the commands that use etcd refuse
the same files as a reload.

**Test.** `SettingsReloaderTest.TheConfigurationCheckRejectsAnExpiredEtcdCertificate`.

**Cost.** A node no longer starts with such a certificate, even if etcd would not ask for it.

**Without the fix.** With the dates checked only in a reload, the test's configuration is accepted.
