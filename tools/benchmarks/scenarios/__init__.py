"""The scenarios of bench/moves, and the processes that run them on one or several hosts."""
