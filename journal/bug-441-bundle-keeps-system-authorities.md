# Bug 441: `AWS_CA_BUNDLE` still trusted the system's authorities

Found by two independent testers (models), secured clusters and object stores. Fixed.

**How it showed.** With a private authority in `AWS_CA_BUNDLE`, an endpoint whose certificate came from any authority in `/etc/ssl/certs` received the
session token and the data.

**Cause.** libcurl has two settings, a file and a directory. pinkv set the file, and Debian's build has a default for the directory.

**Fix.** The directory is cleared when a bundle is given. The other TLS clients use OpenSSL directly, and never load its default paths.

**Cost.** A deployment whose bundle lacks the endpoint's authority worked by accident, and now fails with a certificate error.

**Test.** `test_bundle_replaces_the_authorities_of_the_system`. The earlier test used an authority that nobody trusted, so it could not tell the two apart.
