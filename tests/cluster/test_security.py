"""A cluster with passwords and TLS on every port, and each refusal."""

import os
import signal
import socket
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
import redis

from harness import Connection, ReplyError, compute_slot, reserve_ports, wait_until
from harness.credentials import Credentials
from harness.etcd import run_etcd

CLIENT_DIRECTORY = Path(__file__).parent / "clients"


@pytest.fixture
def credentials(tmp_path):
    return Credentials(tmp_path)


@pytest.fixture
def foreign_credentials(tmp_path_factory):
    return Credentials(tmp_path_factory.mktemp("foreign"))


def get_etcd_settings(credentials):
    password_file = credentials.directory / "etcd-password"
    login = {"etcd-user": "pinkv", "etcd-password-file": password_file}
    return credentials.get_tls_settings("etcd") | login


def format_flags(settings):
    return [f"--{name}={value}" for name, value in settings.items() if value is not None]


def get_etcd_url(cluster):
    return f"https://127.0.0.1:{cluster.ports[1]}"


def run_etcdctl(cluster, credentials, arguments, password):
    command = (
        f"etcdctl --endpoints={get_etcd_url(cluster)} --cacert=ca.crt --cert=node.crt "
        f"--key=node.key --command-timeout=60s {arguments}"
    )
    subprocess.run(
        command.split(), input=password, text=True, cwd=credentials.directory, check=True
    )


def enable_etcd_authentication(cluster, credentials):
    for arguments in (
        "user add root --interactive=false",
        "user grant-role root root",
        "user add pinkv --interactive=false",
        "role add pinkv",
        "role grant-permission pinkv --prefix readwrite /pinkv/",
        "user grant-role pinkv pinkv",
        "auth enable",
    ):
        run_etcdctl(cluster, credentials, arguments, credentials.secrets["etcd-password"])


@contextmanager
def restart_etcd_with_expiring_tokens(cluster, credentials):
    arguments = Path(f"/proc/{cluster.get_pid('etcd')}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_node("etcd")
    token_options = f"jwt,priv-key={credentials.directory}/ca.key,sign-method=HS256,ttl=1s"
    with (cluster.directory / "etcd.log").open("a") as log:
        etcd = subprocess.Popen([*arguments, "--auth-token", token_options], stderr=log)
    (cluster.directory / "etcd.pid").write_text(f"{etcd.pid}\n")
    try:
        yield
    finally:
        etcd.kill()
        etcd.wait()


@pytest.fixture
def secured_cluster(start_cluster, credentials, monkeypatch):
    settings = credentials.get_secret_settings() | credentials.get_tls_settings()
    cluster = start_cluster(**settings, **get_etcd_settings(credentials), log_level="debug")
    enable_etcd_authentication(cluster, credentials)
    monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))
    monkeypatch.setenv("PINKV_PASSWORD", credentials.secrets["password"])
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    return cluster


def run_redis_cli(cluster, credentials, user, *command):
    """`user` is None for no AUTH."""
    arguments = ["redis-cli", "-c", "-p", str(cluster.ports[0])]
    arguments += ["--tls", "--cacert", credentials.ca_file]
    environment = dict(os.environ)
    if user:
        arguments += ["--user", user]
        secret_name = "password" if user == "default" else f"{user}-password"
        environment["REDISCLI_AUTH"] = credentials.secrets[secret_name]
    return subprocess.check_output([*arguments, *command], env=environment, text=True).strip()


@contextmanager
def increment_with_ioredis(cluster, key):
    command = ["node", CLIENT_DIRECTORY / "counter.js", cluster.get_seeds()[0], key]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"started\n"
        yield
        count = process.communicate(timeout=60)[0].strip()
    assert process.returncode == 0
    assert cluster.create_client().execute_command("GET", key) == count


@contextmanager
def increment_with_redis_py(cluster, credentials, key):
    client = redis.RedisCluster(
        "127.0.0.1",
        cluster.ports[0],
        password=credentials.secrets["password"],
        ssl=True,
        ssl_ca_certs=str(credentials.ca_file),
    )
    stopped = threading.Event()

    def increment_until_stopped():
        count = 0
        while not stopped.wait(0.001):
            count += 1
            assert client.incr(key) == count
        return count

    with client, ThreadPoolExecutor() as executor:
        future = executor.submit(increment_until_stopped)
        try:
            yield
        finally:
            stopped.set()
        assert future.result() == int(client.get(key))


