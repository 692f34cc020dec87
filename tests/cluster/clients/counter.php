<?php
// Like counter.js, with phpredis' RedisCluster and the timeouts in docs/clients.md.
[, $seed, $key] = $argv;
$client = new RedisCluster(null, [$seed], 1.0, 10.0);
stream_set_blocking(STDIN, false);
for ($count = 0; fread(STDIN, 1) === "" && !feof(STDIN);) {
    $actual = $client->incr($key);
    if ($actual !== ++$count) throw new Exception("INCR returned $actual, expected $count");
    if ($count === 1) echo "started\n";
}
echo "$count\n";
