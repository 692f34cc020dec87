"""The steps of bench/scale."""