def test_clients_continue_through_a_sync_a_migration_and_a_failover(secured_cluster, credentials):
    cluster = secured_cluster
    slot = compute_slot("tag")
    shard_id = 1 - cluster.find_shard(slot)
    assert run_redis_cli(cluster, credentials, "default", "SET", "{tag}cli", "value") == "OK"
    large_value = os.urandom(5 << 20)
    client = cluster.create_client()
    client.execute_command("SET", "{tag}large", large_value)
    load = cluster.start_load(
        "--keys=3000", "--members=5000", "--rate=1000", "--connections=4", "--duration=1h"
    )
    load.wait_for_measurement()
    with restart_etcd_with_expiring_tokens(cluster, credentials):
        wait_until(lambda: "expired" in cluster.read_log("etcd"), "etcd rejects an expired token")
        with (
            increment_with_ioredis(cluster, "{tag}ioredis"),
            increment_with_redis_py(cluster, credentials, "{tag}redis-py"),
        ):
            cluster.run_admin_command("replace-node", "n1", cluster.add_node(), "--wait")
            cluster.migrate_slots(slot, shard_id)
            cluster.run_admin_command("failover", "--shard", shard_id)
        primary = cluster.get_primary(shard_id)["node"]
        cluster.kill_node(primary)
        wait_until(lambda: cluster.get_primary(shard_id)["node"] != primary, "a replica is elected")
        cluster.start_node(primary)
        cluster.wait_until_healthy()
        assert load.stop_load()["read_back"] == "complete"
        cluster.run_admin_command("verify")
    assert cluster.create_client().execute_command("GET", "{tag}large") == large_value
    assert run_redis_cli(cluster, credentials, "readonly", "GET", "{tag}cli") == "value"


def test_messages_pass_between_secured_nodes(secured_cluster, credentials):
    first_seed, second_seed = secured_cluster.get_seeds()[:2]
    with Connection(second_seed) as subscriber:
        subscriber.execute_command("AUTH", "readonly", credentials.secrets["readonly-password"])
        with pytest.raises(ReplyError, match="NOPERM"):
            subscriber.execute_command("PUBLISH", "news", "refused")
        subscriber.execute_command("SUBSCRIBE", "news")
        with Connection(first_seed) as publisher:
            publisher.execute_command("PUBLISH", "news", "accepted")
        assert subscriber.read_reply() == [b"message", b"news", b"accepted"]


def reload_nodes(cluster):
    for name in cluster.node_names:
        expected_count = cluster.read_log(name).count("the reload has finished\n") + 1
        os.kill(cluster.get_pid(name), signal.SIGHUP)
        wait_until(
            lambda name=name, count=expected_count: (
                cluster.read_log(name).count("the reload has finished\n") == count
            ),
            f"{name} has reloaded",
        )


def test_rotation_runbook_replaces_every_credential_without_a_restart(
    secured_cluster, credentials, foreign_credentials, monkeypatch
):
    cluster, old, new = secured_cluster, credentials, foreign_credentials
    process_ids = [*map(cluster.get_pid, cluster.node_names)]
    shared_names = ("ca.crt", *old.secrets)
    old_text = {name: (old.directory / name).read_text() for name in shared_names}
    new_text = {path.name: path.read_text() for path in new.directory.iterdir()}

    def install_files(texts):
        for name, text in texts.items():
            (old.directory / "next").write_text(text)
            (old.directory / "next").replace(old.directory / name)
        reload_nodes(cluster)

    def restart_etcd():
        """etcd reads its authorities only at startup."""
        cluster.kill_node("etcd", signal.SIGTERM)
        cluster.start_cluster()

    old_connection = cluster.connect_to_primary("key")
    install_files({name: old_text[name] + new_text[name] for name in shared_names})
    restart_etcd()
    monkeypatch.setenv("PINKV_PASSWORD", new.secrets["password"])
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", new.secrets["admin-password"])
    load = cluster.start_load(
        *("--keys=3000", "--members=5000", "--rate=500", "--connections=4", "--duration=1h"),
        "--replica-timeout=30s",
    )
    load.wait_for_measurement()

    root_login = f"--user=root:{old.secrets['etcd-password']}"
    command = f"{root_login} user passwd pinkv --interactive=false"
    run_etcdctl(cluster, old, command, new.secrets["etcd-password"])
    install_files({name: new_text[name] for name in ("node.crt", "node.key")})
    cluster.run_admin_command("failover", "--shard", 1 - cluster.find_shard(compute_slot("key")))
    install_files({"cluster-secret": new_text["cluster-secret"] + old_text["cluster-secret"]})
    assert old_connection.execute_command("INCR", "key") == 1
    install_files({name: new_text[name] for name in shared_names})
    restart_etcd()

    with pytest.raises(ConnectionError):
        wait_until(lambda: not old_connection.execute_command("PING"), "the node disconnects")
    assert [*map(cluster.get_pid, cluster.node_names)] == process_ids
    for user in ("default", "readonly", "admin"):
        assert run_redis_cli(cluster, new, user, "GET", "key") == "1"
        secret = old.secrets["password" if user == "default" else f"{user}-password"]
        assert "WRONGPASS" in run_redis_cli(cluster, new, None, "AUTH", user, secret)
    # This node has never had an old credential.
    cluster.run_admin_command("replace-node", "n1", cluster.add_node(), "--wait")
    cluster.wait_until_healthy()
    report = load.stop_load()
    assert report["read_back"] == "complete"
    assert [report[name] for name in ("errors", "timeouts", "unknown_outcomes")] == [0, 0, 0]
    cluster.run_admin_command("verify")


