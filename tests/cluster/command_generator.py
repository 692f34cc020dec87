"""Generates seeded requests for every data command, with edge values and malformed arguments."""

import random
import re

KEYS_BY_TYPE = {
    kind: [f"{{diff}}{kind}{index}" for index in range(3)]
    for kind in ("string", "hash", "list", "set", "zset", "stream")
}
GENERAL_KEYS = [key for keys in KEYS_BY_TYPE.values() for key in keys]
# Lexicographic ranges are defined only if all scores are equal, so this key has its own requests.
LEXICOGRAPHIC_KEY = "{diff}lex"
ALL_KEYS = [*GENERAL_KEYS, LEXICOGRAPHIC_KEY]
# Valkey's PFCOUNT changes the bytes of a HyperLogLog, so no other command reads these.
SKETCH_KEYS = [f"{{diff}}sketch{index}" for index in range(3)]

EDGE_INTEGERS = [str(value) for value in (2**63 - 1, -(2**63), 2**63, 1000, -1000)]
EDGE_FLOATS = ["inf", "-inf", "+inf", "-0", "1e308", "5e-324", "1e-7", "0.1", "3e18", "1e21", ".5"]
EDGE_NAMES = ["", "m1\0", "\xff", "a\r\nb", "7", "m" * 200]
EDGE_IDS = ["0", "0-0", "0-1", "+1-01", "1-", "-", "1-2-3", str(2**64), f"0-{2**64 - 1}", "1-*", ""]
INVALID_ARGUMENTS = ["", "x", "0", "-1", "2", "01", "1.5", "nan", "(", "nx", "limit", "withscores"]

# In a template, an upper-case word is a placeholder, a|b is a choice, [x] is optional and <x>
# occurs one to four times.
MUTABLE_TEMPLATES = """
del|unlink KEY [KEY]
exists|touch <KEY>
type|ttl|pttl|expiretime|pexpiretime|persist KEY
rename|renamenx|copy STRING STRING
rename|renamenx|copy HASH HASH
copy SET SET [replace]
rename|copy LIST LIST
copy ZSET ZSET [replace]
copy|rename STREAM STREAM
get|getdel|strlen|incr|decr STRING
set STRING VALUE [nx|xx] [get] [keepttl]
set STRING VALUE ifeq VALUE [get]
setnx|getset|append|delifeq STRING VALUE
mget <STRING>
mset|msetnx <STRING VALUE>
incrby|decrby STRING INTEGER
incrbyfloat STRING FLOAT
getrange|substr STRING INTEGER INTEGER
setrange STRING COUNT VALUE
getbit STRING BITOFFSET
setbit STRING BITOFFSET 0|1|1
bitcount STRING [INTEGER] [INTEGER]
bitcount STRING BITINDEX BITINDEX [bit|byte]
bitpos STRING 0|1 [INTEGER] [INTEGER]
bitpos STRING 0|1 BITINDEX BITINDEX [bit|byte]
bitop and|or|xor|not STRING <STRING>
bitfield STRING [overflow wrap|sat|fail] <set|incrby BITTYPE FIELDOFFSET OPERAND>
bitfield|bitfield_ro STRING <get BITTYPE FIELDOFFSET> [set u8 0 1]
pfadd SKETCH [NAME] [NAME]
pfcount|pfmerge SKETCH [SKETCH] [SKETCH|SKETCH|KEY]
hset|hmset HASH <NAME VALUE>
hsetnx HASH NAME VALUE
hget|hexists|hstrlen HASH NAME
hmget|hdel HASH <NAME>
hgetall|hkeys|hvals|hlen HASH
hincrby HASH NAME INTEGER
hincrbyfloat HASH NAME FLOAT
lpush|rpush|lpushx|rpushx LIST <NAME>
lpop|rpop LIST [COUNT|COUNT|RANK]
lmpop 2 LIST LIST left|right [count COUNT]
lmove LIST LIST left|right left|right
rpoplpush LIST LIST
llen LIST
lindex LIST INTEGER|RANK
lset LIST COUNT|RANK|-1000 NAME
lrange|ltrim LIST INTEGER INTEGER|RANK|-1
linsert LIST before|after NAME NAME
lrem LIST INTEGER NAME
lpos LIST NAME [rank INTEGER] [count COUNT] [maxlen COUNT|RANK]
sadd SET <NAME>
srem|smismember SET <NAME>
sismember SET NAME
scard|smembers SET
smove SET SET NAME
sunion|sinter|sdiff <SET>
sunionstore|sinterstore|sdiffstore SET <SET>
sintercard 2 SET SET [limit COUNT]
zadd ZSET <FLOAT NAME>
zadd ZSET [nx|xx] [gt|lt] [ch] <FLOAT NAME>
zadd ZSET [nx|xx|gt|lt] incr FLOAT NAME
zincrby ZSET FLOAT NAME
zrem|zmscore ZSET <NAME>
zscore ZSET NAME
zcard ZSET
zrank|zrevrank ZSET NAME [withscore]
zpopmin|zpopmax ZSET [COUNT]
zmpop 2 ZSET ZSET min|max [count COUNT]
zrange|zrevrange ZSET INTEGER INTEGER [rev] [withscores]
zrange ZSET BOUND BOUND byscore [rev] [limit INTEGER INTEGER] [withscores]
zrangebyscore|zrevrangebyscore ZSET BOUND BOUND [withscores] [limit INTEGER INTEGER]
zrangestore ZSET ZSET INTEGER INTEGER [rev]
zrangestore ZSET ZSET BOUND BOUND byscore [rev] [limit INTEGER INTEGER]
zcount|zremrangebyscore ZSET BOUND BOUND
zremrangebyrank ZSET INTEGER INTEGER
zunion|zinter 2 ZSET ZSET|SET [weights FLOAT FLOAT] [aggregate sum|min|max] [withscores]
zunionstore|zinterstore ZSET 3 ZSET ZSET ZSET|SET [weights FLOAT FLOAT 2] [aggregate sum|min|max]
zdiff 2 ZSET|SET ZSET [withscores]
zdiffstore ZSET 2 ZSET ZSET|SET
zintercard 2 ZSET ZSET|SET [limit COUNT]
zrangebylex|zrevrangebylex LEXKEY LEXBOUND LEXBOUND [limit INTEGER INTEGER]
zrange LEXKEY LEXBOUND LEXBOUND bylex [rev]
zlexcount|zremrangebylex LEXKEY LEXBOUND LEXBOUND
""".strip().splitlines()

