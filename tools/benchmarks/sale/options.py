"""The flags of bench/sale."""

import argparse

from benchmarks.options import Options, add_path_flags, parse_count, parse_size


class SaleOptions(Options):
    scenarios: list[str]
    clients: list[str]
    factors: list[float]
    bottleneck: str
    tls: bool
    seconds: int


def create_parser(description: str) -> argparse.ArgumentParser:
    """Returns a parser of the flags that several scenarios share."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--shard-size", type=parse_size, default="1GB", help="bytes of values per shard")
    add_flag("--seconds", type=parse_count, default=20, help="duration of a surge")
    add_path_flags(parser)
    parser.set_defaults(generator_dir=None)
    return parser
