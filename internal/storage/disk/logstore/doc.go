// Package logstore is disk.Store for Raft logs, whose rows are written once, seldom read and soon deleted.
//
// Write only queues. One goroutine makes all that is queued into a commit, and appends that to a segment: a file that
// has been written in full before, so that the file system has nothing of its own to record. A commit is one direct,
// synchronous write where the file system allows that, and otherwise a write and a sync. An index in memory says where
// each row is. A full disk is a slow disk. After any other failure the store tells its owner and goes still.
//
// # Space
//
// The segments form a ring, which the manifest lists. In the background, segments are made ready ahead of the commits,
// and the oldest is recycled once it has no live row (ring.go). Only the oldest ever goes, so a deletion outlasts the
// rows that it deleted. If a quiet or lagging log keeps much garbage in the ring, its rows are written again (move.go).
// Room for the manifest that frees a segment is kept back (ballast.go).
//
// # Damage and torn ends
//
//   - A commit fills whole blocks, so no write touches a block that has a confirmed commit.
//   - The manifest names a segment before anything is committed to it, and is replaced atomically. So a file that is
//     missing or short is damage, and so is a commit in a file beyond the manifest's last.
//   - Commits are numbered, and each is begun only when the last is durable. So a gap is damage.
//   - Every sector has a checksum that covers its place and its segment's number. A recycled file gets a new number,
//     so its old sectors never count.
//   - Every sector ends in a stamp of that number, and a new file is filled with sectors of number zero. So a sector
//     that a write did not reach can be told from one that was zeroed or garbled. The last commit counts as torn only
//     if it has such a sector. Any other flaw in it is damage.
//
// One case cannot be decided: a disk that puts back the very bytes which its last confirmed commits replaced. That is
// found if the mark is from after them, as it is about 20 ms later (mark.go). If the mark has gone back too, so has
// the whole store, with no hole, as a restored disk does, which the protocol allows for.
package logstore
