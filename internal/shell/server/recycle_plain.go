//go:build !race

package server

const overwritesRecycled = false
