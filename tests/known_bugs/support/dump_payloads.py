"""Builds payloads for RESTORE."""

import struct


def _compute_crc_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0x95AC9329AC4BC9B5 if value & 1 else 0)
    return value


_CRC_TABLE = [_compute_crc_entry(value) for value in range(256)]


def seal_payload(rdb_type, body, version=11):
    content = bytes([rdb_type]) + body + struct.pack("<H", version)
    checksum = 0
    for byte in content:
        checksum = checksum >> 8 ^ _CRC_TABLE[(checksum ^ byte) & 0xFF]
    return content + struct.pack("<Q", checksum)


def encode_length(value):
    value &= 2**64 - 1
    if value < 0x40:
        return bytes([value])
    if value < 0x4000:
        return struct.pack(">H", 0x4000 | value)
    if value < 2**32:
        return b"\x80" + struct.pack(">I", value)
    return b"\x81" + struct.pack(">Q", value)


def encode_string(data):
    return encode_length(len(data)) + data


def encode_listpack(elements):
    """`elements` are integers."""
    body = b""
    for element in elements:
        encoded = bytes([element]) if 0 <= element < 128 else b"\xf4" + struct.pack("<q", element)
        body += encoded + bytes([len(encoded)])
    return struct.pack("<IH", len(body) + 7, min(len(elements), 0xFFFF)) + body + b"\xff"


def encode_repetition(prefix, unit, count, suffix):
    """Returns the LZF-compressed RDB string `prefix + unit * count + suffix`."""

    def encode_literal(data):
        chunks = (data[offset : offset + 32] for offset in range(0, len(data), 32))
        return b"".join(bytes([len(chunk) - 1]) + chunk for chunk in chunks)

    size = len(unit) * (count - 1)
    reference = bytes([0xE0 | (len(unit) - 1) >> 8, 255, (len(unit) - 1) & 0xFF])
    rest = (unit * (264 // len(unit) + 2))[size // 264 * 264 % len(unit) :][: size % 264]
    compressed = encode_literal(prefix + unit) + reference * (size // 264)
    compressed += encode_literal(rest + suffix)
    original_size = len(prefix) + len(unit) * count + len(suffix)
    return b"\xc3" + encode_length(len(compressed)) + encode_length(original_size) + compressed


def encode_wide_stream(field_count):
    """Returns a valid type 21 payload with one entry, whose names and values are all "0"."""
    prefix = encode_listpack([1, 0, 0, 0, 0, 0, 0, field_count])[6:-1]
    suffix = encode_listpack([2 * field_count + 4])[6:]
    size = 6 + len(prefix) + 4 * field_count + len(suffix)
    header = struct.pack("<IH", size, 0xFFFF)
    node = encode_repetition(header + prefix, b"\0\1", 2 * field_count, suffix)
    metadata = b"".join(map(encode_length, (1, 1, 0, 1, 0, 0, 0, 1, 0)))
    return seal_payload(21, b"\1" + encode_string(struct.pack(">QQ", 1, 0)) + node + metadata)
