"""The requests of the differential test that CommandGenerator does not produce."""

import shlex


def parse_requests(text):
    return [
        shlex.split(request) for line in text.strip().splitlines() for request in line.split("|")
    ]


SCRIPT_DIGEST = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"  # Of "return 1".

# In this order, on one connection to a shard with every slot, both servers give equal replies.
EXACT_REQUESTS = parse_requests(f"""
    ping | ping text | echo text | select 0 | select x | asking | readonly | readwrite
    auth secret | auth default secret | auth other secret | acl whoami
    randomkey | set a 1 | dbsize | keys * | keys b* | randomkey | scan x
    cluster keyslot a | cluster countkeysinslot 15495 | cluster getkeysinslot 15495 5
    cluster countkeysinslot 16384 | cluster replicas unknown | cluster slaves unknown
    set a text | object refcount a | object encoding a | object freq b | object idletime b
    memory usage b | memory usage b samples 3 | memory usage a samples | memory usage a samples x
    memory usage a samples -1 | memory usage a other 1 | latency latest | latency histogram unknown
    cluster slot-stats slotsrange 2 1 | cluster slot-stats slotsrange 0 16384
    cluster slot-stats slotsrange x 1 | cluster slot-stats slotsrange 1 | cluster slot-stats a b
    cluster slot-stats orderby other | cluster slot-stats orderby key-count limit 0
    cluster slot-stats orderby key-count asc desc | cluster slot-stats orderby key-count limit
    flushdb | set a 1 | flushall async | flushall invalid | dbsize
    exec | discard | multi | multi | discard | multi | exec
    multi | incr a | hset a f v | ping | exec | multi | get | incr a | exec
    watch a | multi | incr a | exec | watch a | incr a | multi | incr a | exec
    watch a | incr a | unwatch | multi | watch a | discard | watch a b | get a
    client getname | client setname name | client getname | client setname "a b"
    client setinfo lib-name library | client no-evict off | client no-touch off
    client capa unknown | client kill id 999999
    multi | blpop {{e}}1 {{e}}2 0 | blmove {{e}}1 {{e}}2 left left 0 | brpoplpush {{e}}1 {{e}}2 0
    blmpop 0 1 {{e}}1 left | bzpopmin {{e}}1 0 | bzmpop 0 1 {{e}}1 min | rpush {{e}}2 x
    brpop {{e}}2 0 | exec
    blmpop x 0 {{e}}1 left | blmpop x 1 {{e}}1 up | blmpop 0 2 {{e}}1 left | blpop {{e}}1 -0.0001e4
    eval "return {{redis.call('blpop', 'e', 0), redis.call('brpoplpush', 'e', 'e', 0)}}" 1 e
    client unblock 999999 | client unblock x | client unblock 1 x | client unblock 1 error x
    scan 0 type list | scan 0 type STREAM | scan 0 type other | scan 0 type string type list
    set "" 1 | keys ** | keys "" | del "" | config get MAXMEMORY-policy | command getkeys eval x 0
    watch absent | flushall | multi | ping | exec | set a 1 | watch a | flushall | multi | exec
    watch a | set a 1 | del a | multi | exec | watch a | del a | set a 1 pxat 1 | multi | exec
    sadd a x | watch a | sadd a x | srem a y | spop a 0 | smove a a x | multi | del a | exec
    zadd a 1 x | watch a | zadd a 1 x | zpopmin a 0 | rename a a | multi | del a | exec
    command getkeys mset a 1 b 2 | command getkeys eval x 1 a b | command getkeys ping
    command list filterby pattern zadd | command info unknown | command docs unknown
    config get maxmemory-policy | slowlog reset | slowlog len | slowlog get
    script flush | script exists {SCRIPT_DIGEST} | evalsha {SCRIPT_DIGEST} 0
    script load "return 1" | script exists {SCRIPT_DIGEST} x | evalsha {SCRIPT_DIGEST.upper()} 1 a
    evalsha_ro {SCRIPT_DIGEST} 1 a | script flush invalid | script kill | script load "return +"
    eval "return 1" -1 | eval "return 1" 2 a | eval "return 1" x | eval "return 1" 2 a b
    eval_ro "return redis.call('del', KEYS[1])" 1 a
    multi | eval "return redis.call('incr', KEYS[1])" 1 a | eval "return 2" 0 | get a | exec
    reset | quit
""")

# These describe the server, so only the type of the reply is equal.
DESCRIPTIVE_REQUESTS = parse_requests("""
    hello | time | info | role | wait 0 0 | waitaof 0 0 0 | scan 0 | command | command count
    client id | client info | client list
    cluster info | cluster myid | cluster myshardid | cluster nodes | cluster shards | cluster slots
    client help | cluster help | command help | config help | object help | script help
    slowlog help | acl help | latency help | memory help | xgroup help | xinfo help
    pubsub help
    latency histogram | cluster slot-stats orderby key-count
""")

