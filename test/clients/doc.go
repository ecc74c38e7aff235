// Package clients holds the Go, TypeScript and Python clients to one set of cases.
//
// Each client runs in a process of its own, its driver, and is installed there from a package built for the test.
// A driver reads orders as lines of JSON, carries them out concurrently, and answers each with a line that has the
// order's id, and a value or an error's code. An order that makes a client, session or iterator gives its own id, which
// later orders name as "on". Methods go by their TypeScript names, and results have TypeScript's shapes.
//
// Some cases use a real cluster. Those that need a node to misbehave at an exact point use scripted nodes.
package clients