def test_refuses_clients_without_credentials(secured_cluster, credentials, foreign_credentials):
    cluster = secured_cluster
    for user, command, code in (
        (None, "GET key", "NOAUTH"),
        (None, "AUTH wrong", "WRONGPASS"),
        ("readonly", "SET key value", "NOPERM"),
        ("default", "PINKV FAILOVER 0", "NOPERM"),
    ):
        assert code in run_redis_cli(cluster, credentials, user, *command.split())
    wait_until(
        lambda: "a login as default from 127.0.0.1 failed" in cluster.read_log("n1"),
        "the failed login is logged",
    )
    for address in (cluster.get_seeds()[0], cluster.get_primary(0)["address"]):
        with (
            Connection(address, environment={}) as connection,
            pytest.raises(ReplyError, match="requires TLS"),
        ):
            connection.execute_command("PING")
    seed = f"--seed={cluster.get_seeds()[0]}"
    for flags, cause in (
        ([seed, f"--admin-password-file={credentials.directory}/password"], "WRONGPASS"),
        ([seed, f"--tls-ca-file={foreign_credentials.ca_file}"], "certificate verify failed"),
        ([f"--seed=localhost:{cluster.ports[0]}"], "hostname mismatch"),
    ):
        assert cause in cluster.build.run_pinkv("status", *flags, check=False).stderr


def test_peer_port_requires_a_trusted_certificate(
    secured_cluster, credentials, foreign_credentials
):
    host, _, client_port = secured_cluster.get_primary(0)["address"].rpartition(":")
    context = ssl.create_default_context(cafile=credentials.ca_file)

    def receive_from_peer_port():
        transport = socket.create_connection((host, int(client_port) + 1))
        with context.wrap_socket(transport, server_hostname=host) as connection:
            connection.recv(1)

    with pytest.raises(ssl.SSLError, match="certificate required"):
        receive_from_peer_port()
    directory = foreign_credentials.directory
    context.load_cert_chain(directory / "node.crt", directory / "node.key")
    with pytest.raises(ssl.SSLError, match="unknown ca"):
        receive_from_peer_port()


def test_init_needs_the_credentials_of_etcd(secured_cluster, credentials, foreign_credentials):
    def run_init(overrides):
        settings = {"etcd": get_etcd_url(secured_cluster), "shards": 2, "nodes": 3}
        flags = format_flags(settings | get_etcd_settings(credentials) | overrides)
        return secured_cluster.build.run_pinkv("init", *flags, check=False)

    assert run_init({}).returncode == 0
    for overrides, cause in (
        ({"etcd-password-file": credentials.directory / "password"}, "authentication failed"),
        ({"etcd-user": None, "etcd-password-file": None}, "user name is empty"),
        ({"etcd-ca-file": foreign_credentials.ca_file}, "certificate verify failed"),
        ({"etcd-cert-file": None, "etcd-key-file": None}, "alert"),
    ):
        assert cause in run_init(overrides).stderr


