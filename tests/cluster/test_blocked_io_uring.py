"""The commands under a seccomp filter that refuses io_uring, as Docker's default profile does."""

import ctypes
import errno
import struct
import subprocess

PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
# The three io_uring system calls have these numbers on every architecture.
IO_URING_SETUP, IO_URING_REGISTER = 425, 427
# Classic BPF: opcode, jump if true, jump if false, operand.
FILTER_INSTRUCTIONS = (
    (0x20, 0, 0, 0),  # Load the system call's number.
    (0x35, 0, 2, IO_URING_SETUP),  # Is it greater or equal?
    (0x25, 1, 0, IO_URING_REGISTER),  # Is it greater?
    (0x06, 0, 0, 0x0005_0000 | errno.EPERM),  # Fail.
    (0x06, 0, 0, 0x7FFF_0000),  # Allow.
)
LIBC = ctypes.CDLL(None)
LIBC.prctl.argtypes = [ctypes.c_int, ctypes.c_ulong, ctypes.c_char_p, *[ctypes.c_ulong] * 2]


def block_io_uring():
    encoded = b"".join(struct.pack("HBBI", *fields) for fields in FILTER_INSTRUCTIONS)
    instructions = ctypes.create_string_buffer(encoded)
    program = struct.pack("HP", len(FILTER_INSTRUCTIONS), ctypes.addressof(instructions))
    assert LIBC.prctl(PR_SET_NO_NEW_PRIVS, 1, None, 0, 0) == 0
    assert LIBC.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0


def run_without_io_uring(build, arguments):
    command = [build.pinkv, *arguments.split()]
    return subprocess.run(
        command, preexec_fn=block_io_uring, capture_output=True, text=True, timeout=300
    )


def test_node_check_names_the_seccomp_profile(build, tmp_path):
    arguments = f"node --check --name a --data-dir {tmp_path} --etcd 127.0.0.1:2379 --port 7000"
    build.run_pinkv(*arguments.split())
    result = run_without_io_uring(build, arguments)
    assert result.returncode == 1
    assert "io_uring" in result.stderr
    assert "seccomp" in result.stderr


def test_administration_needs_no_io_uring(cluster, tmp_path):
    client = cluster.create_client()
    value = bytes(range(256)) * 20_000
    client.execute_command("SET", "key", value)
    seed = f"--seed {cluster.get_seeds()[0]}"

    def run_command(arguments):
        result = run_without_io_uring(cluster.build, arguments)
        assert result.returncode == 0, result.stderr

    run_command(f"init --etcd 127.0.0.1:{cluster.ports[1]} --shards 2")
    run_command(f"status {seed}")
    run_command(f"migrate --slots 0-100 --to-shard 1 --wait {seed}")
    run_command(f"backup --output-dir {tmp_path} {seed}")
    client.execute_command("DEL", "key")
    run_command(f"restore --input-dir {tmp_path} {seed}")
    run_command(f"verify {seed}")
    is_restored = client.execute_command("GET", "key") == value
    assert is_restored
