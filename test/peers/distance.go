package main

import (
	"bytes"
	"io"
	"net"
	"time"
)

// This file puts the distances of `tidemark dev` between etcd's members.

const regions = 3

// roundTrips holds the milliseconds between us, eu and ap.
var roundTrips = [regions][regions]time.Duration{{0, 40, 80}, {40, 0, 60}, {80, 60, 0}}

func proxy(listener net.Listener, region int) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go link(caller, region)
	}
}

// link joins a caller to a member. A peer names its own URL in the headers of its
// first request, which tells how far away it is.
func link(caller net.Conn, region int) {
	defer caller.Close()
	callee, err := net.Dial("tcp", address(peerPort+region))
	if err != nil {
		return
	}
	headers := make([]byte, 4096)
	length, _ := caller.Read(headers)
	headers = headers[:length]
	var oneWay time.Duration
	for other, roundTrip := range roundTrips[region] {
		if bytes.Contains(headers, []byte(address(proxyPort+other))) {
			oneWay = max(oneWay, roundTrip*time.Millisecond/2)
		}
	}
	go copyLate(callee, io.MultiReader(bytes.NewReader(headers), caller), oneWay)
	copyLate(caller, callee, oneWay)
}

// copyLate delays every byte. With 4,096 chunks on the way, it stops reading.
func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			length, err := from.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{time.Now().Add(delay), bytes.Clone(buffer[:length])}
		}
	}()
	defer to.Close()
	for each := range chunks {
		time.Sleep(time.Until(each.due))
		to.Write(each.data) // a broken connection ends the other direction, which closes from
	}
}
