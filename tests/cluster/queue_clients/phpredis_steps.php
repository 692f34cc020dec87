<?php
// `phpredis_steps.php KEY SEED...` runs one step for each line of its input, with one client that
// has default settings. It prints the result as JSON, or "exception".
$key = $argv[1];
$client = new RedisCluster(null, array_slice($argv, 2));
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
