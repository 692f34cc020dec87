"""What Lua scripts do differently from Valkey's. test_differential.py covers the rest."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Connection, ReplyError, compute_slot, wait_until
from harness.stalls import write_during


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("while true do pcall(function() while true do end end) end", "time limit"),
        ("string.find(('a'):rep(5000), '.-.-.-.-.-b')", "time limit"),
        ("local t = {('x'):rep(1e6)} for i = 2, 1e9 do t[i] = t[1] .. i end", "memory"),
        ("local t = {('x'):rep(1e6)} for i = 1, 40 do t = {t, t} end return t", "client memory"),
        ("local t = {} t[1] = t return t", "stack limit"),
        ("pcall(cjson.encode, ('x'):rep(5e6))", "exceeds"),
        ("cjson.encode_sparse_array(false, 0) cjson.encode({[2e9] = 1})", "exceeds"),
        (
            "local t = {1} for i = 1, 15 do t = {t, t, t, t, ('x'):rep(99)} end cmsgpack.pack(t)",
            "memory",
        ),
        ("pcall(string.match, ('a'):rep(3e5), ('.?'):rep(3e5))", "too complex"),
    ],
)
def test_limit_rolls_back_the_script_while_other_keys_proceed(cluster, body, message):
    connection = cluster.connect_to_primary("a")
    request = ("EVAL", f"redis.call('SET', KEYS[1], 1) {body}", 1, "a")
    [reply], latencies = write_during(
        cluster.create_client(), "{a}other", lambda: connection.execute_pipeline([request])
    )
    assert message in str(reply)
    assert message != "time limit" or len(latencies) > 20
    assert connection.execute_command("EVAL", "return redis.call('EXISTS', 'a')", 1, "a") == 0


def test_kill_stops_a_script_that_has_written(cluster):
    connection, other = cluster.connect_to_primary("a"), cluster.connect_to_primary("a")
    request = ("EVAL", "redis.call('SET', KEYS[1], 1) while true do end", 1, "a")
    with ThreadPoolExecutor() as executor:
        replies = executor.submit(connection.execute_pipeline, [request])
        wait_until(lambda: other.execute_pipeline([("SCRIPT", "KILL")]) == ["OK"], "it is killed")
    assert "killed" in str(replies.result()[0])
    assert other.execute_command("GET", "a") is None


@pytest.mark.parametrize(
    ("source", "message"),
    [
        *[
            (f"return {name}", "nonexistent global")
            for name in ("io", "os", "debug", "require", "dofile", "load", "getfenv", "newproxy")
        ],
        ("\x1bLuaQ", "bytecode is not accepted"),
        ("assert(loadstring('\\27LuaQ'))", "only source text"),
        ("return string.dump(function() end)", "nil value"),
        ("getmetatable('').__index.len = nil", "boolean value"),
        ("setmetatable(_G, nil)", "protected metatable"),
        ("return ('a'):rep(3e5):match(('.?'):rep(3e5))", "too complex"),
        ("return unpack({}, -2^31, 2^31 - 1)", "too many results"),
        ("local t = {1} for i = 1, 60 do t = {t, t} end cjson.encode(t)", "exceeds"),
        ("local t = {} t[1] = t return t", "stack limit"),
        ("local function f() return (('a'):gsub('.', f)) end f()", "stack overflow"),
        ("return redis.call('FLUSHALL')", "not allowed from script"),
        ("return redis.call('fcall', 'a', 1)", "'fcall' is not supported: pinkv has no functions"),
        ("return redis.call('CONFIG', 'REWRITE')", r"'config\|REWRITE' is not supported"),
        ("return redis.call('MONITOR')", "pinkv has no command tracing"),
        ("return redis.call('nothing')", "unknown command 'nothing'"),
        ("return redis.call('GET', 'a')", "numkeys is 0"),
        pytest.param("-" * (2**20 + 1), "exceeds the limit", id="large"),
    ],
)
def test_sandbox_refuses(shared_cluster, source, message):
    with (
        Connection(shared_cluster.get_seeds()[0]) as connection,
        pytest.raises(ReplyError, match=message),
    ):
        connection.execute_command("EVAL", source, 0)


@pytest.mark.parametrize(
    "source",
    [
        "rawset(_G, 'leak', 1)",
        "rawset(redis, 'call', 1) error('stop')",
        "table.insert(string, 1)",
        "ARGV[1] = 1",
    ],
)
def test_no_state_reaches_the_next_script(shared_cluster, source):
    check = "return {type(rawget(_G, 'leak')), type(redis.call), type(string[1]), #ARGV}"
    with Connection(shared_cluster.get_seeds()[0]) as connection:
        replies = connection.execute_pipeline([("EVAL", source, 0), ("EVAL", check, 0)])
    assert replies[1] == [b"nil", b"function", b"nil", 0]


def test_preempted_scripts_are_atomic_on_an_undeclared_key(cluster):
    source = """local count = redis.call('GET', '{a}count') or 0
                for i = 1, 3e4 do end
                return redis.call('SET', '{a}count', count + 1)"""

    def increment_repeatedly(connection, key):
        return connection.execute_pipeline([("EVAL", source, 1, key)] * 50)

    connections = [cluster.connect_to_primary("a") for _ in range(4)]
    with ThreadPoolExecutor(4) as executor:
        replies = executor.map(increment_repeatedly, connections, ["{a}1", "{a}2", "{a}3", "{a}4"])
    assert list(replies) == [["OK"] * 50] * 4
    assert connections[0].execute_command("GET", "{a}count") == b"200"


def test_effects_survive_and_a_script_reads_them_from_disk(cluster):
    keys = [f"{{a}}{index}" for index in range(300)]
    write = """local sum = 0
               for _, key in ipairs(KEYS) do
                 local size = math.random(5000, 9000)
                 redis.call('SET', key, ('x'):rep(size))
                 sum = sum + size
               end
               return sum"""
    read = """local sum = 0
              for _, key in ipairs(KEYS) do
                sum = sum + #select(2, pcall(redis.call, 'GET', key))
              end
              return sum"""
    expected = cluster.connect_to_primary("a").execute_command("EVAL", write, len(keys), *keys)
    # A verification takes a checkpoint, so the target receives files and has no value in its cache.
    cluster.run_admin_command("verify")
    target = 1 - cluster.find_shard(compute_slot("a"))
    cluster.migrate_slots(compute_slot("a"), target)
    for copy in cluster.get_copies(target):
        with Connection(copy["address"]) as connection:
            connection.execute_command("READONLY")
            assert connection.execute_command("EVAL_RO", read, len(keys), *keys) == expected
