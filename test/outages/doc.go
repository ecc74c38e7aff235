// Package outages measures, on real processes under the shop's traffic, how a cluster recovers from
// ordinary faults, and how far one shard's trouble spreads. It takes a long time, so its tests
// are built only with the tag "outages"; README.md has the commands.
package outages
