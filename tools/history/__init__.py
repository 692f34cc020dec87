"""Records what clients of a cluster send and receive, and checks it against P1 to P3.

The checker shares no code with the server, the simulator or pinkv-bench.
"""
