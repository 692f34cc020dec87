<?php
// `phpredis_steps.php KEY SEED...` runs one step for each line of its input, with one client that
// has default settings, or persistent connections if PERSISTENT_CLIENT_PASSWORD is set. It prints
// the result as JSON, or "exception".
$key = $argv[1];
$seeds = array_slice($argv, 2);
if ($password = getenv("PERSISTENT_CLIENT_PASSWORD")) {
    // An earlier web request leaves its connection in the pool.
    (new RedisCluster(null, $seeds, 0, 0, true, $password))->get($key);
    $client = new RedisCluster(null, $seeds, 0, 0, true, $password);
} else {
    $client = new RedisCluster(null, $seeds);
}
while ($step = fgets(STDIN)) {
    try {
        echo json_encode(match (trim($step)) {
            "get" => $client->get($key),
            "watch" => $client->watch($key),
            "script" => $client->eval("return redis.call('INCR', KEYS[1])", [$key], 1),
            "block" => $client->multi()->incr($key)->exec(),
        }), "\n";
    } catch (RedisClusterException) {
        echo "exception\n";
    }
}
