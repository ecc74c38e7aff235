// Package expiry tests the rules of expiry on four copies of one key: the three regions' and the strong log's.
//
// The copies are the real tables, and the commands are evaluated by the real code, but there is no network and no clock.
// A seed makes a history of commands, deliveries, cuts and collections (play_test.go). A judge then holds every answer to
// the promises in docs/expiry.md (judge_test.go). It knows the commands, their answers and which writes each copy had.
//
// For a longer run:
//
//	go test ./test/expiry -seeds 200000
package expiry
