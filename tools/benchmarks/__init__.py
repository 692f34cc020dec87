"""The parts that bench/main-job and bench/moving-shard share."""
