package node

import "time"

// Date returns the present by which a deadline that is given as a date is read. One wall clock may be far from it.
func (n *Node) Date() time.Time {
	now := n.Clock.Reading()
	if now.Latest.Sub(0) <= n.Clock.Elapsed() { // no tick has calibrated the clock yet
		return time.UnixMicro(int64(n.Peers.Wall()))
	}
	return time.UnixMicro(int64(now.Latest.Add(-now.Lead)))
}
