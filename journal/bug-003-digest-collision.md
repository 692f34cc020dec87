# Bug 3: two keys share a digest

- **Found by:** independent tester (model), expiry.
- **Symptom:** among about 200,000 keys of 1 KiB that differed at a stride of 64 bytes, one SET replaced another key.
- **Cause:** 96 bits of XXH3-128 under a secret identified a key. XXH3 is no pseudorandom function: above 240 bytes, such keys collide under any secret.
- **A wrong guess:** that shorter keys are safe. Pairs of 32-byte keys that end in the words `w, ~w` and `~w, w` gave one collision of all
  128 bits in 2^29 tries, without use of the secret. ASCII keys cannot differ in that way.
- **Fix:** it covers keys above 240 bytes, and keys above 16 bytes with a byte that is not ASCII.
  - A new cluster hashes them with OpenSSL's SipHash-2-4. Its hash seed starts with `siphash-`, and its cluster record has version 2, which older programs reject.
  - An existing cluster keeps its digests. A transaction compares the stored name before it uses such a key, and a request for the second
    key of a pair fails. `restore` refuses a pair, and SCAN does not take such names from its read-ahead.
  - The score cache had the same fault for members, and uses SipHash for those in every cluster.
- **Test:** tests/unit/store/digest_collision_test.cc.
- **Cost:** in a new cluster, the slower hash for those keys. In an existing one, every command on such a key reads its record unless that is cached. Neither was measured.
- **Rejected:** converting an existing cluster's digests: tombstones and expiry records have no names, and files move between shards unchanged.
  Comparing all names would make every overwrite of a cold key read the disk.
- **Remaining:** the other keys still rely on XXH3. No collision is known for them without the secret, but that is no proof.