def test_reveals_no_secret(secured_cluster, credentials):
    cluster = secured_cluster
    outputs = [cluster.run_admin_command("status", "--json").stdout.encode()]
    with Connection(cluster.get_primary(0)["address"]) as connection:
        commands = [["AUTH", "nobody", secret] for secret in credentials.secrets.values()]
        commands += map(str.split, ("INFO ALL", "CONFIG GET *", "SLOWLOG GET", "CLIENT LIST"))
        outputs.append(repr(connection.execute_pipeline(commands)).encode())
    for name in ("etcd", "n1"):
        outputs.append(Path(f"/proc/{cluster.get_pid(name)}/cmdline").read_bytes())
    node_arguments = outputs[-1].decode().split("\0")[1:-1]
    outputs.append(cluster.build.run_pinkv(*node_arguments, "--check").stdout.encode())
    cluster.stop_cluster()
    for pattern in ("n*.log", "cluster.json", "n*/**/*"):
        outputs += (path.read_bytes() for path in cluster.directory.glob(pattern) if path.is_file())
    for name, secret in credentials.secrets.items():
        assert not any(secret.encode() in output for output in outputs), name


@pytest.mark.parametrize(
    ("overrides", "cause"),
    [
        ({"bind": "0.0.0.0", "admin-password-file": None}, "(0.0.0.0) requires --admin-password"),
        ({"bind": "::", "cluster-secret-file": None}, "loopback (::) requires --cluster-secret"),
        ({"bind": "127.example", "cluster-secret-file": None}, "beyond loopback"),
        ({"cluster-secret-file": None}, "has a password requires --cluster-secret-file"),
        ({"cluster-secret-file": "short"}, "short must have 32 to 512 bytes"),
        ({"password-file": "empty"}, "empty is empty"),
        ({"admin-password-file": "commented"}, "commented is ambiguous: line 1 starts with #"),
        ({"password-file": "missing"}, "No such file or directory"),
        ({"password-file": "."}, "Is a directory"),
        ({"tls-cert-file": "missing"}, "certificate from missing: No such file or directory"),
        ({"tls-cert-file": "password"}, "PEM certificate from password"),
        ({"tls-key-file": "node.crt"}, "private key from node.crt"),
        ({"tls-key-file": "ca.key"}, "the key ca.key does not match"),
        ({"tls-ca-file": "empty"}, "CA certificates from empty"),
        ({"tls-ca-file": "node.crt"}, "unable to get local issuer certificate"),
        ({"tls-ca-file": None}, "TLS requires"),
        ({"tls-ports": "none"}, "expected all, client or peer"),
        ({"advertise": "127.0.0.2"}, "IP address mismatch"),
        ({"etcd": "https://127.0.0.1:1"}, "require --etcd-ca-file"),
        ({"etcd-ca-file": "ca.crt"}, "require https URLs"),
        ({"etcd-user": "pinkv"}, "require each other"),
    ],
)
def test_names_the_cause_of_an_invalid_setting(build, credentials, monkeypatch, overrides, cause):
    monkeypatch.chdir(credentials.directory)
    Path("empty").touch()
    Path("commented").write_text("#\n" + credentials.secrets["admin-password"])
    Path("short").write_text("x" * 31)
    settings = credentials.get_secret_settings() | credentials.get_tls_settings()
    result = check_node_settings(build, settings | overrides)
    assert result.returncode == 2
    assert cause in result.stderr
    assert not any(secret in result.stderr for secret in credentials.secrets.values())


def test_binds_beyond_loopback_only_with_credentials(build, monkeypatch):
    assert "beyond loopback" in check_node_settings(build, {"bind": "0.0.0.0"}).stderr
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", "password")
    monkeypatch.setenv("PINKV_CLUSTER_SECRET", "x" * 32)
    assert check_node_settings(build, {"bind": "0.0.0.0", "insecure": "true"}).returncode == 0


@pytest.mark.parametrize(
    ("overrides", "cause"),
    [
        ({"tls-ports": "client"}, "requires TLS on all ports"),
        ({"tls-ports": "peer"}, "requires TLS on all ports"),
        (dict.fromkeys(("tls-ca-file", "tls-cert-file", "tls-key-file")), "TLS on all ports"),
        (
            dict.fromkeys(("etcd-ca-file", "etcd-cert-file", "etcd-key-file"))
            | {"etcd": "127.0.0.1:1"},
            "requires https URLs",
        ),
        (dict.fromkeys(("etcd-cert-file", "etcd-key-file")), "requires --etcd-user or"),
    ],
)
def test_plaintext_beyond_loopback_needs_insecure(
    build, credentials, monkeypatch, overrides, cause
):
    settings = credentials.get_secret_settings() | credentials.get_tls_settings()
    settings |= credentials.get_tls_settings("etcd")
    settings |= {"bind": "0.0.0.0", "etcd": "https://127.0.0.1:1"}
    assert check_node_settings(build, settings).returncode == 0
    settings |= overrides
    result = check_node_settings(build, settings)
    assert result.returncode == 2
    assert cause in result.stderr
    assert check_node_settings(build, settings | {"bind": "127.0.0.1"}).returncode == 0

    configuration_file = credentials.directory / "node.toml"
    configuration_file.write_text(check_node_settings(build, settings, "--insecure").stdout)
    build.run_pinkv("node", "--check", "--config", configuration_file)
    monkeypatch.setenv("PINKV_INSECURE", "true")
    assert check_node_settings(build, settings).returncode == 0
    assert cause in check_node_settings(build, settings, "--insecure=false").stderr
    monkeypatch.setenv("PINKV_INSECURE", "no")
    assert "PINKV_INSECURE: expected true or false" in check_node_settings(build, settings).stderr


