# Bug 523: a URL could have a secret

**Found by** an independent tester (model), clients and connectors. Fixed.

**How it showed.** `import run --from redis://:PASSWORD@HOST` ran with the password in its command line,
although no flag may take a secret. `--url s3://KEY:SECRET@BUCKET` was refused by an error that quoted it.

**Cause.** The Redis URL's parser followed the usual form of such URLs. The store's errors quote the URL.

**Fix.** A Redis URL with a password is refused, and the error names the file and the variable. A
store's URL with `@` or `?`, other than a directory's, is refused before any error can quote it.
`--seed redis://:PASSWORD@HOST` was quoted in the same way, so an endpoint with `@` is refused too.

**Cost.** A command that had the password in `--from` or `--to` needs `--redis-password-file` or
`PINKV_REDIS_PASSWORD`. The manual never showed that form; one error message did.

**Tests.** `PasswordIsRefusedAndNotQuoted` of `RedisLocationTest` and `ParseEndpointTest`,
`DirectoryStoreTest.UrlWithCredentialsIsRefusedAndNotQuoted` and `test_source_with_tls_and_a_password`,
which used the URL's password and now uses the file.
