# Where the patches of experiments apply

**Problem.** Each patch in `experiments/` holds a design that was measured and rejected. None applies
since the sources moved into layered directories. Eight of the twelve did not apply to 0.4 with a
plain `git apply` either, and only four journal entries named a commit.

**Options.** Porting them would produce code that nobody has measured, and would have to be repeated
after each change. So a patch stays as it was measured, and this table names a commit at which
`git apply --check` accepts it. `29e7a7d` is release 0.4.

    git worktree add ../experiment COMMIT
    git -C ../experiment apply "$PWD/experiments/NAME.patch"

| Patch | Commit | Entry |
| --- | --- | --- |
| `admission-queue` | `ec124ef` | [admission-queue.md](admission-queue.md) |
| `compressed-log-stream` | `8e6c1ec` | [compression.md](compression.md) |
| `delta-carts` | `29e7a7d`, with `--unidiff-zero` | [throughput-profile.md](throughput-profile.md) |
| `input-ring` | `d8e854b` | [input-tick.md](input-tick.md) |
| `merged-clock-round` | `f5656475` | [speculative-batches.md](speculative-batches.md) |
| `loop-switches` | `93d9b4e8` | [log-write-tail.md](log-write-tail.md) |
| `keep-slot-group-parts` | `9fa8b4fa` | [slot-group-size.md](slot-group-size.md) |
| `paced-batches` | `29e7a7d` | [commit-pacing.md](commit-pacing.md) |
| `pipelined-apply` | `29e7a7d` | [key-side-cpu.md](key-side-cpu.md) |
| `prompt-replaced-voter` | `29e7a7d` | [file-shipping.md](file-shipping.md) |
| `replaced-values` | `06979bf` | [throughput-profile.md](throughput-profile.md) |
| `request-trace` | `c7ab9332` | [saturated-loop.md](saturated-loop.md) |
| `score-prefill` | `29e7a7d` | [score-cache.md](score-cache.md) |
| `shared-reply-send` | `7312011` | [wakeup-interval.md](wakeup-interval.md) |
| `single-shot-receive` | `c56a39b` | [socket-path.md](socket-path.md) |
| `standby-copy` | `90032bc` | [file-shipping.md](file-shipping.md) |

**What failed.** A rename across the whole tree also changed a context line of `standby-copy.patch`,
which then did not apply at its own commit. It has been restored. Leave `experiments/` out of such renames.
