"""The parts of bench/moving-shard."""
