"""Shifts the clocks of a MultiHostCluster's nodes with libfaketime."""

from pathlib import Path


def set_clock_offset(cluster, name, offset_seconds):
    """Returns the path of the file that controls the clocks of node `name`."""
    temporary_file = cluster.directory / "offset.tmp"
    temporary_file.write_text(f"{offset_seconds:+}\n")
    return temporary_file.replace(cluster.directory / f"{name}.offset")


def create_clock_environment(cluster, name, offset_seconds, shifts_monotonic_clock=False):
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(set_clock_offset(cluster, name, offset_seconds)),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0" if shifts_monotonic_clock else "1",
        "NO_FAKE_STAT": "1",
    }