def test_data_directory_in_memory_needs_loopback(build, credentials):
    settings = credentials.get_secret_settings() | {"insecure": "true"}
    (link := credentials.directory / "link").symlink_to("/dev/shm")
    for directory in ("/dev/shm", link / "absent/data"):
        settings["data-dir"] = directory
        assert check_node_settings(build, settings).returncode == 0
        result = check_node_settings(build, settings | {"bind": "0.0.0.0"})
        assert result.returncode == 2
        assert "is on a tmpfs" in result.stderr


def test_node_does_not_act_as_the_user_in_the_certificate_of_etcd(build, credentials, tmp_path):
    credentials.create_certificate("etcd", "IP:127.0.0.1", common_name="root")
    tls_flags = f"--cert-file={tmp_path}/etcd.crt --key-file={tmp_path}/etcd.key"
    tls_flags += f" --trusted-ca-file={credentials.ca_file} --client-cert-auth"
    with (
        reserve_ports(3) as ports,
        run_etcd(tmp_path, *ports[1:], *tls_flags.split(), scheme="https"),
    ):
        cluster = SimpleNamespace(ports=ports)
        enable_etcd_authentication(cluster, credentials)
        settings = {"etcd": get_etcd_url(cluster), "shards": 1} | get_etcd_settings(credentials)
        without_user = settings | {"etcd-user": None, "etcd-password-file": None}
        result = build.run_pinkv("init", *format_flags(without_user), check=False)
        assert "user name is empty" in result.stderr
        wrong_password = settings | {"etcd-password-file": credentials.directory / "password"}
        for refused, cause in (
            (without_user, "user name is empty"),
            (wrong_password, "authentication failed"),
        ):
            result = check_node_settings(build, refused | {"shards": None})
            assert result.returncode == 2
            assert cause in result.stderr
        assert check_node_settings(build, settings | {"shards": None}).stderr == ""
        build.run_pinkv("init", *format_flags(settings))


def check_node_settings(build, settings, *extra_flags):
    """With --check, the node listens on no port."""
    required = {"name": "n", "data-dir": "d", "etcd": "127.0.0.1:1", "port": 1}
    flags = format_flags(required | {"advertise": "127.0.0.1"} | settings)
    return build.run_pinkv("node", "--check", *flags, *extra_flags, check=False)


@pytest.mark.conda
def test_import_uses_peer_credentials(secured_cluster, credentials, source, start_importer):
    secret_file = credentials.get_secret_settings()["cluster-secret-file"]
    flags = format_flags(credentials.get_tls_settings() | {"cluster-secret-file": secret_file})
    source.execute_command("SET", "cart", 1)
    importer = start_importer(secured_cluster, source, *flags)
    wait_until(lambda: "1 following" in importer.read_log(), "the importer follows")
    result = secured_cluster.run_admin_command("import", "finish", *flags)
    assert "Imported 1 keys, and compared 1" in result.stdout
    assert importer.wait_for_exit() == 0


def test_backup_and_restore_need_peer_credentials(secured_cluster, credentials, tmp_path):
    backup = ["backup", "--output-dir", tmp_path / "backup"]
    restore = ["restore", "--input-dir", tmp_path / "backup", "--replace"]
    secret_file = credentials.get_secret_settings()["cluster-secret-file"]
    flags = format_flags(credentials.get_tls_settings() | {"cluster-secret-file": secret_file})
    assert "cluster-secret" in secured_cluster.run_admin_command(*backup, check=False).stderr
    assert "complete" in secured_cluster.run_admin_command(*backup, *flags).stdout
    assert "16384 slots" in secured_cluster.run_admin_command(*restore, *flags).stdout