# A mutation would make these depend on the clock, or reach a difference in docs/commands.md.
FIXED_TEMPLATES = """
expire|pexpire KEY TTL [nx|xx]
expireat|pexpireat KEY TIME [nx|xx] [gt|lt|x]
setex|psetex STRING TTL VALUE
set STRING VALUE [nx|xx] ex|px TTL [get|keepttl]
set STRING VALUE exat|pxat TIME [get]
getex STRING [ex|px TTL] [exat|pxat TIME] [persist]
msetex 2 STRING VALUE STRING VALUE [nx|xx] [pxat TIME] [keepttl]
lcs STRING STRING [len] [idx] [minmatchlen COUNT] [withmatchlen]
hgetdel HASH fields 2|COUNT NAME NAME
hexpire|hpexpire HASH TTL [nx|xx] fields 2|2|2|COUNT NAME NAME
hexpireat|hpexpireat HASH TIME [nx|xx] fields 2 NAME NAME
hpexpireat HASH 1|99999999999999|9999999999999999|99999999999999999 gt|lt fields 1 NAME
hpersist|httl|hpttl|hexpiretime|hpexpiretime HASH fields 2|2|2|COUNT NAME NAME
hgetex HASH [ex|px TTL] [persist] fields 2|2|2|COUNT NAME NAME
hgetex|hsetex HASH exat|pxat TIME fields 2 NAME NAME
hsetex HASH [nx|xx] [fnx|fxx] [ex|px TTL] [keepttl] fields 2|2|2|COUNT NAME VALUE NAME VALUE
hsetex HASH [fnx|fxx] exat|pxat TIME fields 1 NAME VALUE
hset HASH NAME VALUE|VALUE|LARGEVALUE
zadd LEXKEY <3 NAME>
zremrangebyrank ZSET|LEXKEY RANK RANK
rpush|lpush LIST LARGEVALUE
blpop|brpop LIST [LIST] TIMEOUT
blmpop TIMEOUT 2 LIST LIST left|right|right|x [count COUNT]
blmove LIST LIST left|right left|right|right|x TIMEOUT
brpoplpush LIST LIST TIMEOUT
bzpopmin|bzpopmax ZSET [ZSET] TIMEOUT
bzmpop TIMEOUT 2 ZSET ZSET min|max|max|x [count COUNT]
dump KEY
spop|srandmember SET [COUNT]
hrandfield HASH [COUNT] [withvalues]
zrandmember ZSET [COUNT] [withscores]
hscan HASH 0 [match PATTERN] [count 0|50] [novalues]
sscan SET 0 [match PATTERN] [count 0|50]
zscan ZSET 0 [match PATTERN] [count 0|50] [noscores]
""".strip().splitlines()

