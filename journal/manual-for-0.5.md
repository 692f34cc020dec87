# Halving the manual

Before the release, the README and the pages directly under `docs/` had 57,000 words, the changelog
8,400, and the formats 15,400. The performance page began by saying that most of its figures were not
current. Table cells of up to 200 words held whole rules, so every change conflicted with another.

| Option | Verdict |
| --- | --- |
| Shorten each sentence, and keep every fact | Rejected. The prose was already compressed past readability. |
| Split each page into a guide and a reference | Rejected. It would state most rules twice. |
| **State the rule and the limits that a user can meet, and leave tuning thresholds to the code** | Chosen |

What moved, and where to:

| Text | Now in |
| --- | --- |
| Figures of earlier versions, and their comparisons | [earlier-measurements.md](earlier-measurements.md) |
| The changelog's lists of fixes | [changes-by-release.md](changes-by-release.md) |
| The history checker's rules, and the table of failure scenarios | [failure-scenarios.md](failure-scenarios.md) |
| The subcommands of `PINKV` | `docs/formats/administration.md` |
| The flags of the benchmarks; the list of all metrics | `--help`; the descriptions in `/metrics` |
| Thresholds of the controllers, and the special cases of elections and repairs | The headers and their journal entries |

Four benchmark pages became one, and so did the three pages on damage. Long table rows became lists,
which wrap. The formats were only wrapped: they are specifications, and each sentence there is a fact
that a reader of old files needs. Counting them, the manual is not half of its former size.
