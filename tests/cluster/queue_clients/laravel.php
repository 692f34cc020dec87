<?php
// Laravel's Redis queue on phpredis: `laravel.php produce|work SEED...`. It runs until its standard
// input ends, and prints the number of each job that it has queued or has run.
require "Illuminate/autoload.php";

use Illuminate\Queue\Capsule\Manager;
use Illuminate\Redis\RedisManager;

class PrintNumber {
    public function fire($job, $number) {
        echo "$number\n";
        $job->delete();
    }
}

function connectQueue(array $seeds) {
    $nodes = array_map(fn($seed) => array_combine(["host", "port"], explode(":", $seed)), $seeds);
    $manager = new Manager();
    $container = $manager->getContainer();
    $container->instance("redis", new RedisManager($container, "phpredis", [
        "options" => ["cluster" => "redis", "timeout" => 1, "read_timeout" => 10],
        "clusters" => ["default" => $nodes],
    ]));
    $manager->addConnection(["driver" => "redis", "connection" => "default", "queue" => "{jobs}",
                             "retry_after" => 2, "block_for" => 1]);
    return $manager->getConnection();
}

stream_set_blocking(STDIN, false);
for ($number = 0; fread(STDIN, 1) === "" && !feof(STDIN);) {
    try {
        $queue ??= connectQueue(array_slice($argv, 2));
        if ($argv[1] === "work") {
            $queue->pop()?->fire();
            continue;
        }
        ++$number % 10 === 0 ? $queue->later(1, "PrintNumber", $number)
                             : $queue->push("PrintNumber", $number);
        echo "$number\n";
        usleep(2000);
    } catch (RedisClusterException $error) {
        // As a new request or a restarted worker would.
        fwrite(STDERR, "{$error->getMessage()}\n");
        $queue = null;
        usleep(50000);
    }
}
