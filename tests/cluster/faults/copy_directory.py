"""Reads a copy's directory as docs/formats describes it, without the server's code or counters."""

import io
import os
from dataclasses import dataclass

BLOCK_SIZE = 4096
STATE_FILE_CONTENT_OFFSET = 20
LOG_BLOCK_PAYLOAD_OFFSET = 12

# A schema is int (a varint), bytes, [element], or the leading fields of a structure.
SLOTS = [{"first": int, "last": int}]
CHECKPOINT = {
    "cut_address": int,
    "metadata": bytes,
    "files": [{"id": int, "checksum": int, "dropped_slots": SLOTS, "tag": int}],
}
MANIFEST = {
    "state": int,
    "log_id": int,
    "seeding_origin": {
        "position": {"epoch": int, "address": int, "checksum": int},
        "history": {"starts": [{"epoch": int, "address": int}], "end": int},
    },
    "checkpoint": CHECKPOINT,
}
LEASE_TABLE = {
    "checkpoint_leases": [
        {
            "id": int,
            "holder": bytes,
            "slots": SLOTS,
            "start_time": int,
            "projected_bytes": int,
            "address": int,
            "checkpoint": CHECKPOINT,
        }
    ],
    "log_leases": [{"member": int, "holder": bytes, "address": int, "is_voter": int}],
}
SEGMENT_HEADER = {"predecessor": int, "first_address": int, "first_batch_address": int}


def decode_value(stream, schema):
    if schema is bytes:
        return stream.read(decode_value(stream, int))
    if schema is int:
        [byte] = stream.read(1)
        return byte if byte < 0x80 else byte & 0x7F | decode_value(stream, int) << 7
    count = decode_value(stream, int)
    if isinstance(schema, list):
        return [decode_value(stream, schema[0]) for _ in range(count)]
    assert count == len(schema), f"a structure has {count} fields, expected {list(schema)}"
    return {name: decode_value(stream, field) for name, field in schema.items()}


def read_state_file(path, schema):
    content = decode_value(io.BytesIO(path.read_bytes()[STATE_FILE_CONTENT_OFFSET:]), bytes)
    return decode_value(io.BytesIO(content), schema)


def read_segment_header(path):
    """Returns None for a segment that has never been written."""
    with path.open("rb", buffering=0) as file:
        # The server writes with direct I/O, which a cached page would not reflect.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        stream = io.BytesIO(file.read(BLOCK_SIZE)[LOG_BLOCK_PAYLOAD_OFFSET:])
    return decode_value(stream, SEGMENT_HEADER) if decode_value(stream, int) else None


def get_file_ids(checkpoint):
    return {file["id"] for file in checkpoint["files"]} - {0}


def list_copy_directories(node_directory):
    return sorted(path for path in node_directory.glob("shard-*") if not path.suffix)


def list_checkpoint_files(copy_directory):
    file_ids = get_file_ids(read_state_file(copy_directory / "manifest", MANIFEST)["checkpoint"])
    return [next(copy_directory.glob(f"{file_id:016x}.*")) for file_id in sorted(file_ids)]


def list_log_chain(copy_directory):
    """Returns the path and header of each segment of the log, newest first."""
    segments = {
        int(path.stem, 16): (path, header)
        for path in copy_directory.glob("*.log")
        if (header := read_segment_header(path))
    }
    # A recycled segment keeps its old header until it is used, so the highest id may be stale.
    file_id = max(segments, key=lambda key: (segments[key][1]["predecessor"], key), default=None)
    chain = []
    while file_id in segments:
        chain.append(segments.pop(file_id))
        file_id = chain[-1][1]["predecessor"]
    return chain


@dataclass
class CopySnapshot:
    checkpoint: dict
    checkpoint_lease_holders: set
    # By path, for the files that the checkpoint does not name and the log segments before its cut.
    unused_file_sizes: dict
    checkpoint_paths: set
    leased_paths: set


def read_copy_snapshot(directory):
    """Asserts that all leased data exists. The copy's process must be paused."""
    checkpoint = read_state_file(directory / "manifest", MANIFEST)["checkpoint"]
    leases = {name: [] for name in LEASE_TABLE}
    if (directory / "leases").exists():
        leases = read_state_file(directory / "leases", LEASE_TABLE)
    paths = {
        int(path.stem, 16): path
        for path in directory.iterdir()
        if path.suffix in (".values", ".range")
    }
    chain = list_log_chain(directory)

    def find_files(named_checkpoint):
        file_ids = get_file_ids(named_checkpoint)
        assert file_ids <= paths.keys(), f"{directory} lacks a file of {named_checkpoint}"
        return {paths[file_id] for file_id in file_ids}

    def find_segments_from(address):
        later_count = sum(header["first_address"] > address for _, header in chain)
        assert not chain or later_count < len(chain), f"{directory} lacks log address {address}"
        return {path for path, _ in chain[: later_count + 1]}

    leased_paths = set()
    for lease in leases["checkpoint_leases"]:
        leased_paths |= find_files(lease["checkpoint"])
    for lease in leases["checkpoint_leases"] + leases["log_leases"]:
        leased_paths |= find_segments_from(lease["address"])
    cut_address = checkpoint["cut_address"]
    checkpoint_paths = find_files(checkpoint) | find_segments_from(cut_address)
    # A checkpoint also keeps the batch that ends at its cut, which may begin in an older segment.
    later_count = sum(header["first_batch_address"] >= cut_address for _, header in chain)
    checkpoint_paths |= {path for path, _ in chain[: later_count + 1]}
    unused_paths = {*paths.values(), *(path for path, _ in chain)} - checkpoint_paths
    return CopySnapshot(
        checkpoint,
        {lease["holder"].decode() for lease in leases["checkpoint_leases"]},
        {path: path.stat().st_size for path in unused_paths},
        checkpoint_paths,
        leased_paths,
    )
