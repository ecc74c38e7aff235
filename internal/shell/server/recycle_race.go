//go:build race

package server

// overwritesRecycled has the race detector notice any use of a request's words after its answer, and not only one that meets the next request.
const overwritesRecycled = true