BIT_FUNCTION_NAMES = "tobit tohex bnot band bor bxor lshift rshift arshift rol ror bswap"

# Each runs with the keys "a" and "{a}b" and the arguments "1" and "x".
SCRIPTS = [
    "#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])",
    "#!lua flags=invalid\nreturn 1",
    *r"""
return {KEYS, ARGV, 3.99, -3.99, true, false, 'a\0b', {}, {ok = 'x'}, {err = 'E x'}, nil, 1}
return {{double = 1.5}, {map = {a = 1}}, {set = {a = true}}, function() end}
return {redis.status_reply('A B'), redis.error_reply('E x'), redis.error_reply('x')}
return {redis.REDIS_VERSION, redis.REDIS_VERSION_NUM}
return {server.sha1hex(''), redis.LOG_WARNING, redis.log(redis.LOG_DEBUG, 'x')}
return {redis.call('set', KEYS[1], 0.1), redis.call('get', KEYS[1]), redis.call('get', KEYS[2])}
redis.call('set', KEYS[1], 1700000000000123) return redis.call('get', KEYS[1])
redis.call('set', KEYS[1], 'kept') return redis.call('incr', KEYS[1])
return {redis.call('get', KEYS[1]), redis.pcall('hget', KEYS[1], 'f').err}
return {pcall(redis.call, 'incr', KEYS[1])}
return {redis.call('incr', '{a}undeclared'), #redis.call('time'), redis.call('ping')}
redis.setresp(3) return {true, false, redis.call('zincrby', '{a}z', 1.5, 'm')}
redis.call('hset', '{a}h', 'f', 'v') redis.setresp(3) return redis.call('hgetall', '{a}h')
redis.call('sadd', '{a}s', 'm') redis.setresp(3) return redis.call('smembers', '{a}s')
redis.setresp(3) return type(redis.call('get', '{a}absent'))
return {select(2, pcall(redis.call, 'unknown')):match('^[^:]*')}
return redis.call('get')
return redis.call('get', {})
return redis.call()
return undefined
defined = 1
redis.call = nil
error('text')
error({err = 'CODE text'})
return 1 + {}
return {cjson.encode({1, 'a', {b = cjson.null}}), cjson.decode('{"a": [1, "x", true]}').a}
return {pcall(cjson.decode, '{')}
return {bit.band(12, 10), bit.tohex(255), math.floor(2.5), string.format('%5.2f', 1)}
local t = {3, 1} table.insert(t, 1, 2) table.sort(t) return {table.concat(t), unpack(t)}
return {big_number = '123'}
return {{big_number = '1\r\n2'}, {big_number = 1}, {big_number = '1\0002'}, {ok = 1}, {err = 1}}
return {{verbatim_string = {format = 'md', string = 'a\r\n'}}, {verbatim_string = 'x', 1}}
return {{verbatim_string = {format = 'long', string = ''}}, {verbatim_string = {format = 'txt'}}}
return {{double = 1, big_number = '2'}, {big_number = '2', map = {}}, {map = {}, set = {}}}
return {map = {}, verbatim_string = {format = '', string = 'a'}}
return {{double = 1 / 0}, {double = 0 / 0}, {double = '1'}, 0 / 0, 2 ^ 63, {set = {[2] = false}}}
return {{err = '-x y'}, {err = 'a\0b'}, {ok = 'a\0b'}, {ok = 'a\r\n'}, {err = '\nA b\r\n'}}
local e = redis.error_reply return {e(''), e('-'), e('A \r\nb\r\n'), e('x\n'), e('a\0b c'), e(1)}
local t = {1} for i = 1, 150 do t = {t} end return t
redis.call('set', KEYS[1], 0 / 0) return redis.call('get', KEYS[1]):sub(-3)
redis.setresp()
redis.setresp('x')
redis.log('x', 'y')
error(true)
error({err = 1})
error({})
return {pcall(error, 'x', 2)}
return {unpack({1, 2}, -2000, -1999), select('#', unpack({}, 2 ^ 31 - 2, 2 ^ 31 - 1))}
return unpack({}, -2 ^ 31, 2 ^ 31 - 1)
local t = {} table.insert(t, -2000, 'x') table.insert(t, 2 ^ 31 - 1, 'y') return t[-2000]
table.sort({3, 'a'})
table.sort({}, 1)
table.sort({3, 1, 2, 5, 4}, function() return true end)
return {(''):rep(1e6), ('ab'):rep(2), ('a'):rep(-1), pcall(string.rep, '', 'x')}
return {string.match('a\0b', 'a\0c'), string.find('a\0b', '\0b'), string.gsub('abc', 'b', '%')}
return cjson.encode({[1] = 1, [100] = 2})
return cjson.encode(1, 2)
local t = {} t[1] = t return cjson.encode(t)
return cjson.decode('{')
return cjson.decode()
return {loadstring('return KEYS')(), loadstring('return +')}
return {collectgarbage(), type(collectgarbage('count')), pcall(collectgarbage, 'other')}
""".strip().splitlines(),
    # Around the limit of Lua's stack, an error must mean that nothing was written.
    *(
        f"""redis.call('del', KEYS[1])
            local items = {{}} for i = 1, {count} do items[i] = i end
            local function add() return redis.call('sadd', KEYS[1], unpack(items)) end
            return {{{{pcall(add)}}, redis.call('scard', KEYS[1])}}"""
        for count in range(7990, 8002)
    ),
    *(
        f"""local edges = {{0, 1, -1, 4, -4, 9, -9, 31, 32, 33, 1.5, 2.5, 65535, -2000, '0x10',
                           2 ^ 31 - 1, 2 ^ 31, -2 ^ 31, 1 - 2 ^ 31, 3 * 2 ^ 31, 2 ^ 32 + 2, 2 ^ 53,
                           1 / 0, 'x', false}}
            local results = {{{{pcall(bit.{name})}}, {{pcall(bit.{name}, 1, nil)}}}}
            for _, left in ipairs(edges) do
              for _, right in ipairs(edges) do
                results[#results + 1] = {{pcall(bit.{name}, left, right)}}
              end
            end
            return results"""
        for name in BIT_FUNCTION_NAMES.split()
    ),
]

