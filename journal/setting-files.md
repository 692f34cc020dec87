# Secret files and settings as people write them

In 0.2.0 every non-empty line of a secret file was a valid value, so a line `#` was an administrator password. So was a line with one
space, and the lone NUL byte that ends a UTF-16 file. A byte order mark or a trailing space became part of the password. `data-dir =
"~/pinkv"` created a directory named `~`, and `lease-cap = 10` meant ten bytes.

## Secrets

| Option | Verdict |
| --- | --- |
| Trim, unquote and skip comments | A released password `#abc` would vanish. A cluster secret with a byte order mark works while every node has the same file; the first upgraded node would compute other proofs. Applications that read the same file would get `WRONGPASS` from a node that starts without complaint. |
| Accept the raw and the cleaned value | Works for a verifier. A node or command that presents a value to 0.2.0 or to etcd must still choose one. |
| Warn | `#` stays a password |
| **Take the line as 0.2.0 did, or refuse the file** | Chosen. A test compares the two parsers on 20,000 random files. |

The cost is that a file with a byte order mark must be saved again, although its meaning is nearly always clear.

A refusal needs an alternative for a secret that really has such a form. A setting would have to be repeated for each command that reads
the file, and quoting is itself one of the ambiguous forms. The prefix `#literal:` stays with the file and lies among the refused lines.

A file whose only line is `#abc` was nearly accepted, because it has no other candidate. But it is also what remains when someone comments
out a password to disable it, and with reloading that would take effect at once.

Two cases came from asking which other lines can be short and guessable: a title such as `Admin password`, and the last line of wrapped
Base64, which has four characters after `openssl rand -base64 49`.

A variable of one line is taken exactly: it has no comments, and applications share it.

In a bundle of authorities OpenSSL skips an indented certificate without an error. The loader counts the `BEGIN` lines to detect that.

## Paths

Expanding `~` would start an upgraded node on an empty directory. It is refused, like `$HOME` and stray quotes, unless the path exists as
written. So a node that already keeps its data under `./~` needs no upgrade step.

## Sizes

Requiring a unit everywhere would refuse the output of `pinkv node --check` and every script that computes bytes. `memory` and
`segment-size` have minimums that catch a forgotten unit. The lease cap and the rates had none, and now need a unit below 1,000,000:
the same number in MB would be a terabyte. `lease-cap = 0` needs one too, because 0 means "no ceiling" for the rates.