MUTABLE_STREAM_TEMPLATES = """
xadd STREAM NEWID <NAME VALUE>
xadd STREAM [nomkstream] NEWID NAME VALUE|VALUE|LARGEVALUE
xadd STREAM maxlen [=] LENGTH [nomkstream] NEWID NAME VALUE
xadd STREAM minid [=] OLDID NEWID NAME VALUE
xtrim STREAM maxlen [=] LENGTH
xtrim STREAM minid|minid|maxlen [=] OLDID [limit COUNT]
xdel STREAM <ID>
xlen STREAM
xrange|xrevrange STREAM IDBOUND IDBOUND [count COUNT]
xsetid STREAM ID [entriesadded RANK] [maxdeletedid ID]
xack STREAM GROUP <ID>
xack STREAM GROUP <ID> <ID> <ID>
xpending STREAM GROUP
""".strip().splitlines()

# The differences of a mutation would be in the keys, or depend on the clock.
FIXED_STREAM_TEMPLATES = """
xread [count COUNT] streams STREAM ID|$|+|>
xread [block 1|1|-1|x] [count COUNT] streams STREAM STREAM ID|$|+ ID|$|+
xread noack|group|x|streams [GROUP] [CONSUMER] streams STREAM ID [ID]
xreadgroup group GROUP CONSUMER [count COUNT] [block 1] streams STREAM >
xreadgroup group GROUP CONSUMER [count COUNT] [noack] streams STREAM ID|0|>|>|$|+
xreadgroup group GROUP CONSUMER count COUNT streams STREAM STREAM ID|>|> ID|>|>
xreadgroup count COUNT noack|x|block noack streams STREAM >
xgroup create STREAM GROUP ID|$|0 [mkstream] [entriesread COUNT]
xgroup create STREAM GROUP $|0 mkstream [x|mkstream|entriesread]
xgroup setid STREAM GROUP ID|$|- [entriesread COUNT]
xgroup destroy STREAM GROUP|absent|absent|absent
xgroup createconsumer|delconsumer STREAM GROUP CONSUMER
xpending STREAM GROUP [idle IDLE] IDBOUND IDBOUND COUNT [CONSUMER]
xpending STREAM GROUP [idle IDLE] - + RANK [CONSUMER]
xclaim STREAM GROUP CONSUMER IDLE <ID> [force] [justid] [retrycount COUNT] [lastid OLDID]
xclaim STREAM GROUP CONSUMER IDLE <ID> idle|time 1000000000|-5|x [force]
xautoclaim STREAM GROUP CONSUMER IDLE IDBOUND|0|- [count COUNT] [justid]
xinfo stream|groups STREAM
xinfo stream STREAM full|full|x [count COUNT]
xinfo consumers STREAM GROUP
""".strip().splitlines()

MUTABLE_TEMPLATES += MUTABLE_STREAM_TEMPLATES
FIXED_TEMPLATES += FIXED_STREAM_TEMPLATES
# With these alone, streams get long and have many pending entries.
STREAM_TEMPLATES = [
    *MUTABLE_STREAM_TEMPLATES,
    *FIXED_STREAM_TEMPLATES,
    *["xadd STREAM NEWID <NAME VALUE>"] * 8,
    "dump STREAM",
    "copy STREAM STREAM [replace]",
]

GROWTH_TEMPLATES = [
    ("hset HASH", "NAME VALUE"),
    ("rpush LIST", "NAME"),
    ("sadd SET", "NAME"),
    ("zadd ZSET", "FLOAT NAME"),
    ("zadd LEXKEY", "3 NAME"),
    ("pfadd SKETCH", "ELEMENT"),
]


def list_generated_commands():
    templates = MUTABLE_TEMPLATES + FIXED_TEMPLATES
    return {name for template in templates for name in template.split()[0].split("|")}