# Values for each filter of CLIENT LIST and CLIENT KILL. The test replaces the upper-case ones.
CLIENT_FILTER_VALUES = {
    "id": ["ID0", "ID1 ID2", "999999", "0", "x"],
    "type": ["normal", "replica", "master", "pubsub", "x"],
    "addr": ["ADDRESS0", "ADDRESS1", "x"],
    "laddr": ["SERVER", "x"],
    "ip": ["127.0.0.1", "127.0.0"],
    "user": ["default", "x"],
    "name": ["c0", "c2", "x"],
    "lib-name": ["library", "x"],
    "lib-ver": ["1", "2"],
    "flags": ["N", "x", "r", "xr", "e", "T", "d", "M", "Z"],
    "capa": ["r", "z"],
    "db": ["0", "1", "x"],
    "skipme": ["yes", "no", "x"],
    "maxage": ["1000", "0", "x"],
    "idle": ["1000", "-1", "x"],
}
# Each line prepares one connection.
CLIENT_SETUPS = [
    parse_requests(line)
    for line in (
        "client setname c0 | client setinfo lib-name library | client capa redirect",
        "client setname c1 | client setinfo lib-ver 1 | readonly | watch a a | watch a | multi",
        "client setname c2 | client no-evict on | client no-touch on | watch {a}w | incr {a}w",
    )
]


def generate_client_filter(random):
    words = []
    for name in random.choices([*CLIENT_FILTER_VALUES], k=random.randint(1, 3)):
        prefix = "not-" if random.random() < 0.3 else ""
        words += [prefix + name, *random.choice(CLIENT_FILTER_VALUES[name]).split()]
    return words


# pinkv has its own implementation of these functions.
PATTERN_SCRIPT = """
local subject, pattern = ARGV[1], ARGV[2]
local function collect_matches()
  local matches = {}
  for first, second in subject:gmatch(pattern) do matches[#matches + 1] = {first, second} end
  return matches
end
return {{pcall(string.find, subject, pattern, ARGV[3])}, {pcall(string.match, subject, pattern)},
        {pcall(string.gsub, subject, pattern, '<%0%%%1>')}, {pcall(collect_matches) or false},
        {pcall(string.gsub, subject, pattern, {a = 'T', b = false}, 2)},
        {pcall(string.gsub, subject, pattern, string.upper)},
        pcall(collect_matches) and collect_matches()}
"""
PATTERN_TOKENS = [
    *"aab1..**+-?^$()[]%",
    *["%a", "%D", "%s", "[^a]", "[a-c%d]", "[]a-]", "(a*)", "(.)", "()", "%b()", "%f[%w]", "%("],
]


def generate_pattern_request(random):
    subject = "".join(random.choices("aab1 ()-]", k=random.randrange(10)))
    pattern = "".join(random.choices(PATTERN_TOKENS, k=random.randrange(5)))
    if random.random() < 0.1:
        pattern = f"(.){pattern}%1"
    return ["eval", PATTERN_SCRIPT, "0", subject, pattern, str(random.randint(-12, 12))]
