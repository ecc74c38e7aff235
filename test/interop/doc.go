// Package interop tests a cluster of real processes through real clients:
// redis-cli, redis-benchmark, go-redis, ioredis, node-redis, redis-py and Tidemark's own.
//
// It needs redis-cli, redis-benchmark and node on the path, a python3 with redis-py,
// and `npm ci` run in this folder. scripts/test sees to them all.
package interop