class CommandGenerator:
    """Draws members from `name_count` names, which determines the size of the collections."""

    def __init__(self, seed, name_count, templates=None):
        self.random = random.Random(seed)
        self.templates = templates or MUTABLE_TEMPLATES + FIXED_TEMPLATES
        self.stream_time = 0
        self.name_count = name_count
        choice, randint = self.random.choice, self.random.randint
        self.placeholders = {
            **{kind.upper(): lambda kind=kind: self.generate_key(kind) for kind in KEYS_BY_TYPE},
            "KEY": lambda: choice(GENERAL_KEYS),
            "LEXKEY": lambda: LEXICOGRAPHIC_KEY,
            "SKETCH": lambda: choice(SKETCH_KEYS),
            "ELEMENT": lambda: "e" * randint(0, 20) + str(randint(0, 10**6)),
            "BITOFFSET": lambda: self.choose_value(randint(0, 70), ["-1", "8191", str(2**32)]),
            "BITINDEX": lambda: self.choose_value(randint(-70, 70), ["8190", "-8190", "40000"]),
            "BITTYPE": lambda: self.choose_value(
                choice("iu") + str(randint(1, 63)), ["i64", "u64", "i0", "u1", "i1", "u63"]
            ),
            "FIELDOFFSET": lambda: self.choose_value(randint(0, 70), ["#0", "#3", "#-1", "8190"]),
            # Valkey's check for an overflow itself overflows at -2^63.
            "OPERAND": lambda: self.choose_value(
                randint(-300, 300), [str(value) for value in (2**63 - 1, 2**63, 2**62, -(2**62))]
            ),
            "NAME": self.generate_name,
            "VALUE": lambda: self.choose_value(
                randint(-2, 3), EDGE_NAMES + EDGE_INTEGERS + ["1.25"]
            ),
            "LARGEVALUE": lambda: "v" * randint(1000, 5000),
            "COUNT": lambda: str(randint(-2, 8)),
            "INTEGER": lambda: self.choose_value(randint(-6, 12), EDGE_INTEGERS),
            "NEWID": self.generate_new_id,
            "ID": self.generate_id,
            "OLDID": lambda: self.generate_id(max_age=name_count + 100),
            "IDBOUND": lambda: choice(["-", "+", self.generate_id(), "(" + self.generate_id()]),
            "LENGTH": lambda: self.choose_value(randint(0, 3 * name_count), ["-1", "x", "999"]),
            "GROUP": lambda: self.choose_value("g1", ["g1", "g2", ""]),
            "CONSUMER": lambda: choice(["c1", "c2", "c3", "", "c\xff"]),
            "IDLE": lambda: self.choose_value(0, ["-1", "x", "100000000", "100000000"]),
            "RANK": lambda: str(randint(0, name_count)),
            "FLOAT": self.generate_float,
            "BOUND": lambda: choice(["", "("]) + self.generate_float(),
            "LEXBOUND": lambda: self.choose_value(choice("[(") + self.generate_name(), ["-", "+"]),
            "PATTERN": lambda: choice(["*", "m1*", "m?", "*[2-4]", "m[^1]*", "\\m*0"]),
            "TTL": lambda: self.choose_value(
                randint(1, 9) * 10**8, ["0", "-1", "x", str(2**63 - 1)]
            ),
            "TIMEOUT": lambda: self.choose_value("0.001", ["1e-9", "-1", "x", "1e16", "inf", ""]),
            "TIME": lambda: self.choose_value(10**13 + randint(0, 3), ["0", "-1", "1", "x"]),
        }

    def choose_value(self, common_value, edge_values):
        return self.random.choice(edge_values) if self.random.random() < 0.2 else str(common_value)

    def generate_key(self, kind):
        is_any_type = self.random.random() < 0.03
        return self.random.choice(GENERAL_KEYS if is_any_type else KEYS_BY_TYPE[kind])

    def generate_name(self):
        return self.choose_value(f"m{self.random.randrange(self.name_count)}", EDGE_NAMES)

    def generate_new_id(self):
        self.stream_time += self.random.random() < 0.3
        suffix = self.random.choice(["-*"] * 8 + ["", "-2", "-300", f"-{2**64 - 1}"])
        return f"{self.stream_time}{suffix}" if self.random.random() < 0.97 else self.generate_id()

    def generate_id(self, max_age=12):
        if self.random.random() < 0.04:
            return self.random.choice(EDGE_IDS)
        millis = max(self.stream_time - self.random.randint(-1, max_age), 0)
        return f"{millis}{self.random.choice(['', '-0', '-0', '-1'])}"

    def generate_float(self):
        return self.choose_value(
            self.random.randint(-20, 20) / self.random.choice([1, 4, 7]), EDGE_FLOATS
        )

    def expand_template(self, template):
        def repeat_group(match):
            count = self.random.randint(0, 1) if match[1] == "[" else self.random.randint(1, 4)
            return " ".join([match[2]] * count)

        words = re.sub(r"([\[<])(.*?)[\]>]", repeat_group, template).split()
        words = [self.random.choice(word.split("|")) for word in words]
        return [self.placeholders[word]() if word.isupper() else word for word in words]

    def generate_request(self):
        """Returns the arguments as Latin-1 strings."""
        if self.random.random() < 0.04:
            prefix, member = self.random.choice(GROWTH_TEMPLATES)
            return self.expand_template(prefix + f" {member}" * self.name_count)
        template = self.random.choice(self.templates)
        request = self.expand_template(template)
        if template in MUTABLE_TEMPLATES and self.random.random() < 0.15:
            # Inserts, replaces or removes one argument.
            index = self.random.randint(
                2 if request[1] in ALL_KEYS + SKETCH_KEYS else 1, len(request)
            )
            replacement = self.random.sample(INVALID_ARGUMENTS, self.random.randint(0, 1))
            request[index : index + self.random.randint(0, 1)] = replacement
        if "range" in request[0] and "limit" in request[:-1]:
            # Valkey's result for a negative offset depends on its encoding of the sorted set.
            index = request.index("limit") + 1
            request[index] = request[index].lstrip("-")
        return request
